package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (s resetScript) completeJoins(ids []wire.NodeID) {
	for _, id := range ids {
		node := s.Genesis.LaterNodes[id]
		node.IsDraining, node.PendingSteps = false, 0
		_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Version, error)) {
			operations.UpdateCatalog(api.CatalogUpdate{PutNodes: []wire.Node{node}, CompleteFirstJoins: []wire.NodeID{id}}, done)
		})
		s.require(err == nil, "join of node %d: %v", id, err)
	}
	s.RunFor(5 * time.Second)
}

// drawGroupDuringJoins draws disjoint groups after joinedCount of 32 nodes have joined 16. voters has the members of the
// data shard, then the other nodes of that roster that are outside the system shard.
func drawGroupDuringJoins(t *testing.T, joinedCount int) (s resetScript, voters, unjoined []wire.NodeID) {
	s, system, _, added := startWithUnstartedNodes(t)
	s.Restart(added...)
	s.RunFor(5 * time.Second)
	s.completeJoins(added[:joinedCount])
	for isDisjoint := false; !isDisjoint; isDisjoint = len(excludeNodes(system, s.getMembers()...)) == len(system) {
		s.rotate(1)
		system = s.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
	}
	s.via, unjoined = system[0], added[joinedCount:]
	return s, slices.Concat(s.getMembers(), excludeNodes(s.ListNodes(), slices.Concat(s.getMembers(), system, unjoined)...)), unjoined
}

func (s resetScript) tryResetWithout(lost []wire.NodeID) (wire.Generation, error) {
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(api.CatalogUpdate{DeleteNodes: lost}, done)
	})
	s.require(err == nil, "UpdateCatalog: %v", err)
	return s.reset(dataShard, s.ListNodes()...)
}

// The separated nodes miss the later joins. They renew their leases if they are half of their roster, and k is 1.
func TestGroupThatWasDrawnDuringJoinsNeverServesAfterItsReset(t *testing.T) {
	t.Parallel()
	for _, joinedCount := range []int{2, 24} {
		half := (16 + joinedCount) / 2
		for _, separatedCount := range []int{half - 2, half - 1, half} {
			t.Run(fmt.Sprintf("%d joined and %d separated", joinedCount, separatedCount), func(t *testing.T) {
				s, voters, unjoined := drawGroupDuringJoins(t, joinedCount)
				members := s.getMembers()
				s.separateNodes(voters[:separatedCount])
				s.completeJoins(unjoined)
				generation, err := s.tryResetWithout(members)
				if separatedCount >= half-1 {
					s.require(errors.Is(err, api.ErrNoFenceQuorum), "ResetShard returned %v, expected %v", err, api.ErrNoFenceQuorum)
					s.RunFor(time.Minute)
					_, err = s.read(members[0], "new")
					s.require(err == nil == (separatedCount == half), "a read of the old group returned %v", err)
					return
				}
				s.require(err == nil, "ResetShard: %v", err)
				s.openShardAndWrite(generation, "new")
				violation := s.findFalseAbsence(members[0])
				s.require(violation == nil, "%v", violation)
			})
		}
	}
}

// 39 of 48 nodes run, but only 9 of the 18 from which the group was drawn.
func TestGroupThatIsLostDuringJoinsCanBeReset(t *testing.T) {
	s, voters, unjoined := drawGroupDuringJoins(t, 2)
	s.Crash(voters[:9]...)
	s.completeJoins(unjoined)
	_, err := s.tryResetWithout(voters[:9])
	knownbug.ExpectFailure(t, "bug-reset-refused-after-joins", err)
}

// The loss of 5 members leaves no fence quorum of 12 voters.
func TestGroupOfTooFewVotersRotatesAfterJoins(t *testing.T) {
	s, _, others, added := startWithUnstartedNodes(t)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: others[2:]})
	s.Crash(others[2:]...)
	settings := s.Config.Settings
	settings.EpochDuration = time.Hour
	s.rotate(2)
	s.updateCatalog(api.CatalogUpdate{Settings: &settings})
	s.Restart(added[:12]...)
	s.RunFor(5 * time.Second)
	s.completeJoins(added[:12])
	epoch := s.getEpoch()
	s.SetLayoutFrozen(false)
	s.RunFor(time.Minute)
	s.require(s.getEpoch() == epoch+1, "the shard rotated %d times, expected once", s.getEpoch()-epoch)
	s.freezeLayout()
	system := s.GetNode(s.via).GetNodeStatus().Directory[wire.SystemShard].Members
	lost := excludeNodes(s.getMembers(), system...)
	lost = append(lost, excludeNodes(s.ListNodes(), slices.Concat(lost, system, others[2:], added)...)[:5]...)
	s.via = system[0]
	s.Crash(lost...)
	_, err := s.tryResetWithout(lost)
	s.require(err == nil, "ResetShard: %v", err)
}
