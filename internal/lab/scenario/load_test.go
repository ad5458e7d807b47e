package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalScenario = "nodes: 20\nduration: 10s\nkeys:\n  count: 100\n"

func TestParseNamesTheLineOfEachMistake(t *testing.T) {
	for content, expected := range map[string]string{
		"":                               "line 1: the scenario is empty",
		"nodes: 20\n":                    "line 1: duration is 0s",
		minimalScenario + "  cuont: 5\n": "line 5",
		minimalScenario + "seed: many\n": "line 5",
		minimalScenario + "attacks: [\n": "yaml",
		minimalScenario + "cluster:\n  epoch: 60\n":                                               "line 6",
		minimalScenario + "workload:\n  delete_share: .nan\n":                                     "line 6: workload.delete_share is NaN",
		minimalScenario + "attacks:\n  - share: 0.1\n  - share: 0.1\n    mode: x\n":               `line 8: attacks.1.mode is "x"`,
		minimalScenario + "attacks:\n  - share: 0.01\n":                                           "line 6: attacks.0.share is 0.01",
		minimalScenario + "probing:\n  share: 1\n":                                                "line 6: probing.share is 1",
		minimalScenario + "faults:\n\n  - kind: pause\n":                                          "line 7: faults.0.downtime is 0s",
		minimalScenario + "faults:\n  - {kind: slow_machine, share: 1}\n":                         "line 6: faults.0.sync_delay is 0s",
		minimalScenario + "faults:\n  - {kind: slow_machine, paused_share: 0.3}\n":                "line 6: faults.0.max_pause is 0s",
		minimalScenario + "faults:\n  - {kind: kill, downtime: 1s, sync_delay: 1s}\n":             "line 6: faults.0.kind is kill",
		minimalScenario + "gates:\n  promises:\n    - A1\n    - A11\n":                            "line 8: gates.promises.1 is A11",
		minimalScenario + "attacks:\n  - {share: 0.1, lossless_share: 1}\n":                       "line 6: attacks.0.mode is block",
		minimalScenario + "attacks:\n  - {share: 0.1, mode: flood, flood_requests: large}\n":      "without keys.large_count",
		minimalScenario + "attacks:\n  - {share: 0.1, mode: flood, flood_requests: handshakes}\n": "without cluster.tls",
	} {
		if _, err := Parse([]byte(content), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", content, err, expected)
		}
	}
}

func TestParseAppliesOverrides(t *testing.T) {
	parsed, err := Parse([]byte(minimalScenario), Overrides{NodeCount: 40, KeyCount: 77, Seed: new(uint64(0)), Duration: time.Minute})
	if err != nil || parsed.NodeCount != 40 || parsed.Keys.Count != 77 || parsed.Seed != 0 || parsed.Duration != time.Minute {
		t.Fatalf("Parse returned %+v, %v", parsed, err)
	}
}

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := Load(path, Overrides{}); err != nil {
			t.Error(err)
		}
	}
}

func TestControlHasTheAttackAndLoadOfInsider(t *testing.T) {
	insider, insiderErr := Load("../../../scenarios/insider.yaml", Overrides{})
	control, controlErr := Load("../../../scenarios/control.yaml", Overrides{})
	if insiderErr != nil || controlErr != nil {
		t.Fatal(insiderErr, controlErr)
	}
	if attacked, crashed := insider.Attacks[0].GetNodeCount(256), insider.Faults[0].GetNodeCount(256); attacked != 25 || crashed != 5 {
		t.Errorf("insider attacks %d nodes and crashes %d, expected 25 and 5", attacked, crashed)
	}
	insider.Name, insider.Faults, insider.Gates, insider.Cluster.IsLayoutFrozen = control.Name, nil, control.Gates, true
	if !reflect.DeepEqual(insider, control) {
		t.Errorf("control is %+v, expected %+v", control, insider)
	}
}

func TestSlowMachinesAreTheOnlyDifferenceFromInsider(t *testing.T) {
	insider, insiderErr := Load("../../../scenarios/insider.yaml", Overrides{})
	slow, slowErr := Load("../../../scenarios/insider-slow-machines.yaml", Overrides{})
	if insiderErr != nil || slowErr != nil {
		t.Fatal(insiderErr, slowErr)
	}
	fault := slow.Faults[len(slow.Faults)-1]
	insider.Name, insider.Faults = slow.Name, append(insider.Faults, fault)
	if !reflect.DeepEqual(insider, slow) || fault.Kind != FaultSlowMachine || fault.GetNodeCount(slow.NodeCount) != slow.NodeCount/3 {
		t.Errorf("the scenario is %+v, expected %+v with a third of the machines slow", slow, insider)
	}
}
