package hedging

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// linkPhase has readCount sequential reads at one round trip. If isOutage is set, the link drops every packet.
type linkPhase struct {
	roundTrip time.Duration
	readCount int
	isOutage  bool
}

// measureBlockedRead runs one client through phases, and returns the latency of a further read whose first node is blocked.
func measureBlockedRead(phases []linkPhase, isBrowser bool, seed uint64) time.Duration {
	run := &modelRun{
		model:  model{medianLatency: 6 * millisecond, unresponsiveShare: 0.05, settlingDuration: time.Hour, isBrowser: isBrowser},
		random: rand.New(rand.NewPCG(seed, 1)), nodes: map[string]*modelNode{},
	}
	for index := range 20 {
		run.names = append(run.names, fmt.Sprint(index))
		run.nodes[run.names[index]] = &modelNode{rank: 1}
	}
	client := run.newClient()
	run.advanceTime(faultStart)
	for _, phase := range phases {
		if run.roundTrip = phase.roundTrip; phase.isOutage {
			run.outageDuration = run.now - faultStart + time.Duration(phase.readCount)*readDeadline
		}
		for range phase.readCount {
			run.startRead(client, false)
			run.advanceTime(run.now + readDeadline + millisecond)
		}
	}
	read := &modelRead{client: client, call: NewCall(client.selector, &client.class, 0, run.now), startedAt: run.now, isMeasured: true}
	firstNode, isDue := read.call.StartAttempt(run.now)
	if !isDue {
		return readDeadline
	}
	run.nodes[firstNode].rank = 0
	run.wakeRead(read)
	run.advanceTime(run.now + readDeadline)
	return run.latencies[0]
}

const blockedReadCount = 100

func countBlockedReadMisses(phases []linkPhase, isBrowser bool) (missCount int) {
	for seed := range uint64(blockedReadCount) {
		if measureBlockedRead(phases, isBrowser, seed) >= readDeadline {
			missCount++
		}
	}
	return missCount
}

// The limits are the measured miss counts of the open bug in TestDistantReaderAtABlockedNodeNeverMisses.
func TestSlowResponsesDoNotDisableHedgesAroundABlockedNode(t *testing.T) {
	for name, test := range map[string]struct {
		phases                              []linkPhase
		maxGoMissCount, maxBrowserMissCount int
	}{
		"420ms":        {[]linkPhase{{420 * millisecond, 6, false}}, 5, 0},
		"500ms":        {[]linkPhase{{500 * millisecond, 6, false}}, 5, 0},
		"after-outage": {[]linkPhase{{420 * millisecond, 6, false}, {420 * millisecond, 1, true}, {420 * millisecond, 8, false}}, 8, 4},
		"after-queue":  {[]linkPhase{{20 * millisecond, 8, false}, {900 * millisecond, 2, false}, {2200 * millisecond, 1, false}, {20 * millisecond, 0, false}}, 0, 0},
	} {
		goMissCount, browserMissCount := countBlockedReadMisses(test.phases, false), countBlockedReadMisses(test.phases, true)
		if goMissCount > test.maxGoMissCount || browserMissCount > test.maxBrowserMissCount {
			t.Errorf("%s: of %d reads each, the Go client missed %d and a browser %d, expected at most %d and %d",
				name, blockedReadCount, goMissCount, browserMissCount, test.maxGoMissCount, test.maxBrowserMissCount)
		}
	}
}

// A read without a connection to a spare node needs three round trips for its retry at 800 ms.
func TestDistantReaderAtABlockedNodeNeverMisses(t *testing.T) {
	var violation error
	if missCount := countBlockedReadMisses([]linkPhase{{420 * millisecond, 6, false}}, false); missCount > 0 {
		violation = fmt.Errorf("%d of %d reads missed", missCount, blockedReadCount)
	}
	knownbug.ExpectFailure(t, "bug-slow-period-misses-blocked-reads", violation)
}
