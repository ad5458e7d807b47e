package sim

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These keys of Report.FaultCounts count the procedures that have completed.
const (
	additionCount           = "nodes_added"
	removalCount            = "nodes_removed"
	replacementCount        = "nodes_replaced"
	addressReplacementCount = "node_replaced_at_address"
	cancelledDrainCount     = "drain_cancelled"
	zoneChangeCount         = "zone_changed"
)

func (o *operator) drawPublicKey() wire.PublicKey {
	return sha256.Sum256(fmt.Append(nil, o.random.Uint64()))
}

// submitEntries sends roster entries to the cluster, and returns a cluster file that has them.
func (o *operator) submitEntries(entries []wire.Node, replaces ...wire.NodeID) (file clusterFile, isComplete bool) {
	request := adminapi.AddNodesRequest{Nodes: admin.DescribeNodes(entries), Replaces: replaces}
	for index := range request.Nodes {
		request.Nodes[index].PublicURL = "http://" + request.Nodes[index].Address
	}
	isComplete = retryAction(o, "add", (*admin.Service).AddNodes, request) && o.retryStep("export the cluster file", func(via wire.NodeID) error {
		catalog, err := o.getCatalog(via)
		file = clusterFile{catalog.Nodes, catalog.Version}
		for _, expected := range entries {
			if actual, _ := admin.FindNode(catalog.Nodes, expected.ID); err == nil && (actual.Zone != expected.Zone || !slices.Equal(actual.PublicKeys, expected.PublicKeys)) {
				o.Fail(fmt.Errorf("the roster has %+v after the addition of %+v", actual, expected))
			}
		}
		return err
	})
	return file, isComplete
}

// startNewNode starts a node on the data directory that "node init" writes for entry.
func (o *operator) startNewNode(entry wire.Node, file clusterFile) {
	o.replaceDisk(entry.ID, DiskImage{Image: simenv.NewEmptyImage(entry.PublicKeys[0].GetInitialDiskID())})
	started := o.nodes[entry.ID]
	started.publicKey, started.zone, started.clusterFile, o.faults.images[entry.ID] = entry.PublicKeys[0], entry.Zone, file, nil
	o.enableNodes(entry.ID)
}

func (o *operator) waitUntilJoined(ids ...wire.NodeID) bool {
	isComplete := o.retryStep(fmt.Sprint("join ", ids), func(via wire.NodeID) error {
		catalog, err := o.getCatalog(via)
		for _, id := range ids {
			if entry, exists := admin.FindNode(catalog.Nodes, id); err == nil && (!exists || entry.IsDraining || entry.PendingSteps != 0) {
				return fmt.Errorf("node %d has not joined", id)
			}
		}
		return err
	})
	o.activeNodes = append(excludeNodes(o.activeNodes, ids...), ids...)
	return isComplete
}

func (o *operator) addNodes() { o.tryAddNodes(1 + o.random.IntN(3)) }

func (o *operator) tryAddNodes(count int) bool {
	var entries []wire.Node
	var ids []wire.NodeID
	for range count {
		entry := createRosterEntry(wire.NodeID(len(o.nodes)), getZoneName(o.random.IntN(o.Config.ZoneCount)))
		added := o.addNode(entry)
		added.isDisabled = true
		o.faults.addNode(added)
		entries, ids = append(entries, entry), append(ids, entry.ID)
	}
	file, isComplete := o.submitEntries(entries)
	if !isComplete {
		return false
	}
	for _, entry := range entries {
		o.startNewNode(entry, file)
	}
	return o.countCompletion(additionCount, o.waitUntilJoined(ids...))
}

// countCompletion returns isComplete.
func (o *operator) countCompletion(kind string, isComplete bool) bool {
	if isComplete {
		o.faults.counts[kind]++
	}
	return isComplete
}

// drawSpareNodes returns up to 3 active nodes without which MinNodeCount remain.
func (o *operator) drawSpareNodes() []wire.NodeID {
	return o.drawSubset(o.activeNodes, max(0, min(1+o.random.IntN(3), len(o.activeNodes)-o.config.MinNodeCount)))
}

func (o *operator) drainNodes(selection adminapi.NodeSelection) bool {
	o.activeNodes = excludeNodes(o.activeNodes, selection.IDs...)
	return len(selection.IDs) > 0 && retryAction(o, "drain", (*admin.Service).DrainNodes, selection)
}

func (o *operator) removeNodes() { o.tryRemoveNodes(o.drawSpareNodes()) }

// tryRemoveNodes leaves the removed nodes running for a random time, in which clients still use them.
func (o *operator) tryRemoveNodes(ids []wire.NodeID) bool {
	selection := adminapi.NodeSelection{IDs: ids}
	isComplete := o.drainNodes(selection) && retryAction(o, "remove", (*admin.Service).RemoveNodes, selection)
	o.Schedule(drawElement(o.random, 0, time.Second, 10*time.Second), func() { o.disableNodes(ids...) })
	if isComplete {
		o.auditShards(true, func() map[wire.NodeID][]byte { return nil })
	}
	return o.countCompletion(removalCount, isComplete)
}

// replaceNodes may replace every node of a small cluster.
func (o *operator) replaceNodes() {
	old := o.drawSubset(o.activeNodes, min(len(o.activeNodes), drawElement(o.random, 1, 2, 3, 3)))
	addedCount := len(old) + max(0, o.config.MinNodeCount-len(o.activeNodes))
	o.countCompletion(replacementCount, o.tryAddNodes(addedCount) && o.tryRemoveNodes(old))
}

// replaceNodeAtAddress gives the ID of an undrained node to a new one, which counts as an empty disk.
func (o *operator) replaceNodeAtAddress() {
	id, budget := drawElement(o.random, o.activeNodes...), o.faults.budget
	if len(o.activeNodes) < 3 || !o.reserveDamageBudget() {
		return
	}
	defer func() { budget.isReserved = false }()
	chargeBudget := func() bool {
		budget.isReserved = false
		defer func() { budget.isReserved = true }()
		return budget.tryLoseState(id, o.SaveDiskImage(id).ListKeys(ObjectKeyPrefix))
	}
	if !chargeBudget() {
		return
	}
	entry := createRosterEntry(id, o.nodes[id].zone)
	entry.PublicKeys[0] = o.drawPublicKey()
	if file, isComplete := o.submitEntries([]wire.Node{entry}, id); isComplete {
		// No other disk was damaged since the first call, so this one succeeds too.
		chargeBudget()
		o.startNewNode(entry, file)
		budget.isReserved = false
		o.countCompletion(addressReplacementCount, o.waitUntilJoined(id))
	}
}

// reserveDamageBudget stops all damage, and waits until no current group has a member with a damaged disk.
func (o *operator) reserveDamageBudget() bool {
	o.faults.budget.isReserved = true
	return o.retryStep("rotate after the last damage", func(wire.NodeID) error {
		if !o.faults.budget.hasEveryShardRotated() {
			return errors.New("a shard has not rotated twice")
		}
		return nil
	})
}

func (o *operator) cancelDrain() {
	if selection := (adminapi.NodeSelection{IDs: o.drawSpareNodes()}); o.drainNodes(selection) {
		o.RunFor(simenv.DrawDuration(o.random, 0, 8*time.Second))
		o.countCompletion(cancelledDrainCount, retryAction(o, "undrain", (*admin.Service).UndrainNodes, selection) && o.waitUntilJoined(selection.IDs...))
	}
}

func (o *operator) changeZone() {
	id := drawElement(o.random, o.activeNodes...)
	entry := createRosterEntry(id, getZoneName(o.random.IntN(o.Config.ZoneCount+1)))
	if changed := o.nodes[id]; changed.zone != entry.Zone {
		entry.PublicKeys[0], changed.zone = changed.publicKey, entry.Zone
		_, isComplete := o.submitEntries([]wire.Node{entry})
		o.countCompletion(zoneChangeCount, isComplete)
	}
}

// replaceOutdatedClusterFiles restarts the nodes that know no active peer, with the newest cluster file.
func (o *operator) replaceOutdatedClusterFiles() {
	newest := slices.MaxFunc(o.nodes, func(first, second *node) int {
		return cmp.Compare(first.clusterFile.version, second.clusterFile.version)
	}).clusterFile
	for _, id := range o.activeNodes {
		isActivePeer := func(peer wire.Node) bool { return peer.ID != id && slices.Contains(o.activeNodes, peer.ID) }
		if target := o.nodes[id]; target.protocol != nil && target.clusterFile.version < newest.version && !slices.ContainsFunc(target.protocol.GetNodeStatus().Nodes, isActivePeer) {
			target.clusterFile = newest
			o.Restart(id)
		}
	}
}
