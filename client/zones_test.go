package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// startZonedNetwork numbers the nodes by zone. Its result blocks the zone that it stores, and none with -1.
func startZonedNetwork(t *testing.T, nodeCounts []int, roundTrips []time.Duration) (network *fakeNetwork, blockedZone *atomic.Int32) {
	var zones []int
	urlsByZone := make([][]string, len(nodeCounts))
	for zone, nodeCount := range nodeCounts {
		for range nodeCount {
			urlsByZone[zone], zones = append(urlsByZone[zone], fmt.Sprintf("http://node%d", len(zones))), append(zones, zone)
		}
	}
	blockedZone = new(atomic.Int32)
	blockedZone.Store(-1)
	network = startFakeNetwork(t, len(zones), func(request receivedRequest) behaviour {
		if zones[request.node] == int(blockedZone.Load()) {
			return dropRequest
		}
		return respondAfter(roundTrips[zones[request.node]], sendValue)
	})
	list, err := NewZonedEndpointList(testClusterID, urlsByZone)
	if err == nil {
		_, err = network.client.adoptList(list)
	}
	if err != nil {
		t.Fatal(err)
	}
	return network, blockedZone
}

func TestClientPrefersTheNearestZoneThatAnswers(t *testing.T) {
	for _, interval := range []time.Duration{2 * millisecond, 500 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			roundTrips := []time.Duration{150 * millisecond, 5 * millisecond, 30 * millisecond}
			network, blockedZone := startZonedNetwork(t, []int{100, 100, 100}, roundTrips)
			readCount := int(15 * time.Second / interval)
			for _, phase := range []struct{ blockedZone, expectedZone int32 }{{-1, 1}, {1, 2}, {-1, 1}} {
				blockedZone.Store(phase.blockedZone)
				answeredCount := len(network.runReads(readCount, interval))
				latencies := network.runReads(10, interval)
				if answeredCount != readCount || len(latencies) != 10 || latencies[9] != roundTrips[phase.expectedZone] {
					t.Errorf("interval %v, %+v: %d of %d reads were answered, and the next took %v", interval, phase, answeredCount, readCount, latencies)
				}
			}
		})
	}
}

func TestBusyClientSpreadsOverASmallNearZoneAndZonesAtEqualDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startZonedNetwork(t, []int{2, 20, 20, 20}, []time.Duration{millisecond, 30 * millisecond, 35 * millisecond, 45 * millisecond})
		network.runReads(5000, millisecond)
		earlierCount := len(network.getRequests())
		network.runReads(5000, millisecond)
		requestCounts := make([]int, 62)
		for _, request := range network.getRequests()[earlierCount:] {
			requestCounts[request.node]++
		}
		if near, far := requestCounts[:42], requestCounts[42:]; slices.Max(near) > 2*slices.Min(near) || slices.Max(far) > 0 {
			t.Errorf("the nodes got %v requests, expected even counts at the first 42 and none at the others", requestCounts)
		}
	})
}

func TestOnlyAClientThatKeepsReadingProbesZones(t *testing.T) {
	for readCount, expectedProbeCount := range map[int]int{1: 0, 100: 6} {
		synctest.Test(t, func(t *testing.T) {
			network, _ := startZonedNetwork(t, []int{5, 5, 5}, []time.Duration{millisecond, millisecond, millisecond})
			network.runReads(readCount, time.Second)
			probes := slices.DeleteFunc(network.getRequests(), func(request receivedRequest) bool { return request.method != http.MethodHead })
			if len(probes) != expectedProbeCount {
				t.Errorf("%d reads caused %d probes, expected %d", readCount, len(probes), expectedProbeCount)
			}
		})
	}
}

func TestEndpointListKeepsItsZones(t *testing.T) {
	list, err := ParseEndpointList([]byte(`{"format":1,"cluster_id":"` + testClusterID + `","urls":["http://n{1..5}"],"zones":[["http://n{1..2}/"],["http://n{4..9}"],[]]}`))
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := json.Marshal(list)
	decoded, err := ParseEndpointList(encoded)
	if expected := "[[http://n3] [http://n1 http://n2] [http://n4 http://n5]]"; err != nil || fmt.Sprint(decoded.urlsByZone) != expected {
		t.Errorf("%s decodes to %+v and %v, expected the zones %s", encoded, decoded, err, expected)
	}
	for _, zones := range []string{`[["n1"]]`, `[["http://n{1..60000}"],["http://m{1..60000}"]]`} {
		if _, err := ParseEndpointList([]byte(`{"format":1,"cluster_id":"` + testClusterID + `","urls":["http://n1"],"zones":` + zones + `}`)); err == nil {
			t.Errorf("the zones %s were accepted", zones)
		}
	}
}
