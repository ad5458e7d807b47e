//go:build !nextformat

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// smallUpgrade is the short form of scenarios/upgrade-kills.yaml. Its gates do not depend on the speed of the machine.
const smallUpgrade = `
nodes: 10
duration: 5s
cluster: {epoch: 5s}
schedule: {rotation: 60s, baseline: 1s, recovery: 1s}
keys: {count: 100}
workload: {reads_per_node: 5, writes_per_node: 2}
attacks: [{share: 0.1}]
upgrade: {timeout: 10m, kill_share: 0.01}
`

// runUpgrade returns the status of each step's gate. A slow generator may make the run invalid, so it ignores the verdict.
func runUpgrade(t *testing.T, content, nextProgram string) map[string]report.Status {
	if testing.Short() {
		t.Skip("starts 10 node processes")
	}
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), os.Args[0], "run", writeScenario(t, content), "--next-program", nextProgram, "--output-dir", directory)
	command.Env = append(os.Environ(), mainVariable+"=1")
	output, runErr := command.CombinedOutput()
	t.Logf("%v:\n%s", runErr, output)
	result, err := report.Read(directory)
	if err != nil {
		t.Fatal(err)
	}
	statuses := map[string]report.Status{"verdict": result.Status}
	for _, gate := range result.Gates {
		statuses[gate.ID] = gate.Status
	}
	return statuses
}

func TestUpgradeUnderAttackPassesEveryStep(t *testing.T) {
	t.Parallel()
	nextProgram := filepath.Join(t.TempDir(), "shiftkv-lab")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "nextformat", "-o", nextProgram, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	statuses := runUpgrade(t, smallUpgrade, nextProgram)
	for _, id := range strings.Fields("S1 S2 upgrade-half upgrade-refusal upgrade-rollback upgrade-all upgrade-finalize upgrade-return upgrade-rest") {
		if statuses[id] != report.StatusPassed || statuses["verdict"] == report.StatusFailed {
			t.Errorf("gate %s is %q, and the verdict is %q", id, statuses[id], statuses["verdict"])
		}
	}
}

func TestUpgradeToTheSameProgramFails(t *testing.T) {
	t.Parallel()
	statuses := runUpgrade(t, strings.Replace(smallUpgrade, ", kill_share: 0.01", "", 1), os.Args[0])
	if statuses["upgrade-half"] != report.StatusFailed || statuses["upgrade-rest"] != report.StatusFailed || statuses["S2"] != report.StatusPassed || statuses["verdict"] == report.StatusPassed {
		t.Errorf("got %v, expected that the first step and all later ones fail", statuses)
	}
}
