package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/lease"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startWithUnstartedNodes runs 16 nodes with disjoint groups, and adds 32 that stay down. others are in neither group.
func startWithUnstartedNodes(t *testing.T) (s resetScript, system, others, added []wire.NodeID) {
	const activeCount = 16
	config := newConfig()
	config.NodeCount = 3 * activeCount
	f := newFixture(t, config)
	roster, active, added := f.Genesis.Nodes, f.ListNodes()[:activeCount], f.ListNodes()[activeCount:]
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:activeCount]
	f.Restart(active...)
	f.RunFor(5 * time.Second)
	for len(others) != 6 {
		f.rotate(1)
		system = f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
		others = excludeNodes(active, slices.Concat(system, f.getMembers())...)
	}
	growth := api.CatalogUpdate{AwaitFirstJoins: added}
	for _, node := range roster[activeCount:] {
		node.IsDraining, node.PendingSteps = true, wire.StepJoin
		growth.PutNodes = append(growth.PutNodes, node)
		growth.PutInitialKeys = append(growth.PutInitialKeys, api.InitialKey{Key: node.PublicKeys[0], Node: node.ID})
	}
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = slices.Concat(f.Genesis.Nodes, growth.PutNodes), f.updateCatalog(growth)
	f.RunFor(10 * time.Second)
	return resetScript{fixture: f, via: others[0]}, system, others, added
}

func TestUnstartedNodesDoNotCountForTheLease(t *testing.T) {
	s, system, _, _ := startWithUnstartedNodes(t)
	s.saveValue("key", []byte("v"))
	s.Crash(system...)
	s.RunFor(2 * lease.LeaseDuration)
	s.requireValue("key", []byte("v"))
}

func TestUnstartedNodesDoNotCountForTheFence(t *testing.T) {
	s, _, _, _ := startWithUnstartedNodes(t)
	lost := s.getMembers()
	s.Crash(lost...)
	s.restoreKeys(s.removeNodesAndReset(lost), "key")
	s.requireValue("key", backupValue)
}

// Half of the first 16 nodes renew their leases from a catalog in which the others have not joined.
func TestNodesThatJoinedLaterDoNotFenceTheEarlierVoters(t *testing.T) {
	s, system, _, added := startWithUnstartedNodes(t)
	active := excludeNodes(s.ListNodes(), added...)
	var others []wire.NodeID
	for ; len(others) != 6; others = excludeNodes(active, slices.Concat(system, s.getMembers())...) {
		s.rotate(1)
		system = s.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members
	}
	members := s.getMembers()
	s.via = system[0]
	s.separateNodes(slices.Concat(members, others[:3]))
	s.Restart(added...)
	s.RunFor(10 * time.Second)
	_, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(wire.Version, error)) {
		operations.UpdateCatalog(api.CatalogUpdate{CompleteFirstJoins: added, DeleteNodes: members}, done)
	})
	s.require(err == nil, "UpdateCatalog: %v", err)
	_, err = s.reset(dataShard)
	s.require(errors.Is(err, api.ErrNoFenceQuorum), "ResetShard returned %v", err)
}

// Before format 7, a cluster of one could grow. The disk of node 0 equals a snapshot from just before the added node joined.
func TestGroupOfOneRecoversOnlyWithTheWholeRoster(t *testing.T) {
	config := newConfig()
	config.NodeCount = 2
	f := newFixture(t, config)
	added := f.Genesis.Nodes[1]
	added.IsDraining, added.PendingSteps = true, wire.StepJoin
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = f.Genesis.Nodes[:1]
	f.Restart(0)
	f.RunFor(recoveryTimeout)
	version := f.updateCatalog(api.CatalogUpdate{
		PutNodes: []wire.Node{added}, AwaitFirstJoins: []wire.NodeID{added.ID}, PutInitialKeys: []api.InitialKey{{Key: added.PublicKeys[0], Node: added.ID}},
	})
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = []wire.Node{f.Genesis.Nodes[0], added}, version
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.Restart(0)
	f.RunFor(recoveryTimeout)
	_, err := f.Get(0, 0)
	f.require(err != nil, "node 0 has answered a read without the added node")
	f.Restart(added.ID)
	f.RunFor(recoveryTimeout)
	f.requireValue(0, 0, write)
}
