package tstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Until a successor is established, a power loss may leave the predecessor's disks with the only state.

func TestPredecessorStaysOnDiskUntilSuccessorIsEstablished(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	for _, step := range []struct {
		isEstablished    bool
		expectedLogCount int
	}{{false, 1}, {true, 0}} {
		successor := &wire.Descriptor{
			Group: wire.GroupAddress{Shard: scriptShard, Epoch: s.descriptor.Group.Epoch + 1}, Members: s.descriptor.Members[2:3],
			Predecessor: s.descriptor.Group, IsEstablished: step.isEstablished,
		}
		// The successor's only member has its state, and confirms that to whoever asks.
		s.runOnMember(3, func(g *group) {
			state := g.machine.state.Clone()
			state.Epoch = successor.Group.Epoch
			if g.directory.Learn(successor, 2); !step.isEstablished {
				g.store.findGroup(successor.Group).installer.installState(state)
			}
		})
		s.runOnMember(1, func(g *group) { g.directory.Learn(successor, 2) })
		s.exchangeMessages(nodeList{1, 3}, kindOther)
		if logs, err := loadLogs(s.getGroup(1).endpoint, nil); err != nil || len(logs) != step.expectedLogCount {
			t.Fatalf("with IsEstablished = %t, the disk has %d logs and error %v, expected %d logs", step.isEstablished, len(logs), err, step.expectedLogCount)
		}
	}
}

// In a group of 7, k is 1, so the handover quorum is 6.
func TestGroupIsEstablishedAtHandoverQuorum(t *testing.T) {
	s := startScriptedGroup(t, 7, 7)
	s.requireElection(1, nodeList{1, 2, 3, 4})
	for _, holderCount := range []int{5, 6} {
		s.requireCommittedWrite(s.descriptor.GetNodes()[:holderCount])
		isEstablished := s.members[1].store.directory.GetDescriptor(scriptShard).IsEstablished
		if expected := holderCount == 6; isEstablished != expected {
			t.Fatalf("with %d holders, IsEstablished = %t, expected %t", holderCount, isEstablished, expected)
		}
	}
}
