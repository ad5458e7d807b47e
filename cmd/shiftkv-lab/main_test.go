package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// mainVariable makes the test binary act as the program, also when it starts itself again as a node.
const mainVariable = "SHIFTKV_LAB_TEST_MAIN"

const smallScenario = `
nodes: 10
duration: 6s
cluster: {epoch: 2s}
schedule: {rotation: 30s, baseline: 1s, recovery: 1s}
keys: {count: 100}
workload: {reads_per_node: 5, writes_per_node: 2}
attacks: [{share: 0.1}]
faults: [{kind: wipe, start: 1s, downtime: 1s}]
gates: {promises: [S3]}
`

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	m.Run()
}

func runProgram(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), mainVariable+"=1")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("%v returned %v, expected exit code %d:\n%s", arguments, err, expectedCode, output)
	}
	return string(output)
}

func writeScenario(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func expectEqualReportFromPartitions(t *testing.T, output string, expected report.Report) {
	t.Helper()
	runProgram(t, 0, "split", output, "--partitions", "3")
	var paths []string
	for _, index := range []string{"0", "1", "2"} {
		path := filepath.Join(t.TempDir(), "partition.json")
		if err := os.WriteFile(path, []byte(runProgram(t, 0, "check-partition", filepath.Join(output, "partitions", index))), 0o600); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	runProgram(t, 0, "check", output, "--partition-results", strings.Join(paths, ","))
	if actual, err := report.Read(output); err != nil || !cmp.Equal(expected, actual) {
		t.Errorf("error %v; report (-whole +partitioned):\n%s", err, cmp.Diff(expected, actual))
	}
	runProgram(t, exitNotPassed, "check", output, "--partition-results", strings.Join(paths[1:], ","))
}

func TestRunPassesAndCheckFailsWithoutTheSamples(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 10 node processes")
	}
	output := t.TempDir()
	runProgram(t, 0, "run", writeScenario(t, smallScenario), "--output-dir", output)
	result, err := report.Read(output)
	if err != nil || len(result.Timeline.FaultedNodes[report.FaultBlock]) == 0 || len(result.Timeline.FaultedNodes[report.FaultWipe]) == 0 {
		t.Fatalf("the report has the faults %v, expected a block and a wipe: %v", result.Timeline.FaultedNodes, err)
	}
	if paths, _ := filepath.Glob(filepath.Join(output, "*data*")); len(paths) != 0 {
		t.Errorf("the data directories %v remain", paths)
	}
	runProgram(t, 0, "check", output)
	expectEqualReportFromPartitions(t, output, result)
	// Without the counters nothing shows that a group rotated, so the run is inconclusive.
	if err := os.RemoveAll(filepath.Join(output, "nodes")); err != nil {
		t.Fatal(err)
	}
	runProgram(t, exitNotPassed, "check", output)
}

func TestMistakesAreNamedBeforeAnythingStarts(t *testing.T) {
	path, output := writeScenario(t, smallScenario), t.TempDir()
	for expected, arguments := range map[string][]string{
		"line 11":                    {"run", writeScenario(t, smallScenario+"atacks: []\n")},
		"start-time":                 {"run", path, "--machines", "127.0.0.1", "--machine-index", "0"},
		"ended at":                   {"run", path, "--machines", "127.0.0.1", "--machine-index", "0", "--start-time", "1"},
		"GB free":                    {"run", writeScenario(t, "nodes: 1\nduration: 1s\nkeys: {count: 1000000000, mean_value_size: 1000000}")},
		"--load-cores is 1024":       {"run", path, "--load-cores", "1024"},
		"cluster.cores is 1024":      {"run", writeScenario(t, strings.Replace(smallScenario, "epoch: 2s", "cores: 1024", 1))},
		"has 2 machines, expected 1": {"run", path, "--machines", "127.0.0.1", "--target-machines", "127.0.0.2,127.0.0.3", "--machine-index", "0", "--start-time", "1"},
		"no such file":               {"check", output},
	} {
		if message := runProgram(t, exitError, append(arguments, "--output-dir", output)...); !strings.Contains(message, expected) {
			t.Errorf("%v printed %q, expected %q", arguments, message, expected)
		}
	}
}

func TestVersionFlag(t *testing.T) {
	if output := runProgram(t, 0, "--version"); !strings.HasPrefix(output, "shiftkv-lab version ") {
		t.Errorf("unexpected output %q", output)
	}
}
