package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

const followerScenario = `
nodes: 5
duration: 6s
cluster: {epoch: 2s}
schedule: {rotation: 30s, baseline: 1s, recovery: 1s}
keys: {count: 20}
workload: {reads_per_node: 2, writes_per_node: 2, delete_share: 0.3}
followers: {per_node: 10, hot_share: 0.5, ramp_up: 1s, reconnections: [{start: 1s, share: 1}]}
attacks: [{mode: flood, share: 0.2, lossless_share: 1, flood_requests: watches, flood_connections: 4, flood_reads_per_node: 4}]
`

func TestFollowersPassAndCheckFailsWithAPlantedRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 5 node processes")
	}
	output := t.TempDir()
	readReport := func(expectedStatus report.Status) report.Report {
		result, err := report.Read(output)
		if err != nil || !slices.ContainsFunc(result.Gates, func(gate report.Gate) bool { return gate.ID == "W2" && gate.Status == expectedStatus }) {
			t.Fatalf("expected W2 to be %s in %+v: %v", expectedStatus, result.Gates, err)
		}
		return result
	}
	runProgram(t, 0, "run", writeScenario(t, followerScenario), "--output-dir", output)
	result, counts := readReport(report.StatusPassed), map[string]float64{}
	for _, measurement := range result.Measurements {
		counts[measurement.Name] = measurement.Value
	}
	if result.Followers.FollowerCount != 50 || result.Followers.Attack.Count == 0 || counts["follower attempts"] < 100 || counts["flood requests answered"] == 0 {
		t.Errorf("expected 50 followers that reconnect during a flood, got %+v and %v", result.Followers, counts)
	}
	// This follower is current without any change.
	planted := followcheck.Follower{Keys: []history.KeyIndex{0}, CurrentAt: []history.Time{result.Start}}
	if err := followcheck.WriteFile(recording.Directory(output).GetFollowerPath(1), []followcheck.Follower{planted}); err != nil {
		t.Fatal(err)
	}
	runProgram(t, exitNotPassed, "check", output)
	readReport(report.StatusFailed)
	paths, _ := filepath.Glob(filepath.Join(output, "followers-*"))
	for _, path := range paths {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	runProgram(t, exitNotPassed, "check", output)
	readReport(report.StatusInconclusive)
}
