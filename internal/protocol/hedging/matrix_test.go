package hedging

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 1, "number of runs of each case of the matrix")

// matrixCase defaults to 4,096 nodes and clients, 8,000 reads a second, and a median of 6 ms.
type matrixCase struct {
	name string
	model
	limits
}

// limits bounds a measurement. A zero field sets no limit, except that it allows no miss.
type limits struct {
	median, p999                                      time.Duration
	attempts, handshakes, dials, loadRatio, missShare float64
}

var matrix = []matrixCase{
	{"calm", model{nodeCount: 256, medianLatency: 23 * millisecond}, limits{attempts: 1.06, handshakes: 0.05, loadRatio: 2.5}},
	{"calm-distant", model{roundTrip: 300 * millisecond}, limits{attempts: 1.1}},
	{"unresponsive-6ms", model{unresponsiveShare: 0.12}, limits{p999: 220 * millisecond, attempts: 1.1}},
	{"unresponsive-23ms", model{unresponsiveShare: 0.12, medianLatency: 23 * millisecond}, limits{p999: 250 * millisecond, attempts: 1.1}},
	{"refusing", model{refusingShare: 0.12, medianLatency: 23 * millisecond}, limits{p999: 75 * millisecond, attempts: 1.1}},
	{"lossy", model{lossyShare: 0.12}, limits{p999: 220 * millisecond, attempts: 1.1}},
	{"cold", model{coldShare: 1, unresponsiveShare: 0.12, medianLatency: 23 * millisecond, roundTrip: 80 * millisecond}, limits{p999: 500 * millisecond, handshakes: 1.02, dials: 1.4}},
	{"cold-2ms", model{coldShare: 1, unresponsiveShare: 0.1, medianLatency: 23 * millisecond, roundTrip: 2 * millisecond}, limits{p999: 250 * millisecond, handshakes: 1.01, dials: 1.35}},
	{"cold-browser", model{coldShare: 1, unresponsiveShare: 0.12, medianLatency: 23 * millisecond, roundTrip: 80 * millisecond, isBrowser: true}, limits{p999: 1100 * millisecond, handshakes: 2.35}},
	{"cold-browser-2ms", model{coldShare: 1, unresponsiveShare: 0.08, medianLatency: 23 * millisecond, roundTrip: 2 * millisecond, isBrowser: true}, limits{p999: 400 * millisecond, handshakes: 1.12}},
	{"cold-near", model{coldShare: 1, unresponsiveShare: 0.06, refusingShare: 0.06}, limits{handshakes: 1.3, dials: 1.3}},
	{"old-list", model{coldShare: 1, unresponsiveShare: 0.56, roundTrip: 80 * millisecond, readRate: 2000}, limits{missShare: 0.0005}},
	{"step-100ms", model{addedLatency: 100 * millisecond}, limits{attempts: 1.4, handshakes: 0.2}},
	{"step-1s", model{addedLatency: time.Second, unresponsiveShare: 0.12}, limits{attempts: 4.2}},
	{"lost-shard", model{clientCount: 256, lostShardShare: 0.125, unresponsiveShare: 0.12}, limits{p999: 500 * millisecond, attempts: 1.5, handshakes: 0.1}},
	{"surge", model{nodeCount: 64, clientCount: 8192, capacity: 500, readRate: 3200, addedReadRate: 19200}, limits{attempts: 1.1}},
	{"overload-onset", model{nodeCount: 64, capacity: 50, coldShare: 0.05, readRate: 320, addedReadRate: 6080}, limits{attempts: 2, missShare: 0.8}},
	{"overload-2x", model{nodeCount: 64, capacity: 50, coldShare: 0.05, settlingDuration: 15 * time.Second, readRate: 320, addedReadRate: 6080}, limits{attempts: 1.2, handshakes: 0.35, missShare: 0.65}},
	{"wide-area", model{unresponsiveShare: 0.12, medianLatency: 270 * millisecond, roundTrip: 80 * millisecond, settlingDuration: 10 * time.Second}, limits{}},
	{"overload-10x", model{nodeCount: 64, capacity: 50, coldShare: 0.05, settlingDuration: 3 * time.Second, readRate: 320, addedReadRate: 31680}, limits{attempts: 0.5, missShare: 0.975}},
	{"recovery", model{nodeCount: 64, capacity: 50, coldShare: 0.05, readRate: 960, addedReadRate: 5440, recoveryDuration: 2 * time.Second}, limits{}},
	{"refusing-45", model{refusingShare: 0.45, coldShare: 0.05}, limits{}},
	{"lost-refusing", model{clientCount: 256, lostShardShare: 0.125, refusingShare: 0.12}, limits{missShare: 0.001}},
	{"busy", model{clientCount: 1, nodeCount: 1024, unresponsiveShare: 0.12}, limits{p999: 100 * millisecond, attempts: 1.1, loadRatio: 2}},
	{"busy-3-nodes", model{clientCount: 1, nodeCount: 3, lossyShare: 0.33}, limits{p999: 100 * millisecond, attempts: 1.15}},
	{"busy-40-nodes", model{clientCount: 1, nodeCount: 40, readRate: 1000, unresponsiveShare: 0.12, medianLatency: 23 * millisecond}, limits{loadRatio: 1.3}},
	{"busy-overload", model{clientCount: 1, nodeCount: 64, capacity: 100, readRate: 3200, addedReadRate: 9600}, limits{attempts: 1.1, missShare: 0.6}},
	{"busy-step", model{clientCount: 1, nodeCount: 64, addedLatency: 700 * millisecond, unresponsiveShare: 0.12}, limits{attempts: 2.5}},
	{"busy-overload-10x", model{clientCount: 1, nodeCount: 32, capacity: 75, settlingDuration: 2 * time.Second, readRate: 1200, addedReadRate: 22800}, limits{attempts: 0.4, missShare: 0.96}},
	{"recovery-10x", model{nodeCount: 32, capacity: 75, coldShare: 0.05, readRate: 1200, addedReadRate: 22800, recoveryDuration: 7 * time.Second}, limits{p999: 200 * millisecond}},
	{"slow-processor", newSlowClientModel(model{clientCount: 3500, coldShare: 0.05, isProcessorBound: true}), limits{attempts: 1.3, missShare: 1}},
	{"slow-processor-recovery", newSlowClientModel(model{clientCount: 3500, coldShare: 0.05, isProcessorBound: true, recoveryDuration: 15 * time.Second}), limits{attempts: 1.05}},
	{"slow-link-recovery", newSlowClientModel(model{clientCount: 3500, coldShare: 0.05, recoveryDuration: 15 * time.Second}), limits{attempts: 1.05}},
	{"busy-slow-processor-recovery", newSlowClientModel(model{clientCount: 1, isProcessorBound: true, recoveryDuration: 5 * time.Second}), limits{attempts: 1.05}},
	{"busy-slow-link-recovery", newSlowClientModel(model{clientCount: 1, recoveryDuration: 5 * time.Second}), limits{attempts: 1.05}},
	{"tunnel-recovery", newTunnelModel(0.25, 15*time.Second), limits{attempts: 1.1}},
	{"outage", newOutageModel(model{clientCount: 1000}), limits{}},
	{"outage-busy", newOutageModel(model{clientCount: 40}), limits{}},
	{"outage-browser", newOutageModel(model{clientCount: 1000, isBrowser: true}), limits{}},
	{"zones", newZoneModel(model{}), limits{median: 60 * millisecond, attempts: 1.03}},
	{"zones-blocked", newZoneModel(model{unresponsiveShare: 0.4}), limits{median: 80 * millisecond, attempts: 1.2}},
	{"zones-blocked-busy", newZoneModel(model{unresponsiveShare: 0.4, clientCount: 6}), limits{attempts: 1.1}},
	{"zones-blocked-cold", newZoneModel(model{unresponsiveShare: 0.4, coldShare: 1}), limits{}},
	{"zones-blocked-browser", newZoneModel(model{unresponsiveShare: 0.4, coldShare: 0.5, isBrowser: true}), limits{}},
	{"network-calm", newNetworkModel(model{utilization: 0.6, poolCount: 16}), limits{p999: 160 * millisecond, attempts: 1.06}},
	{"network-block", newNetworkModel(model{utilization: 0.6, poolCount: 16, unresponsiveShare: 0.1}), limits{attempts: 1.35}},
	{"network-flood", newNetworkModel(model{utilization: 0.5, poolCount: 16, refusingShare: 0.1, floodRate: 300}), limits{attempts: 1.4}},
	{"network-phones", newNetworkModel(model{utilization: 0.6, unresponsiveShare: 0.1, roundTrip: 80 * millisecond}), limits{attempts: 1.4}},
	{"network-recovery", newNetworkModel(model{utilization: 0.5, poolCount: 16, addedReadRate: 7400, recoveryDuration: 5 * time.Second}), limits{}},
}

// newNetworkModel completes m with 64 apps and 37 reads a second for each node.
func newNetworkModel(m model) model {
	m.nodeCount, m.clientCount, m.readRate, m.coldShare = 100, 6400, 3700, 0.05
	m.medianLatency, m.roundTrip = 23*millisecond, cmp.Or(m.roundTrip, 2*millisecond)
	return m
}

// newOutageModel measures the reads of m from the end of an outage of 12 s on, while a tenth of the nodes are blocked.
func newOutageModel(m model) model {
	m.nodeCount, m.readRate, m.unresponsiveShare, m.roundTrip = 100, 2000, 0.1, 150*millisecond
	m.outageDuration, m.settlingDuration = 12*time.Second, 12*time.Second
	return m
}

// newZoneModel spreads the nodes and clients of m over three regions. An unresponsive share of 0.4 is one of them and a tenth of the others.
func newZoneModel(m model) model {
	m.zoneRoundTrips, m.medianLatency, m.roundTrip = threeRegions, 50*millisecond, 5*millisecond
	return m
}

// newSlowClientModel puts the clients of m on one machine, which is 45% busy until it loses 80% of its time.
func newSlowClientModel(m model) model {
	m.nodeCount, m.readRate, m.medianLatency, m.roundTrip = 64, 2000, 23*millisecond, 2*millisecond
	m.poolCount, m.clientUtilization, m.stolenShare = 1, 0.45, 0.8
	return m
}

// newTunnelModel describes a load generator behind the tunnel of a virtual machine. Each app has its own connections.
func newTunnelModel(utilization float64, recoveryDuration time.Duration) model {
	return model{
		nodeCount: 256, clientCount: 1750, readRate: 1000, coldShare: 0.05, medianLatency: 80 * millisecond, roundTrip: 2 * millisecond,
		clientUtilization: utilization, stolenShare: 0.8, resendsPackets: true, recoveryDuration: recoveryDuration,
	}
}

func (c *matrixCase) applyDefaults() {
	c.nodeCount, c.clientCount = cmp.Or(c.nodeCount, 4096), cmp.Or(c.clientCount, 4096)
	c.readRate, c.medianLatency = cmp.Or(c.readRate, 8000), cmp.Or(c.medianLatency, 6*millisecond)
}

func TestPolicyMatrix(t *testing.T) {
	for _, test := range matrix {
		test.applyDefaults()
		for seed := range *seedCount {
			t.Run(fmt.Sprint(test.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				result := test.measureReads(seed)
				t.Logf("%-16s %6d reads, %5d misses, median %3d ms, p99.9 %4d ms, %5.2f attempts, %5.2f handshakes, %5.2f dials, load ratio %.1f", test.name,
					result.readCount, result.missCount, result.median.Milliseconds(), result.p999.Milliseconds(), result.attempts, result.handshakes, result.dials, result.loadRatio)
				if test.isExceededBy(result) {
					t.Errorf("the limits are %+v", test.limits)
				}
			})
		}
	}
}

func (l limits) isExceededBy(result measurement) bool {
	exceedsLimit := func(value, limit float64) bool { return limit > 0 && value > limit }
	return float64(result.missCount) > l.missShare*float64(result.readCount) || exceedsLimit(float64(result.p999), float64(l.p999)) ||
		exceedsLimit(float64(result.median), float64(l.median)) || exceedsLimit(result.attempts, l.attempts) ||
		exceedsLimit(result.handshakes, l.handshakes) || exceedsLimit(result.dials, l.dials) || exceedsLimit(result.loadRatio, l.loadRatio)
}

func TestDeclinedHedgeDelaysLaterHedgesAndCostsNoRetry(t *testing.T) {
	selector, class := NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
	var attempts []string
	for _, startedAt := range []time.Duration{0, time.Second, 2 * backoffDuration} {
		call := NewCall(selector, &class, 0, startedAt)
		for now := startedAt; now < startedAt+800*millisecond; now = call.GetWakeTime(now) {
			node, isDue := call.StartAttempt(now)
			if !isDue {
				continue
			}
			index := len(call.attempts) - 1
			if attempts = append(attempts, fmt.Sprint(call.GetKind(index).GetName(), " ", now-startedAt)); index > 0 {
				call.RecordDecline(index, now)
			}
			if selector.suspicion.IsSuspected(node, now) || class.retries.Balance != retryCapacity {
				t.Errorf("at %v, node %s is suspected or the retry balance is only %v", now, node, class.retries.Balance)
			}
		}
	}
	if expected := []string{"first 0s", "hedge 280ms", "first 0s", "hedge 400ms", "first 0s", "hedge 280ms"}; !slices.Equal(attempts, expected) {
		t.Errorf("the attempts were %q, expected %q", attempts, expected)
	}
}

func TestRefusedReadsMakeFewAttemptsUntilTheClientHasBeenIdle(t *testing.T) {
	if counts, expected := countAttemptsOfFailingReads(time.Second), []int{15, 2, 3, 2, 13}; !slices.Equal(counts, expected) {
		t.Errorf("the reads made %v attempts, expected %v", counts, expected)
	}
}

func TestReadsOfALostShardSpendOnlyItsOwnRetries(t *testing.T) {
	if counts, expected := countAttemptsOfFailingReads(0), []int{12, 4, 5, 4, 12}; !slices.Equal(counts, expected) {
		t.Errorf("the reads made %v attempts, expected %v", counts, expected)
	}
}

func countAttemptsOfFailingReads(retryAfter time.Duration) (attemptCounts []int) {
	selector, class := NewSelector(strings.Split("abcdefghijklmnopqrst", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
	for _, startedAt := range []time.Duration{0, readDeadline, 2 * readDeadline, 3 * readDeadline, time.Minute} {
		call := NewCall(selector, &class, 0, startedAt)
		for now := startedAt; now < startedAt+readDeadline; now = call.GetWakeTime(now) {
			for _, isDue := call.StartAttempt(now); isDue; _, isDue = call.StartAttempt(now) {
				if retryAfter > 0 {
					call.RecordRefusal(len(call.attempts)-1, now, retryAfter)
				} else {
					call.RecordError(len(call.attempts)-1, now, 1)
				}
			}
		}
		call.Finish(startedAt + readDeadline)
		attemptCounts = append(attemptCounts, len(call.attempts))
	}
	return attemptCounts
}
