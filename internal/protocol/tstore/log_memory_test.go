package tstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestGroupsShareTheMemoryOfTheirEntries(t *testing.T) {
	const memoryLimit, compactionBytes, groupCount = 128 << 20, 4 << 20, 8
	entry := wire.Entry{Command: make([]byte, 4096)}
	for _, busyCount := range []int{1, groupCount} {
		s := &Store{transfers: statetransfer.NewServer(nil, nil), config: Config{MemoryLimit: memoryLimit, CompactionBytes: compactionBytes}}
		for range groupCount {
			s.groups = append(s.groups, &group{membership: &membership{}, store: s, log: &raftLog{}, machine: stateMachine{checkpoints: make([]wire.Checkpoint, 1)}})
		}
		const entryCount = 900
		for range entryCount {
			for _, g := range s.groups[:busyCount] {
				g.machine.history, g.machine.checkpoints = append(g.machine.history, entry), append(g.machine.checkpoints, wire.Checkpoint{})
				g.machine.historyBytes += getEntrySize(entry)
				g.log.entryBytes += getEntrySize(entry)
				s.trimHistory(g)
			}
		}
		g, expectsLimit := s.groups[0], busyCount > 1
		if isTrimmed, isCompacted := len(g.machine.history) < entryCount/2, s.getCompactionBytes(g) <= g.log.entryBytes; isTrimmed != expectsLimit || isCompacted != expectsLimit {
			t.Errorf("with %d busy groups, isTrimmed is %t and isCompacted is %t, expected %t", busyCount, isTrimmed, isCompacted, expectsLimit)
		}
	}
}
