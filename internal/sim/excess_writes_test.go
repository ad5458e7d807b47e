package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
)

// The hosts are those of TestBlockOnSlowMachinesCausesNoRetryStorm/busy-network.
func TestExcessWritesOnBusyLinksCauseNoReadMiss(t *testing.T) {
	t.Parallel()
	const excessWriteFactor = 10
	pauses := slowdown.Slowdown{PausedShare: 0.14, MaxPause: 40 * time.Millisecond}
	r := startHostRun(t, hostProfile{
		nodeCount: 64, nodesPerHost: 4, storedKeyCount: 30_000, packetRate: 1900, maxQueueDelay: 500 * time.Millisecond, pauses: pauses, slowPauses: pauses, readFactor: 1,
	}, *profileSeedFlag)
	r.slowDownHosts()
	normal := r.runPhase("normal writes", hostPhaseDuration)
	r.require(normal.reads.countMisses() == 0, "the normal write rate had %v, expected no miss", normal.reads)
	r.writes = r.startHedgedWrites(r.ListNodes(), excessWriteFactor*writesPerNode, r.drawKey)
	r.startAttack(hostPhaseDuration)
	var violation error
	if excess := r.runPhase("excess writes and a block", 3*hostPhaseDuration); excess.reads.countMisses() > 0 {
		violation = fmt.Errorf("with excessWriteFactor %d, the reads had %v, expected no miss", excessWriteFactor, excess.reads)
	}
	knownbug.ExpectFailure(t, "bug-excess-writes-fill-links", violation)
}
