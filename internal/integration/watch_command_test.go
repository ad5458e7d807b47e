package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
)

// startWatchCommand writes standard output and standard error to the file name.
func (c *bulkCluster) startWatchCommand(name string, arguments ...string) *process {
	output, err := os.Create(c.getPath(name))
	requireNoError(c.T, err)
	defer func() { requireNoError(c.T, output.Close()) }()
	arguments = append([]string{"watch", "--cluster", c.getPath(devcluster.DescriptionFileName), "--timeout", "1m"}, arguments...)
	return startConfiguredProcess(c.T, func(command *exec.Cmd) { command.Stdout, command.Stderr = output, output }, arguments...)
}

// waitForWatchedValue follows the JSON lines in the file name, and requires that the versions of each key increase.
func (c *bulkCluster) waitForWatchedValue(name, expectedStatus, key, expected string) {
	c.Helper()
	waitUntil(c.T, fmt.Sprintf("the watch is %s with %s=%s", expectedStatus, key, expected), func() bool {
		status, values, versions := "", map[string]string{}, map[string]uint64{}
		for line := range strings.Lines(c.readFile(name)) {
			var event struct {
				Event, Key, Value string
				Version           uint64 `json:"version,string"`
				IsAbsent          bool   `json:"is_absent"`
			}
			if !strings.HasSuffix(line, "\n") {
				break
			}
			switch requireNoError(c.T, json.Unmarshal([]byte(line), &event)); {
			case event.Event != "change":
				status = event.Event
			case event.IsAbsent:
				values[event.Key] = "absent"
			case event.Version <= versions[event.Key]:
				c.Fatalf("%s follows version %d", line, versions[event.Key])
			default:
				values[event.Key], versions[event.Key] = event.Value, event.Version
			}
		}
		return status == expectedStatus && values[key] == expected
	})
}

func TestWatchCommandFollowsWritesImportsAndRestoresAcrossReconnections(t *testing.T) {
	t.Parallel()
	cluster, keys := startBulkCluster(t, 3), []string{"--json"}
	for index := range 40 {
		keys = append(keys, fmt.Sprint("k", index))
	}
	signalNodes := func(signal syscall.Signal) {
		for _, node := range cluster.Nodes {
			requireNoError(t, syscall.Kill(node.PID, signal))
		}
	}
	cluster.requireRun(0, "", "put", "k39", "backed up")
	cluster.requireRun(0, "Saved 1 key", "backup", "create", cluster.getPath("backup"))
	watch := cluster.startWatchCommand("events", keys...)
	cluster.waitForWatchedValue("events", "current", "k39", "backed up")
	cluster.requireRun(0, "", "delete", "k39")
	cluster.waitForWatchedValue("events", "current", "k39", "absent")
	cluster.requireRun(0, "", "import", cluster.writeFile("input", formatLines(t, map[string]string{"k0": "imported", "k39": "imported"})))
	cluster.waitForWatchedValue("events", "current", "k0", "imported")
	cluster.waitForWatchedValue("events", "current", "k39", "imported")

	defer signalNodes(syscall.SIGCONT)
	signalNodes(syscall.SIGSTOP)
	cluster.waitForWatchedValue("events", "disconnected", "k39", "imported")
	requireNoError(t, watch.command.Process.Signal(syscall.SIGSTOP))
	defer func() { _ = watch.command.Process.Signal(syscall.SIGCONT) }() // It fails only for a process that has exited.
	signalNodes(syscall.SIGCONT)
	cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--overwrite", "--delete-extra-keys")
	requireNoError(t, watch.command.Process.Signal(syscall.SIGCONT))
	cluster.waitForWatchedValue("events", "current", "k39", "backed up")
	cluster.waitForWatchedValue("events", "current", "k0", "absent")
	watch.stop(t)
}

func TestWatchCommandPrintsLinesAndErrors(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(0, "", "put", "a\tb", "two\nlines \x1b[31m")
	watch := cluster.startWatchCommand("lines", "a\tb")
	expected := regexp.MustCompile(`(?m)^"a\\tb"\t\d+\t"two\\nlines \\x1b\[31m"\n(.*\n)*current\n`)
	waitUntil(t, "the watch prints the value", func() bool { return expected.MatchString(cluster.readFile("lines")) })
	cluster.requireRun(0, "", "delete", "a\tb")
	waitUntil(t, "the watch prints the deletion", func() bool { return strings.Contains(cluster.readFile("lines"), `"a\tb"`+"\tabsent\n") })
	watch.stop(t)
	cluster.requireRun(1, "the key has 0 bytes", "watch", "")
	wrongURL := cluster.Nodes[0].URL + "/wrong"
	cluster.requireRun(1, "not current after 2s: "+wrongURL, "watch", "a", "--timeout", "2s", "--endpoints", wrongURL)
}
