package sim

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func (o *operator) getClusterStatus(via wire.NodeID) (adminapi.ClusterStatus, error) {
	return callAdmin(o.Cluster, via, func(service *admin.Service, ctx context.Context, actor wire.Token, _ struct{}) (adminapi.ClusterStatus, error) {
		status, statusErr := service.GetClusterStatus(ctx, actor)
		health, healthErr := service.GetClusterHealth(ctx, actor)
		status.SetNodeHealth(health.Nodes)
		return status, cmp.Or(statusErr, healthErr)
	}, struct{}{})
}

// scanShard returns all entries of a shard with their values, and its last version counter. It records nothing in the history.
func (o *operator) scanShard(request api.ScanRequest) (total api.ScanResult, isComplete bool) {
	isComplete = o.retryStep(fmt.Sprint("scan shard ", request.Shard), func(via wire.NodeID) error { return o.continueScan(via, request, &total) })
	return total, isComplete
}

// continueScan appends the entries from total.NextStart on to total.
func (o *operator) continueScan(via wire.NodeID, request api.ScanRequest, total *api.ScanResult) error {
	for {
		request.Start, request.Limit, request.IncludeValues = total.NextStart, 1000, true
		result, err := callOperation(o.Cluster, via, func(operations api.Operations, done func(api.ScanResult, error)) { operations.Scan(request, done) })
		if err != nil {
			return err
		}
		result.Entries = append(total.Entries, result.Entries...)
		if *total = result; result.NextStart == "" {
			return nil
		}
	}
}

// requireListedCopies waits until the status reports no missing copy. Each value must then be intact on every active node
// that its reference lists, and those must be a majority.
func (o *operator) requireListedCopies() {
	for _, id := range o.activeNodes {
		if o.nodes[id].hasLatentDamage {
			o.Restart(id)
		}
	}
	// A holder finds a reference that has committed after its rollback only when it next compares its copy sequence.
	o.waitForRepairs()
	o.auditShards(false, o.concatenateCopies)
	if len(o.activeNodes) >= 3 && o.damageIdleNode() {
		o.waitForRepairs()
		o.auditShards(true, o.concatenateCopies)
	}
}

// damageIdleNode restarts a node with an old disk or with damaged copies, while no reference is about to commit.
func (o *operator) damageIdleNode() bool {
	if !o.reserveDamageBudget() || !retryAction(o, "pause", (*admin.Service).RequestMaintenance, adminapi.MaintenanceRequest{Pause: new(true)}) {
		return false
	}
	o.waitForCalls()
	o.RunFor(5 * time.Second)
	id := drawElement(o.random, o.activeNodes...)
	if images := o.faults.images[id]; len(images) > 0 && o.random.IntN(2) == 0 {
		o.RestoreDiskImage(id, drawElement(o.random, images...))
	} else {
		for _, key := range o.SaveDiskImage(id).ListKeys(ObjectKeyPrefix) {
			o.FlipBit(id, key)
		}
	}
	o.Restart(id)
	return true
}

func (o *operator) waitForRepairs() {
	o.retryStep("repair and refill", func(via wire.NodeID) error {
		status, err := o.getClusterStatus(via)
		if ids := status.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsReady }); err == nil && len(ids) > 0 {
			return fmt.Errorf("nodes %v are not ready", ids)
		}
		for _, shard := range status.Shards {
			if !safety.HasCopies(status, shard, status.GetCopyCount()/2+1) {
				return fmt.Errorf("a shard lacks copies: %+v", shard)
			}
		}
		return cmp.Or(err, safety.CheckCopies(status))
	})
}

// auditShards applies checkCopies to a scan of each shard. Unless isStrict is set, it retries after a violation.
func (o *operator) auditShards(isStrict bool, getContents func() map[wire.NodeID][]byte) {
	for shard := wire.ShardID(1); int(shard) <= o.Config.ShardCount; shard++ {
		o.retryStep(fmt.Sprint("audit the copies of shard ", shard), func(via wire.NodeID) error {
			var result api.ScanResult
			if err := o.continueScan(via, api.ScanRequest{Shard: shard}, &result); err != nil {
				return err
			}
			violation := o.checkCopies(result.Entries, getContents())
			if violation != nil && isStrict {
				o.Fail(violation)
			}
			return violation
		})
	}
}

// checkCopies requires each reference to list a majority of the active nodes. Unless contents is nil, they must have the value.
func (o *operator) checkCopies(entries []api.ScanEntry, contents map[wire.NodeID][]byte) error {
	for _, entry := range entries {
		holders := slices.DeleteFunc(slices.Clone(entry.ValueHolders), func(id wire.NodeID) bool { return !slices.Contains(o.activeNodes, id) })
		missing := slices.DeleteFunc(slices.Clone(holders), func(id wire.NodeID) bool { return contents == nil || bytes.Contains(contents[id], entry.Value) })
		if len(missing) > 0 || len(entry.ValueHolders) > 0 && 2*len(holders) <= min(len(o.activeNodes), o.Config.Tuning.CopyCount) {
			return fmt.Errorf("version %d of %s lists %v of the active nodes %v, and %v lack it", entry.Version, entry.Key, holders, o.activeNodes, missing)
		}
		o.faults.counts[auditedCopyCount] += len(holders)
	}
	return nil
}

// auditedCopyCount is the key of Report.FaultCounts for the copies that requireListedCopies has found.
const auditedCopyCount = "audited_copy"

// concatenateCopies returns the durable copies of each active node.
func (o *operator) concatenateCopies() map[wire.NodeID][]byte {
	contents := map[wire.NodeID][]byte{}
	for _, id := range o.activeNodes {
		image := o.SaveDiskImage(id)
		for _, key := range image.ListKeys(ObjectKeyPrefix) {
			value, _ := image.Get(key)
			contents[id] = append(contents[id], value...)
		}
	}
	return contents
}
