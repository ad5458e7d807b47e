package statetransfer

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const testShard wire.ShardID = 1

// newSealedState returns a state that has applied the seal of successor at the given version.
func newSealedState(successor *wire.Descriptor, version wire.Version) *index.State {
	state := index.NewGenesisState(testShard, nil, 0, 0)
	state.Metadata.Version = version
	_, err := state.Apply(wire.Entry{Position: wire.Position{Term: 1, Index: 2}, Command: wire.EncodeCommand(&wire.Command{Body: &wire.Seal{Successor: *successor}})})
	if err != nil {
		panic(err)
	}
	return state
}

func TestNonVotingReplicaStartsSuccessorOnlyFromTheSealedState(t *testing.T) {
	successor := &wire.Descriptor{Group: wire.GroupAddress{Shard: testShard, Epoch: 2}, Members: []wire.Member{{}}}
	goal := fetchGoal{group: wire.GroupAddress{Shard: testShard, Epoch: 1}, successor: successor}
	sealed, diverged := newSealedState(successor, 1), newSealedState(successor, 2)
	if m := (&nonVotingReplica{state: diverged}); m.reachGoal(goal) == nil {
		t.Error("a seal of format version 1, which has no digest, rejected a state")
	}
	successor.StateDigest = sealed.StartSuccessor().GetCheckpoint().Digest
	if m := (&nonVotingReplica{state: diverged}); m.reachGoal(goal) != nil || m.state != nil {
		t.Error("the non-voting replica kept a state with another digest than the seal's")
	}
	m := &nonVotingReplica{state: diverged}
	if m.applyReply(goal.group, &wire.FollowReply{NeedsState: true}); m.state != nil {
		t.Error("the non-voting replica kept a state that a member has contradicted")
	}
	m.state = sealed
	if state := m.reachGoal(goal); state == nil || state.Metadata.Version != 1 {
		t.Errorf("state = %+v, expected the sealed state at version 1", state)
	}
}
