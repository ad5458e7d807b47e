package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
)

// checkExcessWrites returns an error if reads miss only after the write rate has risen. Its hosts are those of
// TestBlockOnSlowMachinesCausesNoRetryStorm/busy-network.
func checkExcessWrites(t *testing.T, seed uint64) (violation error) {
	const excessWriteFactor = 10
	pauses := slowdown.Slowdown{PausedShare: 0.14, MaxPause: 40 * time.Millisecond}
	r := startHostRun(t, hostProfile{
		nodeCount: 64, nodesPerHost: 4, storedKeyCount: 30_000, packetRate: 1900, maxQueueDelay: 500 * time.Millisecond, pauses: pauses, slowPauses: pauses, readFactor: 1,
	}, seed)
	r.slowDownHosts()
	// A miss at the normal write rate is bug-retry-storm-on-slow-machines, so this seed cannot show the effect of writes.
	if r.runPhase("normal writes", hostPhaseDuration).reads.countMisses() > 0 {
		return nil
	}
	r.writes = r.startHedgedWrites(r.ListNodes(), excessWriteFactor*writesPerNode, r.drawKey)
	r.startAttack(hostPhaseDuration)
	if excess := r.runPhase("excess writes and a block", 3*hostPhaseDuration); excess.reads.countMisses() > 0 {
		return fmt.Errorf("seed %d: with excessWriteFactor %d, the reads had %v, expected no miss", seed, excessWriteFactor, excess.reads)
	}
	return nil
}

func TestExcessWritesOnBusyLinksCauseNoReadMiss(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 5
	var violation error
	for seed := *profileSeedFlag; seed < *profileSeedFlag+maxSeedCount && violation == nil; seed++ {
		violation = checkExcessWrites(t, seed)
	}
	knownbug.ExpectFailure(t, "bug-excess-writes-fill-links", violation)
}
