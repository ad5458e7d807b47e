package sim_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

var (
	zoneLossNodeCount = flag.Int("zone-loss.nodes", 48, "the node count of TestZonesAreLostInTurnUnderLoad")
	zoneLossSeedCount = flag.Int("zone-loss.seeds", 1, "the number of seeds of TestZonesAreLostInTurnUnderLoad")
)

// zoneLossRun sends the design load through the running nodes of the connected zones, without a client's hedges.
type zoneLossRun struct {
	*fixture
	isExcluded map[wire.NodeID]bool
	// excludedAt is when each node was last crashed or cut off.
	excludedAt map[wire.NodeID]time.Duration
	figures    zoneLossFigures
}

type zoneLossFigures struct {
	readCount, missCount      int
	slowestRead, slowestWrite time.Duration
}

func (r *zoneLossRun) drawCoordinator() wire.NodeID {
	for {
		if node := wire.NodeID(r.Random.IntN(r.Config.NodeCount)); !r.isExcluded[node] {
			return node
		}
	}
}

func (r *zoneLossRun) setExcluded(isExcluded bool, nodes ...wire.NodeID) {
	for _, node := range nodes {
		r.isExcluded[node], r.excludedAt[node] = isExcluded, r.Now()
	}
}

func (r *zoneLossRun) startOperation() {
	via, key, startedAt := r.drawCoordinator(), history.KeyIndex(r.Random.IntN(2000)), r.Now()
	sim.StartCall(r.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: sim.GetKeyName(key)}, done)
	}, func(_ api.ReadResult, err error) {
		if r.excludedAt[via] >= startedAt {
			return
		}
		r.figures.slowestRead = max(r.figures.slowestRead, r.Now()-startedAt)
		if r.figures.readCount++; err != nil {
			if r.figures.missCount++; r.figures.missCount%100 == 1 {
				r.t.Logf("at %v, a read on node %d failed after %v: %v", r.Now(), via, r.Now()-startedAt, err)
			}
		}
	})
	if r.Random.IntN(readsPerWrite) == 0 {
		r.repeatUntilSaved(r.NewPut(key, 1<<10), startedAt)
	}
	r.Schedule(time.Duration(r.Random.ExpFloat64()/designReadsPerNode/float64(r.Config.NodeCount)*float64(time.Second)), r.startOperation)
}

// repeatUntilSaved starts a further attempt each second, as a client does.
func (r *zoneLossRun) repeatUntilSaved(write *sim.Write, startedAt time.Duration) {
	isSaved := false
	var startAttempt func()
	startAttempt = func() {
		if isSaved {
			return
		}
		r.figures.slowestWrite = max(r.figures.slowestWrite, r.Now()-startedAt)
		r.StartAttempt(r.drawCoordinator(), write, func(result api.WriteResult, _ error) {
			if !isSaved && result.Outcome == api.OutcomeSaved {
				isSaved, r.figures.slowestWrite = true, max(r.figures.slowestWrite, r.Now()-startedAt)
			}
		})
		r.Schedule(time.Second, startAttempt)
	}
	startAttempt()
}

// runPhase keeps 2% of the nodes crashed, and requires that no read misses and no write stalls.
func (r *zoneLossRun) runPhase(name string, duration time.Duration) {
	const downtime = 5 * time.Second
	r.figures = zoneLossFigures{}
	for range duration / downtime {
		var crashed []wire.NodeID
		for range max(1, r.Config.NodeCount/50) {
			crashed = append(crashed, r.drawCoordinator())
			r.setExcluded(true, crashed...)
		}
		r.Crash(crashed...)
		r.RunFor(downtime)
		r.Restart(crashed...)
		r.setExcluded(false, crashed...)
	}
	r.t.Logf("%s, until %v: %+v", name, r.Now(), r.figures.describe())
	if r.figures.missCount > 0 || r.figures.slowestWrite > 5*time.Second || r.GetFailure() != nil {
		r.t.Errorf("%s: expected no miss and no write over 5 s; the cluster's failure is %v", name, r.GetFailure())
	}
}

func (f zoneLossFigures) describe() string {
	return fmt.Sprintf("%d misses in %d reads, slowest read %v, slowest write %v",
		f.missCount, f.readCount, f.slowestRead.Round(time.Millisecond), f.slowestWrite.Round(time.Millisecond))
}

func TestZonesAreLostInTurnUnderLoad(t *testing.T) {
	profile := readProfile{
		nodeCount: *zoneLossNodeCount, storedKeyCount: 2000, siteRoundTrips: []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond},
	}
	for seed := range uint64(*zoneLossSeedCount) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			r := &zoneLossRun{fixture: startProfileFixture(t, profile, seed+1), isExcluded: map[wire.NodeID]bool{}, excludedAt: map[wire.NodeID]time.Duration{}}
			r.MaxEventCount *= 10
			r.startOperation()
			r.RunFor(5*time.Second + time.Duration(r.Random.IntN(5000))*time.Millisecond)
			for _, zone := range r.Random.Perm(profileSiteCount) {
				nodes := r.ListZoneNodes(zone)
				r.setExcluded(true, nodes...)
				reconnect := r.CutOffZone(zone)
				r.runPhase(fmt.Sprint("loss of zone ", zone), 20*time.Second)
				reconnect()
				r.runPhase(fmt.Sprint("return of zone ", zone), 10*time.Second)
				r.setExcluded(false, nodes...)
				r.runPhase("all zones", 5*time.Second)
			}
		})
	}
}
