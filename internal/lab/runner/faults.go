package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/faultplan"
	"github.com/jorvik-press/shiftkv/internal/lab/labnode"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/supervisor"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var processFaultKinds = map[scenario.FaultKind]report.FaultKind{
	scenario.FaultKill:        report.FaultCrash,
	scenario.FaultKillAll:     report.FaultCrash,
	scenario.FaultKillMachine: report.FaultCrash,
	scenario.FaultPause:       report.FaultPause,
	scenario.FaultWipe:        report.FaultWipe,
	scenario.FaultOldDisk:     report.FaultOldDisk,
	scenario.FaultSlowMachine: report.FaultSlowMachine,
}

// runAttackPhase executes this machine's part of events, and returns when the phase has ended.
func (r *runner) runAttackPhase(ctx context.Context, events []faultplan.Event, attackStart time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var networkEvents, processEvents []faultplan.Event
	for _, event := range events {
		if _, isProcessFault := processFaultKinds[event.Kind]; isProcessFault {
			processEvents = append(processEvents, event)
		} else {
			networkEvents = append(networkEvents, event)
		}
	}
	r.signalNodes(r.Scenario.Cluster.ProfiledNodeCount, labnode.SignalToggleProfile)
	// The first directory is read before an attack can block its source. Without one, every disk fault is skipped.
	bound := r.startDiskFaultBound(ctx, processEvents)
	var timelines sync.WaitGroup
	timelines.Go(func() { r.runNetworkEvents(ctx, networkEvents, attackStart) })
	timelines.Go(func() { r.runProcessEvents(ctx, processEvents, bound, attackStart) })
	if r.hasIntruder() {
		timelines.Go(func() { r.runIntruder(ctx, attackStart) })
	}
	if r.Scenario.Probing != nil {
		timelines.Go(func() { r.runProbing(ctx, attackStart) })
	}
	timelines.Wait()
	timing.SleepUntil(ctx, attackStart.Add(r.Scenario.Duration))
	r.signalNodes(r.Scenario.Cluster.ProfiledNodeCount, labnode.SignalToggleProfile)
}

func (r *runner) selectLocalNodes(nodes []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id wire.NodeID) bool { return !r.Topology.IsLocal(id) })
}

// runProcessEvents decides on disk faults in the order of the plan, so that of two simultaneous ones on
// different machines, the second always counts the first.
func (r *runner) runProcessEvents(ctx context.Context, events []faultplan.Event, bound *faultplan.DiskFaultBound, attackStart time.Time) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	joinedAt := time.Since(attackStart)
	backups := r.scheduleBackups(ctx, events, attackStart, &tasks)
	for index, event := range events {
		if !timing.SleepUntil(ctx, attackStart.Add(event.Start)) {
			return
		}
		end, nodes := attackStart.Add(event.End), r.selectLocalNodes(event.Nodes)
		mayHaveHappened := event.IsDiskFault() && r.restartCount > 0 && event.Start < joinedAt
		if len(nodes) == 0 || mayHaveHappened || time.Now().After(end) {
			if event.IsDiskFault() {
				bound.AssumeFault(end)
			}
			continue
		}
		if event.IsDiskFault() {
			hasSource := event.Kind == scenario.FaultWipe || backups[index] != nil
			if !hasSource || !bound.ReserveFault(end) {
				r.record.AddCount(fmt.Sprintf("%s faults skipped", event.Kind), 1)
				tasks.Go(func() { r.reportProblem(backups[index].discard()) })
				continue
			}
		}
		r.record.AddCount(fmt.Sprintf("%s faults, summed over nodes", event.Kind), len(nodes))
		if event.Kind == scenario.FaultSlowMachine {
			tasks.Go(func() { r.runSlowdown(ctx, event.Slowdown, nodes, end) })
		} else {
			tasks.Go(func() { r.runProcessEvent(ctx, event, nodes, end, backups[index]) })
		}
	}
}

func (r *runner) startDiskFaultBound(ctx context.Context, events []faultplan.Event) *faultplan.DiskFaultBound {
	bound := &faultplan.DiskFaultBound{}
	if len(r.localNodes) == 0 || !slices.ContainsFunc(events, faultplan.Event.IsDiskFault) {
		return bound
	}
	observeDirectory := func() error {
		directory, err := r.admin.getDirectory(ctx)
		if err == nil {
			bound.ObserveDirectory(directory)
		}
		return err
	}
	// A failure leaves the bound as it is, which is safe. The first directory gets several attempts, because a busy node may time out.
	firstContext, cancel := context.WithTimeout(ctx, adminRequestTimeout)
	defer cancel()
	_ = timing.RetryUntilSuccess(firstContext, pollInterval, observeDirectory)
	r.repeatInBackground(ctx, pollInterval, func() { _ = observeDirectory() })
	return bound
}

func (r *runner) runProcessEvent(ctx context.Context, event faultplan.Event, nodes []wire.NodeID, end time.Time, source *backup) {
	inject, revert := (*supervisor.Process).Kill, (*supervisor.Process).Start
	if event.Kind == scenario.FaultPause {
		inject, revert = (*supervisor.Process).Pause, (*supervisor.Process).Resume
	}
	applyToNodes := func(action func(*supervisor.Process) error) {
		var actions sync.WaitGroup
		for _, id := range nodes {
			actions.Go(func() { r.reportProblem(action(r.processes[id])) })
		}
		actions.Wait()
	}
	backupPath, backupErr := source.waitForPath()
	if backupErr != nil {
		r.reportProblem(backupErr)
		return
	}
	defer r.recordFault(report.Fault{Kind: processFaultKinds[event.Kind], Nodes: nodes})()
	applyToNodes(inject)
	if event.IsDiskFault() {
		r.reportProblem(r.processes[nodes[0]].ReplaceDisk(backupPath))
	}
	if timing.SleepUntil(ctx, end) {
		applyToNodes(revert)
	}
}

// backup is a copy of a data directory. A nil backup stands for an empty directory.
type backup struct {
	path string
	err  error
	done chan struct{}
}

func (b *backup) waitForPath() (string, error) {
	if b == nil {
		return "", nil
	}
	<-b.done
	return b.path, b.err
}

func (b *backup) discard() error {
	path, err := b.waitForPath()
	return errors.Join(err, os.RemoveAll(path))
}

// scheduleBackups returns a backup for each index of a local FaultOldDisk, unless its time had passed when
// this process rejoined the run.
func (r *runner) scheduleBackups(ctx context.Context, events []faultplan.Event, attackStart time.Time, tasks *sync.WaitGroup) map[int]*backup {
	backups := map[int]*backup{}
	for index, event := range events {
		backupTime := attackStart.Add(event.BackupAt)
		if event.Kind != scenario.FaultOldDisk || !r.Topology.IsLocal(event.Nodes[0]) || (r.restartCount > 0 && time.Now().After(backupTime)) {
			continue
		}
		scheduled := &backup{path: filepath.Join(r.cluster.GetBackupDirectory(), strconv.Itoa(index)), done: make(chan struct{})}
		backups[index] = scheduled
		tasks.Go(func() {
			defer close(scheduled.done)
			timing.SleepUntil(ctx, backupTime)
			if scheduled.err = ctx.Err(); scheduled.err == nil {
				scheduled.err = r.processes[event.Nodes[0]].BackUpDisk(scheduled.path)
			}
		})
	}
	return backups
}
