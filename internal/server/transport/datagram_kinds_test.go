package transport

import (
	"maps"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDatagramsAreCountedByTheirFirstMessage(t *testing.T) {
	first, second := startPair(t)
	request := wire.EncodeMessage(wire.Envelope{Class: wire.ClassRead, Body: &wire.GetRequest{}})
	reply := wire.EncodeMessage(wire.Envelope{Class: wire.ClassMaintenance, IsReply: true, Body: &wire.GetReply{Data: make([]byte, 5000)}})
	first.sendNow(2, request)
	second.requireMessage(t, 1, request)
	second.Send(1, reply)
	second.sendNow(1, []byte("shares the last datagram"))
	first.requireMessage(t, 2, reply)
	for node, expected := range map[*testNode]map[string]uint64{
		first:  {"transport/hello": 1, "read/GetRequest": 1},
		second: {"transport/offer": 1, "maintenance/GetReply/reply/large": 4},
	} {
		if actual := node.GetSentDatagramCounts(); !maps.Equal(actual, expected) {
			t.Errorf("node %d counted %v, expected %v", node.nodeID, actual, expected)
		}
	}
}
