package tstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestGroupsShareTheMemoryOfTheirEntries(t *testing.T) {
	const memoryLimit, compactionBytes, groupCount = 128 << 20, 4 << 20, 8
	entry := wire.Entry{Command: make([]byte, 4096)}
	for _, busyCount := range []int{1, groupCount} {
		s := &Store{config: Config{MemoryLimit: memoryLimit, CompactionBytes: compactionBytes}}
		for range groupCount {
			s.groups = append(s.groups, &group{membership: &membership{config: &s.config}, store: s, log: &raftLog{}, checkpoints: make([]wire.Checkpoint, 1)})
		}
		const entryCount = 900
		for range entryCount {
			for _, g := range s.groups[:busyCount] {
				g.history, g.checkpoints = append(g.history, entry), append(g.checkpoints, wire.Checkpoint{})
				g.historyBytes += getEntrySize(entry)
				g.log.entryBytes += getEntrySize(entry)
				g.trimHistory()
			}
		}
		g, expectsLimit := s.groups[0], busyCount > 1
		if isTrimmed, isCompacted := len(g.history) < entryCount/2, g.getCompactionBytes() <= g.log.entryBytes; isTrimmed != expectsLimit || isCompacted != expectsLimit {
			t.Errorf("with %d busy groups, isTrimmed is %t and isCompacted is %t, expected %t", busyCount, isTrimmed, isCompacted, expectsLimit)
		}
	}
}
