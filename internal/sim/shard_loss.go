package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These keys of Report.FaultCounts count the restores of one shard that have completed.
const (
	keptStateResetCount    = "reset_with_kept_state"
	emptyStateResetCount   = "reset_with_empty_state"
	runningGroupResetCount = "reset_of_running_group"
)

// shardBackup has, for each key, the state of some instant from startedAt on.
type shardBackup struct {
	api.ScanResult
	startedAt history.Time
}

// loseShard makes a backup, stops or partitions a majority of a data shard's group, removes those nodes, and restores
// every shard that is lost. Partitioned nodes still reach each other, and clients still use them.
func (o *operator) loseShard() {
	// The quorum of the fence also counts the nodes that were removed after the lost group was drawn.
	o.faults.budget.postponeRenewal()
	var selection adminapi.NodeSelection
	backups := map[wire.ShardID]shardBackup{}
	for shard := wire.ShardID(1); int(shard) <= o.Config.ShardCount; shard++ {
		backup := shardBackup{startedAt: o.advanceHistoryTime()}
		backup.ScanResult, _ = o.scanShard(api.ScanRequest{Shard: shard})
		backups[shard], selection.LostShards = backup, append(selection.LostShards, shard)
	}
	o.RunFor(simenv.DrawDuration(o.random, 0, 4*time.Second))
	// RecoverWithoutNodes is safe only while no running member has an old disk.
	if !o.reserveDamageBudget() || !o.retryStep("select the lost nodes", func(wire.NodeID) (err error) {
		selection.IDs, err = o.drawLostNodes(drawElement(o.random, selection.LostShards...))
		return err
	}) {
		return
	}
	lost, isPartition := selection.IDs, simenv.DrawBool(o.random, 0.6)
	others := excludeNodes(o.ListNodes(), lost...)
	o.activeNodes = excludeNodes(o.activeNodes, lost...)
	o.Block(lost, others)
	o.Block(others, lost)
	if !isPartition {
		o.disableNodes(lost...)
	}
	reconnect := func() {
		o.Unblock(lost, others)
		o.Unblock(others, lost)
		o.enableNodes(lost...)
	}
	o.removeLostNodes(selection, reconnect)
	if simenv.DrawBool(o.random, 0.7) {
		o.faults.schedule(simenv.DrawDuration(o.random, 0, 45*time.Second), reconnect)
	}
	o.restoreLostShards(selection, backups, isPartition)
}

// getNewestGroup returns the newest group of shard that a running active node knows.
func (o *operator) getNewestGroup(shard wire.ShardID) (newest api.GroupSummary) {
	for _, id := range o.activeNodes {
		if process := o.GetNode(id); process != nil {
			if group := process.GetNodeStatus().Directory[shard]; group.Epoch > newest.Epoch {
				newest = group
			}
		}
	}
	return newest
}

func (o *operator) keepsMajority(shard wire.ShardID, lost []wire.NodeID) bool {
	members := o.getNewestGroup(shard).Members
	return 2*len(excludeNodes(members, lost...)) > len(members)
}

func (o *operator) drawLostNodes(shard wire.ShardID) ([]wire.NodeID, error) {
	members := o.getNewestGroup(shard).Members
	lost := o.drawSubset(members, min(len(members), drawElement(o.random, o.config.MaxLostNodeCount, 3)))
	if !o.keepsMajority(wire.SystemShard, lost) {
		return nil, fmt.Errorf("the system shard has no majority without nodes %v", lost)
	}
	return lost, nil
}

// waiveNodes ignores other errors, because the step that needs the waiver is repeated. If the waiver is refused for nodes with
// the previous program, it restarts them with the new one, as the runbook says.
func (o *operator) waiveNodes(via wire.NodeID, ids []wire.NodeID) {
	waived, err := callAdmin(o.Cluster, via, (*admin.Service).RecoverWithoutNodes, adminapi.NodeSelection{IDs: ids})
	if len(waived.IDs) > 0 {
		o.faults.counts["recovery_waiver"]++
	}
	if !errors.Is(err, adminapi.ErrRefused) || !strings.Contains(err.Error(), "run the previous release") {
		return
	}
	for _, id := range o.activeNodes {
		if process := o.GetNode(id); process != nil && process.GetNodeStatus().Formats.Newest < wire.SafetyFormat {
			o.SetProgram(wire.FormatVersion, id)
			o.Restart(id)
		}
	}
}

// removeLostNodes calls reconnect if a rotation in progress has moved the system shard to the lost nodes, since it has no reset.
func (o *operator) removeLostNodes(selection adminapi.NodeSelection, reconnect func()) {
	isDrained := false
	o.retryStep(fmt.Sprintf("remove lost nodes %+v", selection), func(via wire.NodeID) error {
		if len(o.getNewestGroup(wire.SystemShard).Members) > 0 && !o.keepsMajority(wire.SystemShard, selection.IDs) {
			reconnect()
		}
		if o.waiveNodes(via, selection.IDs); !isDrained {
			if _, err := callAdmin(o.Cluster, via, (*admin.Service).DrainNodes, selection); err != nil {
				return err
			}
			isDrained = true
		}
		_, err := callAdmin(o.Cluster, via, (*admin.Service).RemoveNodes, selection)
		return err
	})
}

// shardReset is a reset whose restore is not complete.
type shardReset struct {
	request adminapi.ShardRestore
	// survivors has what the running active processes had applied in the lost group before the reset.
	survivors map[processID]appliedProgress
}

func (o *operator) restoreLostShards(selection adminapi.NodeSelection, backups map[wire.ShardID]shardBackup, isPartition bool) {
	var resets []shardReset
	for _, shard := range selection.LostShards {
		if reset, isLost := o.resetIfLost(shard, selection.IDs, backups[shard]); isLost {
			resets = append(resets, reset)
		}
	}
	o.faults.budget.isReserved = false
	for _, reset := range resets {
		o.countCompletion(runningGroupResetCount, o.restoreShard(reset, backups[reset.request.Shard]) && isPartition)
	}
}

// resetIfLost returns once shard is available without the lost nodes, or is restoring.
func (o *operator) resetIfLost(shard wire.ShardID, lost []wire.NodeID, backup shardBackup) (reset shardReset, isLost bool) {
	reset.request = adminapi.ShardRestore{Shard: shard, Generation: backup.Version.GetGeneration() + 1, AcceptsDataLoss: true, BackupVersion: backup.Version}
	reset.survivors = map[processID]appliedProgress{}
	for _, id := range o.activeNodes {
		process := processID{id, o.nodes[id].startIndex}
		if progress, exists := o.invariants.lastApplied[shardReplica{process, shard}]; exists && progress.epoch == o.getNewestGroup(shard).Epoch {
			reset.survivors[process] = progress
		}
	}
	isComplete := o.retryStep(fmt.Sprint("reset shard ", shard), func(via wire.NodeID) error {
		status, err := o.GetShardStatus(via, shard)
		if err == nil && len(excludeNodes(status.Members, lost...)) == len(status.Members) {
			isLost, reset.request.Generation = status.IsRestoring, status.Epoch.GetGeneration()
			return nil
		}
		o.waiveNodes(via, lost)
		_, err = callAdmin(o.Cluster, via, (*admin.Service).StartRestore, reset.request)
		return errors.Join(errors.New("the shard does not answer from a group without lost nodes"), err)
	})
	return reset, isComplete && isLost
}

// restoreShard completes a reset as "backup restore --shard" does, and adds its effect to the history.
func (o *operator) restoreShard(reset shardReset, backup shardBackup) bool {
	request := reset.request
	salvage := o.salvageShard(request)
	o.importBackup(request, backup)
	restored, isComplete := o.scanShard(api.ScanRequest{Shard: request.Shard, IsForRestore: true})
	if !isComplete {
		return false
	}
	keptSince := backup.startedAt
	for process, progress := range reset.survivors {
		if o.isRunning(process) && len(salvage.LostRanges) == 0 {
			keptSince = max(keptSince, history.Time(progress.committedAt))
		}
	}
	complete := o.recordRestore(request.Shard, restored, keptSince)
	isComplete = o.finishRestore(request)
	complete()
	for key := range o.workload.isImported {
		if wire.GetShard(GetKeyName(history.KeyIndex(key)), o.Config.ShardCount) == request.Shard {
			o.workload.isImported[key] = false
		}
	}
	o.countCompletion(keptStateResetCount, isComplete && salvage.KeepsRecords)
	o.countCompletion(emptyStateResetCount, isComplete && !salvage.KeepsRecords)
	return isComplete
}

func (o *operator) salvageShard(restore adminapi.ShardRestore) wire.Salvage {
	var step api.SalvageResult
	o.retryStep(fmt.Sprint("salvage shard ", restore.Shard), func(via wire.NodeID) error {
		for !step.IsComplete {
			request := api.SalvageRequest{Shard: restore.Shard, Start: step.NextStart, RestoreGeneration: restore.Generation}
			result, err := callOperation(o.Cluster, via, func(operations api.Operations, done func(api.SalvageResult, error)) {
				operations.SalvagePage(request, done)
			})
			if err != nil {
				return err
			}
			step = result
		}
		return nil
	})
	return step.Salvage
}

func (o *operator) importBackup(restore adminapi.ShardRestore, backup shardBackup) {
	var entries []api.ImportEntry
	for _, entry := range backup.Entries {
		entries = append(entries, api.ImportEntry{Key: entry.Key, Value: entry.Value})
	}
	var attemptIDs []wire.WriteID
	o.retryStep(fmt.Sprint("import the backup of shard ", restore.Shard), func(via wire.NodeID) error {
		request := api.ImportRequest{
			ID: o.drawWriteID(), CancelIDs: slices.Clone(attemptIDs), Entries: entries, RestoreGeneration: restore.Generation, TokenHash: o.Genesis.Tokens[0].Hash,
		}
		attemptIDs = append(attemptIDs, request.ID)
		_, err := callOperation(o.Cluster, via, func(operations api.Operations, done func(api.ImportResult, error)) { operations.Import(request, done) })
		return err
	})
}

// finishRestore keeps to one node while its fence is pending, because each node measures that delay itself.
func (o *operator) finishRestore(request adminapi.ShardRestore) bool {
	var err error
	var fencingNode wire.NodeID
	// A reset shard stays closed for the lead of the write IDs that a switch of the system shard may have lost.
	timeout := stepTimeout
	if horizon := o.getNewestGroup(wire.SystemShard).Epoch.GetWriteIDHorizon(); horizon > o.Genesis.CreatedAt {
		timeout += wire.MaxWriteIDLead
	}
	return o.retryStepWithTimeout(fmt.Sprint("open shard ", request.Shard), timeout, func(via wire.NodeID) error {
		if !errors.Is(err, adminapi.ErrFencePending) {
			fencingNode = via
		}
		request.Time = wire.NewTimestamp(o.GetWallTime())
		_, err = callAdmin(o.Cluster, fencingNode, (*admin.Service).FinishRestore, request)
		return err
	})
}
