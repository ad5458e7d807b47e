package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestZoneMistakesAreNamed(t *testing.T) {
	for content, expected := range map[string]string{
		"zones: [{name: a, round_trips: [0s, 1s]}]":                                   "zones.0.round_trips is [0s 1s]",
		"zones: [{name: a, round_trips: [0s, 1s]}, {name: a, round_trips: [1s, 0s]}]": `zones.1.name is "a"`,
		"zones: [{name: a, round_trips: [0s, 1s]}, {name: b, round_trips: [2s, 0s]}]": "zones.1.round_trips.0 is 2s, expected 1s",
		"faults: [{kind: isolate_zone, zone: a, downtime: 1s}]":                       `faults.0.zone is "a"`,
		"gates: {max_median_round_trips: 1.3}":                                        "no value without zones",
	} {
		if _, err := Parse([]byte(minimalScenario+content), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", content, err, expected)
		}
	}
}

func TestWeightsDecideTheNearestMajority(t *testing.T) {
	parsed, err := Parse([]byte(minimalScenario+`zones:
  - {name: a, round_trips: [1ms, 30ms, 80ms]}
  - {name: b, round_trips: [30ms, 0s, 150ms]}
  - {name: c, round_trips: [80ms, 150ms, 2ms], weight: 3}`), Overrides{NodeCount: 5})
	if err != nil {
		t.Fatal(err)
	}
	if actual := parsed.AssignZones(); !slices.Equal(actual, []int{0, 1, 2, 2, 2}) {
		t.Errorf("the zones of the nodes are %v", actual)
	}
	for zone, expected := range []time.Duration{80 * time.Millisecond, 150 * time.Millisecond, 2 * time.Millisecond} {
		if actual := parsed.GetMajorityRoundTrip(zone); actual != expected {
			t.Errorf("the majority is %v from zone %d, expected %v", actual, zone, expected)
		}
	}
}
