package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func (s resetScript) updateCatalog(update api.CatalogUpdate) {
	s.t.Helper()
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(update, done)
	})
	s.require(err == nil, "UpdateCatalog: %v", err)
}

func (s resetScript) completeFence() error {
	for {
		remaining, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(time.Duration, error)) {
			operations.FenceShard(dataShard, done)
		})
		if err != nil || remaining == 0 {
			return err
		}
		s.RunFor(remaining)
	}
}

func (s resetScript) waitForFence() {
	s.t.Helper()
	err := s.completeFence()
	s.require(err == nil, "FenceShard: %v", err)
}

func (s resetScript) openShardAndWrite(generation wire.Generation, key string) {
	s.t.Helper()
	s.waitForFence()
	s.finishRestore(generation)
	_, err := s.write(s.newWrite(key))
	s.require(err == nil, "a write after the restore returned %v", err)
}

func (f *fixture) separateNodes(nodes []wire.NodeID) {
	others := excludeNodes(f.ListNodes(), nodes...)
	f.Block(nodes, others)
	f.Block(others, nodes)
}

// startDisjointGroups returns 16 nodes, and those in neither group. s.via is a member of the system shard.
func startDisjointGroups(t *testing.T, seed uint64) (s resetScript, others []wire.NodeID) {
	return startDisjointGroupsWithConfig(t, seed, newConfig())
}

func startDisjointGroupsWithConfig(t *testing.T, seed uint64, config sim.Config) (s resetScript, others []wire.NodeID) {
	config.Seed, config.NodeCount = seed, 16
	f := startFixture(t, config)
	for ; ; f.rotate(1) {
		system := f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
		if others = excludeNodes(f.getNonMembers(), system...); len(others) == 6 {
			return resetScript{fixture: f, via: system[0]}, others
		}
	}
}

func TestOldGroupIsFencedBeforeTheShardOpens(t *testing.T) {
	t.Parallel()
	for index, test := range []struct {
		fault string
		// separatedCount nodes suffer the fault, the 5 members first. The first removedCount leave the roster.
		separatedCount, removedCount int
	}{
		{"pause", 3, 3}, {"pause", 5, 5}, {"partition", 3, 3}, {"partition", 5, 5}, {"partition", 6, 3},
		{"rotation in a partition", 6, 3}, {"old disks", 3, 3}, {"old disks", 5, 5}, {"stale catalog", 5, 3},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s, others := startDisjointGroups(t, uint64(index))
			_, err := s.write(s.newWrite("lost"))
			s.require(err == nil, "write: %v", err)
			separated := slices.Concat(s.getMembers(), others)[:test.separatedCount]
			endFault := startFenceFault(s.fixture, test.fault, separated)
			s.updateCatalog(api.CatalogUpdate{DeleteNodes: separated[:test.removedCount]})
			generation, err := s.reset(dataShard, separated...)
			s.require(err == nil, "ResetShard: %v", err)
			s.openShardAndWrite(generation, "new")
			endFault()
			for _, node := range slices.Repeat(separated, 2) {
				result, err := s.read(node, "new")
				s.require(err != nil || result.Version != 0, "node %d reports an acknowledged key as absent", node)
				request := s.newWrite(fmt.Sprint("through node ", node))
				request.Value = nil
				if _, err := (resetScript{fixture: s.fixture, via: node}).write(request); err == nil {
					result, err = s.read(s.via, request.Key)
					s.require(err == nil && result.Version != 0, "node %d acknowledged a write that the cluster lacks (error %v)", node, err)
				}
			}
			s.require(!s.GetNode(separated[0]).GetNodeStatus().IsReady, "removed node %d is ready", separated[0])
		})
	}
}

// startFenceFault returns the step that follows the restore.
func startFenceFault(f *fixture, fault string, nodes []wire.NodeID) (endFault func()) {
	switch fault {
	case "pause":
		f.Pause(nodes...)
		f.separateNodes(nodes)
		return func() {
			f.Heal()
			f.Resume(nodes...)
		}
	case "old disks":
		f.Crash(nodes...)
		return func() { f.Restart(nodes...) }
	case "stale catalog":
		// The members that stay in the roster can ask for leases, and hear nothing else from the cluster.
		dropMessages(f, func(sent message, body wire.Value) bool {
			_, isLease := body.(*wire.LeaseReply)
			return !isLease && slices.Contains(nodes, sent.to) && !slices.Contains(nodes, sent.from)
		})
	default:
		f.separateNodes(nodes)
		f.SetLayoutFrozen(fault == "partition")
	}
	return func() {}
}

func TestResetIsRefusedIfHalfOfAnOldRosterMayBeRunning(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	members := s.getMembers()
	s.separateNodes(slices.Concat(members, others[:3]))
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: others[:3]})
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: members})
	_, err := s.reset(dataShard)
	s.require(errors.Is(err, api.ErrNoFenceQuorum), "ResetShard returned %v, expected ErrNoFenceQuorum", err)
}

// With 7 separated nodes, one node that loses its record of the reset completes half of the old roster of 16.
func TestOldDiskOfAConfirmingNodeGivesTheOldGroupNoLease(t *testing.T) {
	for separatedCount, expectedError := range map[int]error{6: nil, 7: api.ErrNoFenceQuorum} {
		t.Run(fmt.Sprint(separatedCount, " separated nodes"), func(t *testing.T) {
			s, others := startDisjointGroups(t, 1)
			separated, confirmingNode := slices.Concat(s.getMembers(), others)[:separatedCount], others[len(others)-1]
			image := s.SaveDiskImage(confirmingNode)
			s.separateNodes(separated)
			s.updateCatalog(api.CatalogUpdate{DeleteNodes: separated[:3]})
			generation, resetError := s.reset(dataShard, separated...)
			if resetError == nil {
				s.openShardAndWrite(generation, "new")
				s.RestoreDiskImage(confirmingNode, image)
				s.Heal()
				s.separateNodes(append(separated, confirmingNode))
				s.Restart(confirmingNode)
				s.RunFor(time.Minute)
				result, err := s.read(separated[0], "new")
				s.require(err != nil || result.Version != 0, "node %d reports an acknowledged key as absent", separated[0])
			}
			s.require(errors.Is(resetError, expectedError), "ResetShard returned %v, expected %v", resetError, expectedError)
		})
	}
}

func TestReadsOutlastTheLeaseWithHalfOfTheRosterOrTheSystemShard(t *testing.T) {
	for _, isSystemShardUp := range []bool{false, true} {
		config := newConfig()
		config.NodeCount = 24
		f := startFixture(t, config)
		system := f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
		running := slices.Concat(f.getMembers(), system)
		if !isSystemShardUp {
			running = slices.Concat(f.getMembers(), excludeNodes(f.getNonMembers(), system...))[:12]
			f.require(len(excludeNodes(system, running...)) >= 3, "the system shard keeps its majority")
		}
		write := f.save(f.NewPut(0, inlineSize))
		f.Crash(excludeNodes(f.ListNodes(), running...)...)
		for range 120 {
			f.RunFor(time.Second)
			f.requireValue(running[0], 0, write)
		}
	}
}

func TestDiagnosisReportsThatNoMemberHasALease(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	members := s.getMembers()
	s.separateNodes(members)
	for _, isLeaseExpected := range []bool{true, false} {
		_, readError := s.read(members[0], "key")
		diagnosis, err := s.DiagnoseShard(members[0], api.DiagnosisRequest{Shard: dataShard})
		s.require(err == nil && diagnosis.HasState, "DiagnoseShard returned %+v and %v", diagnosis, err)
		s.require(diagnosis.HasLease == isLeaseExpected && (readError == nil) == isLeaseExpected,
			"HasLease is %t and a read returned %v, but isLeaseExpected is %t", diagnosis.HasLease, readError, isLeaseExpected)
		s.RunFor(time.Minute)
	}
}
