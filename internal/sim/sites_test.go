package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// With these round trips, the nearest majority of even sites is at evenMajorityDistances.
var (
	continentalRoundTrips = []time.Duration{30 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond}
	evenMajorityDistances = []time.Duration{30 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond}
)

// getMajorityRoundTrip returns the round trip from via to the nearest majority of unblocked members of the group of key.
func (r *readRun) getMajorityRoundTrip(via wire.NodeID, key history.KeyIndex) time.Duration {
	members := r.GetNode(via).GetNodeStatus().Directory[wire.GetShard(sim.GetKeyName(key), r.Config.ShardCount)].Members
	var distances []time.Duration
	for _, member := range members {
		if _, isUnblocked := slices.BinarySearch(r.nodes, member); isUnblocked {
			distances = append(distances, r.Network.GetRoundTrip(via, member))
		}
	}
	slices.Sort(distances)
	// With a majority at the reader's site, the read's several round trips within that site dominate: about 7 ms.
	if distances[len(members)/2] == 0 {
		return 8 * time.Millisecond
	}
	// Every message also takes the time of one within a site.
	return distances[len(members)/2] + time.Millisecond
}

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
			run, ratios, latencies := startReadRun(t, profile, 1), [profileSiteCount][]float64{}, [profileSiteCount][]time.Duration{}
			run.onRead = func(via wire.NodeID, key history.KeyIndex, latency time.Duration) {
				site, roundTrip := run.GetMachine(via).Site, run.getMajorityRoundTrip(via, key)
				ratios[site] = append(ratios[site], float64(latency)/float64(roundTrip))
				// Only zones make a group even. TestGroupsWithoutZonesFavorNoSite limits the share of the uneven ones.
				if !profile.hasNoZones || roundTrip <= evenMajorityDistances[site]+time.Millisecond {
					latencies[site] = append(latencies[site], latency)
				}
			}
			result := run.measureReads()
			if t.Log(result); result.errorCount > 0 || result.loadRatio > 4 {
				t.Error("expected no error and a load ratio of at most 4")
			}
			for site, siteRatios := range ratios {
				if slices.Sort(siteRatios); siteRatios[len(siteRatios)/2] > 1.3 {
					t.Errorf("the median read at site %d takes %.2f round trips to the nearest majority, expected at most 1.3", site, siteRatios[len(siteRatios)/2])
				}
				// The ratios would excuse groups whose majorities are distant. Only a block may move a majority.
				slices.Sort(latencies[site])
				if median, limit := latencies[site][len(latencies[site])/2], (evenMajorityDistances[site]+time.Millisecond)*13/10; profile.blockedShare == 0 && median > limit {
					t.Errorf("the median at site %d is %v, expected at most %v", site, median, limit)
				}
			}
		})
	}
}

// A draw that preferred fast replies would give the leader's site the majority of most groups.
func TestGroupsWithoutZonesFavorNoSite(t *testing.T) {
	t.Parallel()
	const groupCount = 120
	profile := newSiteProfile(continentalRoundTrips...)
	profile.nodeCount, profile.hasNoZones = 60, true
	config := sim.Config{Seed: 1, NodeCount: profile.nodeCount, ShardCount: 1, Settings: wire.Settings{EpochDuration: time.Second, RelocationPeriod: 24 * time.Hour}}
	profile.applySites(&config)
	f := startFixture(t, config)
	unevenCount, size := 0, len(f.getDescriptor().Members)
	for range groupCount {
		f.rotate(1)
		var memberCounts [profileSiteCount]int
		for _, member := range f.getDescriptor().Members {
			memberCounts[f.GetMachine(member.Node).Site]++
		}
		if slices.Max(memberCounts[:]) > size/2 {
			unevenCount++
		}
	}
	expectedCount := groupCount * profileSiteCount * placement.GetHypergeometricTail(profile.nodeCount, profile.nodeCount/profileSiteCount, size, placement.GetMajority(size))
	// The factor allows for about six standard deviations.
	f.require(float64(unevenCount) <= 2.5*expectedCount, "%d of %d groups have their majority at one site, expected about %.0f", unevenCount, groupCount, expectedCount)
}

func TestZonesOfOneDataCenterAddNoReadRequests(t *testing.T) {
	t.Parallel()
	const maxRatio = 1.05
	baseline, result := startReadRun(t, newSiteProfile(), 1).measureReads(), startReadRun(t, newSiteProfile(2*time.Millisecond), 1).measureReads()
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
