package sim_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var offboardNodeCount = flag.Int("offboard-nodes", 128, "the number of nodes of TestKeysAreReplacedUnderAttack")

func newNodeStepConfig() sim.Config {
	config := newConfig()
	config.PerformsNodeSteps = true
	return config
}

// requestSteps adds steps to the entries of nodes, and returns the catalog version.
func (f *fixture) requestSteps(steps wire.NodeSteps, isDraining bool, nodes ...wire.NodeID) wire.Version {
	var update api.CatalogUpdate
	roster := f.GetNode(0).GetNodeStatus().Nodes
	for _, id := range nodes {
		entry := roster[id]
		entry.PendingSteps, entry.IsDraining = entry.PendingSteps|steps, isDraining
		if update.PutNodes = append(update.PutNodes, entry); isDraining {
			update.AwaitFirstJoins = append(update.AwaitFirstJoins, id)
		}
	}
	return f.updateCatalog(update)
}

// countPendingNodes counts those of nodes that have a step pending in the catalog of node 0.
func (f *fixture) countPendingNodes(nodes []wire.NodeID) (count int) {
	roster := f.GetNode(0).GetNodeStatus().Nodes
	for _, id := range nodes {
		if roster[id].PendingSteps != 0 {
			count++
		}
	}
	return count
}

func (f *fixture) requireNewKeys(nodes []wire.NodeID) {
	roster := f.GetNode(0).GetNodeStatus().Nodes
	for _, id := range nodes {
		key := f.GetPublicKey(id)
		f.require(key != f.Genesis.Nodes[id].PublicKeys[0] && slices.Equal(roster[id].PublicKeys, []wire.PublicKey{key}), "node %d uses the key %x, and has the entry %+v", id, key, roster[id])
	}
}

// As in an offboarding, all groups and data move meanwhile. 5% of the nodes are blocked, and 5% lose 40 to 90% of their
// datagrams, among them the first two collectors. Each node has a quarter of a core, and serves a read a second.
func TestKeysAreReplacedUnderAttack(t *testing.T) {
	const keyCount, timeout = 200, 5 * time.Minute
	nodeCount := *offboardNodeCount
	f := newFixture(t, sim.Config{
		Seed: 1, NodeCount: nodeCount, ShardCount: placement.GetShardCount(nodeCount), CacheSize: 1 << 20, PerformsNodeSteps: true,
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	})
	f.MaxEventCount = math.MaxInt
	f.limitCapacity()
	f.RunFor(20 * time.Second)
	writes := f.putKeys(keyCount, 1024)
	collectors := excludeNodes(f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members, 0)[:2]
	others := excludeNodes(f.ListNodes()[1:], collectors...)
	f.Random.Shuffle(len(others), func(first, second int) { others[first], others[second] = others[second], others[first] })
	attacked, healthy := slices.Concat(collectors, others[:nodeCount/10-2]), append(others[nodeCount/10-2:], 0)
	for position, node := range attacked {
		f.GetMachine(node).LossRate = max(float64(1-position%2), 0.4+f.Random.Float64()/2)
	}

	f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(wire.CutoffMargin)))
	firstVersion := f.requestSteps(wire.KeyReplacementSteps, false, f.ListNodes()...)
	startedAt, readCount, maxLatency := f.Now(), 0, time.Duration(0)
	for ; f.countPendingNodes(healthy) > 0 || f.GetNode(0).GetNodeStatus().CatalogVersion < firstVersion; f.RunFor(time.Second) {
		f.require(f.Now()-startedAt < timeout && f.GetFailure() == nil, "%d reachable nodes have their old keys after %v", f.countPendingNodes(healthy), f.Now()-startedAt)
		for _, node := range healthy {
			key := history.KeyIndex(f.Random.IntN(keyCount))
			f.Schedule(time.Duration(f.Random.Int64N(int64(time.Second))), func() {
				sentAt := f.Now()
				f.StartGet(node, key, api.ReadRequest{}, func(result api.ReadResult, err error) {
					if readCount, maxLatency = readCount+1, max(maxLatency, f.Now()-sentAt); err != nil || !isResultOf(result, writes[key]) {
						t.Errorf("a read of key %d via node %d at %v returned a wrong value or the error %v", key, node, sentAt-startedAt, err)
					}
				})
			})
		}
	}
	duration, changeCount := f.Now()-startedAt, f.GetNode(0).GetNodeStatus().CatalogVersion-firstVersion
	f.RunFor(2 * time.Second)
	t.Logf("%d nodes replaced their keys in %v and %d catalog changes; the slowest of %d reads took %v", len(healthy), duration, changeCount, readCount, maxLatency)
	f.requireNewKeys(healthy)
	f.require(int(changeCount) < nodeCount && maxLatency < 2*time.Second, "expected fewer catalog changes than nodes, and no read over 2 s")

	for _, node := range attacked {
		f.GetMachine(node).LossRate = 0
	}
	for deadline := f.Now() + time.Minute; f.countPendingNodes(attacked) > 0 && f.Now() < deadline; {
		f.RunFor(time.Second)
	}
	f.requireNewKeys(attacked)
}

func TestKeyInUseStaysInTheCatalogDespiteCrashesAndLateRequests(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, newNodeStepConfig(), 8, func(f *fixture) {
		nodes := f.ListNodes()
		f.Network.Conditions.DuplicationRate = 0.2
		delayed := dropMessages(f, func(message, *wire.NodeStepRequest) bool { return f.Random.IntN(3) == 0 })
		for round := range 40 {
			if round%10 == 0 {
				f.requestSteps(wire.KeyReplacementSteps, false, nodes...)
			}
			f.RunFor(time.Duration(f.Random.Int64N(int64(2 * time.Second))))
			f.Restart(nodes[1+f.Random.IntN(len(nodes)-1)])
			f.deliver(delayed.messages...)
			f.RunFor(time.Second)
			catalog, err := runCall(f, 0, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
			for _, entry := range catalog.Nodes {
				f.require(err != nil || slices.Contains(entry.PublicKeys, f.GetPublicKey(entry.ID)), "peers refuse the key of node %d in round %d", entry.ID, round)
			}
		}
		f.waitUntil("all keys are replaced", func() bool { return f.countPendingNodes(nodes) == 0 })
		f.requireNewKeys(nodes)
	})
}

func TestLateStepDoesNotUndoALaterRequest(t *testing.T) {
	f := startFixture(t, newNodeStepConfig())
	requests := dropMessages(f, func(message, *wire.NodeStepRequest) bool { return true })
	sender := excludeNodes(f.ListNodes()[1:], f.GetNode(0).GetNodeStatus().Directory[wire.SystemShard].Members...)[0]
	f.requestSteps(wire.KeyReplacementSteps, false, sender)
	late := f.waitForMessage("the node has generated a key", requests)
	f.Crash(sender)
	version := f.requestSteps(wire.KeyReplacementSteps, false, sender)
	f.deliver(late)
	f.RunFor(5 * time.Second)
	f.require(f.GetNode(0).GetNodeStatus().CatalogVersion == version, "a key from before the last request was published")
}

func TestNodesJoinInBatchesAndOnlyWithPeerTCP(t *testing.T) {
	const activeCount, blocked = 16, 63
	config := newNodeStepConfig()
	config.NodeCount = blocked + 1
	f := startFixture(t, config)
	f.Network.IsStreamBlocked = func(from, to wire.NodeID) bool { return from == blocked || to == blocked }
	joining := f.ListNodes()[activeCount:blocked]
	firstVersion := f.requestSteps(wire.AllSteps, true, f.ListNodes()[activeCount:]...)
	f.RunFor(30 * time.Second)
	status := f.GetNode(0).GetNodeStatus()
	f.require(f.countPendingNodes(joining) == 0 && status.Nodes[blocked].IsDraining, "%d nodes have not joined, and the one without TCP has %+v", f.countPendingNodes(joining), status.Nodes[blocked])
	f.requireNewKeys(joining)
	f.require(int(status.CatalogVersion-firstVersion) < len(joining), "%d joins took %d catalog changes", len(joining), status.CatalogVersion-firstVersion)
	// A node that has joined before needs no such check, so that a cancelled drain ends.
	f.updateCatalog(api.CatalogUpdate{CompleteFirstJoins: []wire.NodeID{blocked}})
	f.waitUntil("the node has joined", func() bool { return !f.GetNode(0).GetNodeStatus().Nodes[blocked].IsDraining })
}
