package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/labnode"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// runSlowdown slows the given local nodes until end, independently of each other and of any other fault.
func (r *runner) runSlowdown(ctx context.Context, fault slowdown.Slowdown, nodes []wire.NodeID, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	defer r.recordFault(report.Fault{Kind: report.FaultSlowMachine, Nodes: nodes})()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, id := range nodes {
		if fault.SyncDelay > 0 {
			tasks.Go(func() {
				r.reportProblem(r.setSyncDelay(id, fault.SyncDelay))
				<-ctx.Done()
				r.reportProblem(r.setSyncDelay(id, 0))
			})
		}
		if fault.PausedShare > 0 {
			tasks.Go(func() { r.reportProblem(r.repeatPauses(ctx, id, fault)) })
		}
	}
}

func (r *runner) setSyncDelay(id wire.NodeID, delay time.Duration) error {
	return errors.Join(labnode.WriteSyncDelay(r.cluster.GetConfigPath(id), delay), r.processes[id].SendSignal(labnode.SignalReloadSyncDelay))
}

// repeatPauses leaves the node running when ctx ends.
func (r *runner) repeatPauses(ctx context.Context, id wire.NodeID, fault slowdown.Slowdown) (err error) {
	random, process := rand.New(rand.NewPCG(r.Scenario.Seed, uint64(id))), r.processes[id]
	for err == nil {
		runTime, pauseTime := fault.DrawPause(random)
		if !timing.SleepUntil(ctx, time.Now().Add(runTime)) {
			break
		}
		err = process.Pause()
		timing.SleepUntil(ctx, time.Now().Add(pauseTime))
		err = errors.Join(err, process.Resume())
	}
	return err
}
