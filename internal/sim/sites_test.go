package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// With these round trips, the nearest majority of even sites is at evenMajorityDistances.
var (
	continentalRoundTrips = []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond}
	evenMajorityDistances = []time.Duration{30 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond}
)

func newSiteProfile(roundTrips ...time.Duration) readProfile {
	return readProfile{nodeCount: 96, keyCount: 20_000, storedKeyCount: 2000, zipfExponent: 0.99, hasWrites: true, seconds: loadWindowSeconds, siteRoundTrips: roundTrips}
}

func TestReadAcrossSitesTakesOneRoundTrip(t *testing.T) {
	for name, adjust := range map[string]func(*readProfile){
		"zones":                       func(*readProfile) {},
		"no zones":                    func(p *readProfile) { p.hasNoZones = true },
		"uneven zones":                func(p *readProfile) { p.siteIndexes = []int{0, 0, 0, 1, 1, 1, 2, 2} },
		"a tenth blocked at one site": func(p *readProfile) { p.blockedShare, p.blocksOneSite = 0.1, true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			profile := newSiteProfile(continentalRoundTrips...)
			adjust(&profile)
			result := startReadRun(t, profile, 1).measureReads()
			if t.Log(result); result.errorCount > 0 || result.loadRatio > 4 {
				t.Error("expected no error and a load ratio of at most 4")
			}
			for site, median := range result.siteMedians {
				// Every message also takes the time of one within a site.
				if limit := (evenMajorityDistances[site] + time.Millisecond) * 13 / 10; median > limit {
					t.Errorf("the median at site %d is %v, expected at most %v", site, median, limit)
				}
			}
		})
	}
}

func TestZonesOfOneDataCenterAddNoReadRequests(t *testing.T) {
	t.Parallel()
	const maxRatio = 1.05
	baseline, result := startReadRun(t, newSiteProfile(), 1).measureReads(), startReadRun(t, newSiteProfile(time.Millisecond), 1).measureReads()
	if result.readRequestsPerRead > maxRatio*baseline.readRequestsPerRead {
		t.Errorf("%v, expected at most %v times the read requests of %v", result, maxRatio, baseline)
	}
}

func TestBarriersAcrossSitesAreShared(t *testing.T) {
	t.Parallel()
	const maxRequestCount = 3.2
	if result := startReadRun(t, newSiteProfile(60*time.Millisecond), 1).measureReads(); result.readRequestsPerRead > maxRequestCount {
		t.Errorf("%v, expected at most %v read requests", result, maxRequestCount)
	}
}

func TestReadsStayAtTheirSiteAndUseAllOfItsMembers(t *testing.T) {
	t.Parallel()
	for name, keyCount := range map[string]int{"members and holders": 20_000, "relays of hot keys": 3} {
		profile := newSiteProfile(continentalRoundTrips...)
		profile.shardCount, profile.keyCount, profile.hasWrites = 1, keyCount, false
		run := startReadRun(t, profile, 1)
		localCount, remoteCount, relayedCount, memberCounts := 0, 0, 0, map[wire.NodeID]int{}
		run.Network.Filter = func(sent simenv.Message) simenv.Verdict {
			envelope, _ := wire.DecodeMessage(sent.Payload)
			switch request := envelope.Body.(type) {
			case *wire.ReadRequest:
				if request.Relay == wire.RelayNone {
					memberCounts[sent.To]++
				} else {
					relayedCount++
				}
			case *wire.LocateRequest:
				memberCounts[sent.To]++
			case *wire.GetRequest, *wire.LookupRequest:
			default:
				return simenv.Deliver
			}
			if run.Network.GetRoundTrip(sent.From, sent.To) == 0 {
				localCount++
			} else {
				remoteCount++
			}
			return simenv.Deliver
		}
		run.RunFor(8 * time.Second)
		run.require(remoteCount < localCount/20, "%s: %d requests left their site, and %d did not", name, remoteCount, localCount)
		run.require(keyCount > 3 || relayedCount > 0, "%s: no read used a relay", name)
		idleMembers := slices.DeleteFunc(run.getStatus().Members, func(member wire.NodeID) bool { return memberCounts[member] > 0 })
		run.require(len(idleMembers) == 0, "%s: members %v served no read", name, idleMembers)
	}
}
