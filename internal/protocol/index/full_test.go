package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestShardIsFullOnceOneTokenIsRefused(t *testing.T) {
	for size, expected := range map[int]bool{MaxRecentSize * 5 / 8: false, MaxRecentSize * 3 / 4: true} {
		state := newState(&wire.State{Shard: 1})
		state.recent.size = size
		if state.chargeToken(1, 0, 0); state.IsFull() != expected {
			t.Errorf("IsFull = %t with %d bytes of one token", !expected, size)
		}
	}
}
