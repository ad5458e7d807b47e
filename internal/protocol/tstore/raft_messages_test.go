package tstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRaftMessageOfANegativeTypeIsDropped(t *testing.T) {
	s := startScriptedGroup(t, 3, 3)
	s.runOnMember(1, func(g *group) {
		g.handleRaftMessage(rpc.Caller{}, 1, &wire.RaftMessage{Group: g.address, Type: -1, Term: 1})
	})
	s.requireProgress()
}
