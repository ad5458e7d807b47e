package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const (
	permitSeed         = 7
	permitTestDuration = 10 * time.Second
)

type permitCounts struct{ granted, refused, failed int }

// offerWrites asks for one permit at a time, offeredRate times a second, at each of nodes in turn.
func (f *fixture) offerWrites(limit uint32, offeredRate int, nodes []wire.NodeID) (counts permitCounts) {
	for index := range offeredRate * int(permitTestDuration.Seconds()) {
		sim.StartCall(f.Cluster, nodes[index%len(nodes)], func(operations api.Operations, done func(int, error)) {
			operations.TakePermits(api.PermitRequest{Seed: permitSeed, RateLimit: limit, Count: 1}, done)
		}, func(count int, err error) {
			if counts.granted += count; err != nil {
				counts.failed++
			} else {
				counts.refused += 1 - count
			}
		})
		f.RunFor(time.Second / time.Duration(offeredRate))
	}
	f.RunFor(2 * time.Second)
	f.t.Logf("limit %d, %d offered a second at %d nodes: %+v", limit, offeredRate, len(nodes), counts)
	return counts
}

// requireLimit expects all refills of the bucket, and at most its capacity besides.
func (f *fixture) requireLimit(counts permitCounts, limit uint32) {
	f.t.Helper()
	refillCount := int(limit) * int(permitTestDuration.Seconds())
	f.require(counts.granted >= refillCount && counts.granted <= refillCount+2*int(limit), "got %+v with the limit %d", counts, limit)
}

func startPermitFixture(t *testing.T) *fixture {
	config := newConfig()
	config.NodeCount = 48
	return startFixture(t, config)
}

// findKeepers returns the first count keepers of a token with one bucket, and leaves them isolated.
func (f *fixture) findKeepers(count int) (keepers []wire.NodeID) {
	for range count {
		grants := recordMessages(f, func(grant message, _ *wire.PermitGrant) bool { return !slices.Contains(keepers, grant.from) })
		for _, via := range excludeNodes(f.ListNodes(), keepers...)[:2] {
			_, err := runCall(f, via, func(operations api.Operations, done func(int, error)) {
				operations.TakePermits(api.PermitRequest{Seed: permitSeed, RateLimit: 10, Count: 1}, done)
			})
			f.require(err == nil, "with the keepers %v isolated, got %v", keepers, err)
		}
		keepers = append(keepers, grants.messages[0].from)
		f.removeRules(grants)
		f.Isolate(keepers...)
	}
	return keepers
}

func TestRateLimitHoldsAcrossAllNodes(t *testing.T) {
	for _, limit := range []uint32{1, 10, 500} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			f := startPermitFixture(t)
			requests := recordMessages[*wire.PermitRequest](f, nil)
			f.requireLimit(f.offerWrites(limit, 2000, f.ListNodes()), limit)
			requestCounts := map[wire.NodeID]int{}
			for _, request := range requests.messages {
				requestCounts[request.to]++
			}
			t.Logf("requests by keeper: %v", requestCounts)
			f.require(len(requests.messages) < 12*(int(limit)+200*len(requestCounts)), "20,000 writes caused the requests %v", requestCounts)
		})
	}
}

func TestClientWithinTheRateLimitIsNotRefused(t *testing.T) {
	f := startPermitFixture(t)
	for _, nodeCount := range []int{1, 48} {
		counts := f.offerWrites(500, 500, f.ListNodes()[:nodeCount])
		f.require(counts.refused+counts.failed == 0, "at %d nodes, got %+v", nodeCount, counts)
	}
}

func TestRateLimitOutlastsItsKeepers(t *testing.T) {
	f := startPermitFixture(t)
	keepers := f.findKeepers(3)
	others := excludeNodes(f.ListNodes(), keepers...)
	honest := f.offerWrites(10, 10, others[10:13])
	f.require(honest.granted >= 95 && honest.failed == 0, "with three keepers isolated, got %+v", honest)
	f.requireLimit(f.offerWrites(10, 500, others), 10)
	f.Heal()
	f.offerWrites(10, 10, others)
	f.requireLimit(f.offerWrites(10, 500, f.ListNodes()), 10)
}

// Half of the nodes hedge to later keepers, which still reach the first.
func TestHedgesAddNoPermits(t *testing.T) {
	f := startPermitFixture(t)
	keepers := f.findKeepers(3)
	f.Heal()
	f.offerWrites(10, 10, f.ListNodes())
	others := excludeNodes(f.ListNodes(), keepers...)
	f.Block(others[:10], keepers[:1])
	f.Block(others[10:20], keepers[:2])
	f.requireLimit(f.offerWrites(10, 500, others), 10)
}

func TestFloodedKeepersAddAtMostTheirOwnBuckets(t *testing.T) {
	for _, lossRate := range []float64{0.1, 0.4, 0.7} {
		t.Run(fmt.Sprint(lossRate), func(t *testing.T) {
			f := startPermitFixture(t)
			keepers := f.findKeepers(3)
			f.Heal()
			for _, keeper := range keepers {
				f.GetMachine(keeper).LossRate = lossRate
			}
			counts := f.offerWrites(10, 500, excludeNodes(f.ListNodes(), keepers...))
			f.require(counts.granted > 0 && counts.granted <= 4*120, "got %+v", counts)
		})
	}
}

func TestRateLimitHoldsAcrossDistantSites(t *testing.T) {
	t.Parallel()
	for _, limit := range []uint32{10, 500} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			config := newConfig()
			config.NodeCount = 48
			newSiteProfile(160*time.Millisecond, 220*time.Millisecond, 300*time.Millisecond).applySites(&config)
			f := startFixture(t, config)
			f.RunFor(10 * time.Second)
			honest := f.offerWrites(limit, int(limit), f.ListNodes())
			f.require(honest.refused+honest.failed == 0, "within the limit, got %+v", honest)

			// The last writes ask several distant keepers in turn, and so get permits after the offers have ended.
			startedAt, seconds := f.Now(), 0.0
			recordMessages(f, func(_ message, grant *wire.PermitGrant) bool {
				if grant.Count > 0 {
					seconds = (f.Now() - startedAt).Seconds()
				}
				return false
			})
			counts := f.offerWrites(limit, 4*int(limit), f.ListNodes())
			f.require(counts.granted >= honest.granted && float64(counts.granted) <= float64(limit)*(seconds+2)+1, "got %+v in %.2f s", counts, seconds)
		})
	}
}
