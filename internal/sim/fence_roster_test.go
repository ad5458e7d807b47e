package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func (s resetScript) removeNodesAndReset(nodes []wire.NodeID, waivedNodes ...wire.NodeID) wire.Generation {
	s.t.Helper()
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: nodes})
	generation, err := s.reset(dataShard, waivedNodes...)
	s.require(err == nil, "ResetShard: %v", err)
	return generation
}

// findFalseAbsence reads the acknowledged key "new" through via, each second for a minute.
func (s resetScript) findFalseAbsence(via wire.NodeID) error {
	for deadline := s.Now() + time.Minute; s.Now() < deadline; s.RunFor(time.Second) {
		if result, err := s.read(via, "new"); err == nil && result.Version == 0 {
			return fmt.Errorf("node %d reports an acknowledged key as absent", via)
		}
	}
	return nil
}

// Node 0 returns with the first roster, of which it is half.
func TestOutdatedRosterGivesTheOldGroupNoLease(t *testing.T) {
	config := newConfig()
	config.NodeCount = 20
	f := newFixture(t, config)
	roster := f.Genesis.Nodes
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:2]
	f.Restart(0, 1)
	f.RunFor(5 * time.Second)
	growth := api.CatalogUpdate{PutNodes: roster[2:]}
	for _, node := range growth.PutNodes {
		growth.PutInitialKeys = append(growth.PutInitialKeys, api.InitialKey{Key: node.PublicKeys[0], Node: node.ID})
	}
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(growth)
	f.Restart(f.ListNodes()[2:]...)
	f.RunFor(10 * time.Second)
	var members, system []wire.NodeID
	for !slices.Contains(members, 1) || len(excludeNodes(f.ListNodes(), slices.Concat(members, system, []wire.NodeID{0})...)) != 9 {
		f.rotate(1)
		members, system = f.getMembers(), f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
	}
	s := resetScript{fixture: f, via: system[0]}
	s.separateNodes(members)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	s.WipeDisk(0)
	s.Heal()
	s.separateNodes(append(slices.Clone(members), 0))
	// Node 0 can poll node 1, which is half of its roster, and can give leases. It learns nothing else.
	dropMessages(f, func(sent message, body wire.Value) bool {
		_, isRequest := body.(*wire.LeaseRequest)
		_, isReply := body.(*wire.LeaseReply)
		return !isRequest && !isReply && sent.to == 0
	})
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = nil, 0
	s.Restart(0)
	violation := s.findFalseAbsence(1)
	s.require(violation == nil, "%v", violation)
}

// The 5 members and 3 nodes with old disks are half of the roster, and k is 1.
func TestOldDisksBeyondTheLimitGiveTheOldGroupNoLease(t *testing.T) {
	for _, isDuringFence := range []bool{false, true} {
		t.Run(fmt.Sprint("during the fence ", isDuringFence), func(t *testing.T) {
			s, others := startDisjointGroups(t, 1)
			members, images := s.getMembers(), map[wire.NodeID]sim.DiskImage{}
			for _, node := range others[:3] {
				images[node] = s.SaveDiskImage(node)
			}
			s.separateNodes(members)
			generation := s.removeNodesAndReset(members)
			if s.RunFor(5 * time.Second); !isDuringFence {
				s.openShardAndWrite(generation, "new")
			}
			for _, node := range others[:3] {
				s.RestoreDiskImage(node, images[node])
			}
			s.Heal()
			s.separateNodes(slices.Concat(members, others[:3]))
			s.Restart(others[:3]...)
			if isDuringFence {
				s.require(s.completeFence() != nil, "the fence is complete, although half of the roster renews its leases without the reset")
				return
			}
			violation := s.findFalseAbsence(members[0])
			s.require(violation == nil, "%v", violation)
		})
	}
}

func TestFrozenClocksGiveTheOldGroupNoLease(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	members, frozenAt := s.getMembers(), s.Now()
	s.Pause(members...)
	s.separateNodes(members)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	for _, node := range members {
		s.GetMachine(node).RewindClocks(s.Now() - frozenAt)
	}
	s.Resume(members...)
	knownbug.ExpectFailure(t, "bug-frozen-clocks-keep-lease", s.findFalseAbsence(members[0]))
}

func TestResetStartsAboveEveryRecordedGenerationWithTheClusterOffset(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	raised, members := s.getStatus().Version.GetGeneration()+60, s.getMembers()
	s.updateCatalog(api.CatalogUpdate{Restore: &wire.Restore{MaxGeneration: raised}})
	s.Crash(members...)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	result, err := s.read(s.via, "new")
	expected := s.Genesis.GetGenerationStart(raised+1) + 1
	s.require(err == nil && result.Version == expected, "the first write has version %d and error %v, expected %d", result.Version, err, expected)
}

func TestResetKeepsAWriteThatARunningMemberHas(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	_, err := s.write(s.newWrite("new"))
	s.require(err == nil, "write: %v", err)
	s.RunFor(time.Second)
	lost := s.getMembers()[:3]
	s.Crash(lost...)
	s.openShardAndWrite(s.removeNodesAndReset(lost), "other")
	violation := s.findFalseAbsence(s.via)
	s.require(violation == nil, "%v", violation)
}

func TestTwoThirdsWithoutTheResetGiveTheOldGroupNoLease(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	members := s.getMembers()
	s.separateNodes(members)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	for _, node := range others {
		s.WipeDisk(node)
	}
	s.Heal()
	s.separateNodes(slices.Concat(members, others))
	s.Restart(others...)
	violation := s.findFalseAbsence(members[0])
	s.require(violation == nil, "%v", violation)
}

func TestTwoThirdsWithDisksFromBeforeTheResetGiveTheOldGroupNoLease(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	members, rollBackDisks := s.getMembers(), s.saveDisks(others...)
	s.separateNodes(members)
	s.openShardAndWrite(s.removeNodesAndReset(members), "new")
	s.Heal()
	s.separateNodes(slices.Concat(members, others))
	rollBackDisks()
	knownbug.ExpectFailure(t, "bug-old-disks-renew-lease", s.findFalseAbsence(members[0]))
}
