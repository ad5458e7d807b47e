package readserver

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOverlappingSlowReadsOfAShardTakeNoRelayAtFullScale(t *testing.T) {
	const interval = time.Second / 37
	roster := new(directory.Roster)
	roster.Order, roster.GroupSize = make([]wire.NodeID, 4096), 37
	for _, test := range []struct {
		meanLatency    time.Duration
		shardReadCount int
		isExpected     bool
	}{{25 * time.Millisecond, 2, true}, {100 * time.Millisecond, 2, false}, {400 * time.Millisecond, 2, false}, {400 * time.Millisecond, 3, true}} {
		s := &Server{directory: &directory.Directory{Catalog: &directory.Catalog{Roster: roster}}, config: Config{ReadWeight: 1}}
		shard, now := &shardState{directReadCount: 1}, time.Duration(0)
		s.readRate.Window, shard.coldKeyReadRate.Window = shareWindow, shareWindow
		// The last shardReadCount reads of this node are of shard.
		for remainingCount := 100; remainingCount > 0; remainingCount-- {
			now += interval
			if s.readRate.Add(now, 1); remainingCount <= test.shardReadCount {
				shard.coldKeyReadRate.Add(now, 1)
			}
		}
		if s.hasTooManyDirectReads(shard, now, test.meanLatency) != test.isExpected {
			t.Errorf("hasTooManyDirectReads is %t for %+v", !test.isExpected, test)
		}
	}
}
