package main

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// smallMirror is the short form of scenarios/mirror.yaml.
const smallMirror = `
nodes: 5
duration: 8s
cluster: {epoch: 2s}
schedule: {rotation: 30s, baseline: 1s, recovery: 1s}
keys: {count: 50}
workload: {reads_per_node: 10, writes_per_node: 20, delete_share: 0.2, conditional_share: 0.2}
faults: [{kind: lose_write_replies, share: 0.1}]
mirror: {kill_interval: 700ms, max_downtime: 100ms, base_interval: 1s}
`

func TestMirrorThatIsKilledMissesNoChange(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 5 node processes")
	}
	output := t.TempDir()
	runProgram(t, 0, "run", writeScenario(t, smallMirror), "--output-dir", output)
	result, err := report.Read(output)
	for _, id := range []string{"C1", "C2", "mirror-state", "mirror-lag"} {
		if err != nil || !slices.ContainsFunc(result.Gates, func(gate report.Gate) bool { return gate.ID == id && gate.Status == report.StatusPassed }) {
			t.Errorf("expected %s to pass in %+v: %v", id, result.Gates, err)
		}
	}
}
