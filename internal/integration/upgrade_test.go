//go:build !nextformat

package integration

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

const (
	oldFormat = wire.ReleaseFormat
	newFormat = wire.ReleaseFormat + 1
	// oldProgram selects the test binary.
	oldProgram = ""
)

var needsNewFormat = fmt.Sprintf("needs format %d", newFormat)

func buildProgram(t *testing.T, tags string) string {
	path := filepath.Join(t.TempDir(), "shiftkv")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-tags", tags, "-o", path, "../../cmd/shiftkv").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

func startProgram(t *testing.T, program string, arguments ...string) *process {
	return startConfiguredProcess(t, func(command *exec.Cmd) {
		if program != oldProgram {
			command.Path = program
		}
	}, arguments...)
}

// switchProgram ends the process of slot with signal, and starts program with the same files.
func (c *testCluster) switchProgram(slot int, program string, signal syscall.Signal) {
	if node := c.nodes[slot]; node != nil && !node.hasExited() {
		requireNoError(c.t, node.command.Process.Signal(signal))
		waitUntil(c.t, "the node exits", node.hasExited)
	}
	c.nodes[slot] = startProgram(c.t, program, "serve", "--config", c.getNodePath(slot, "config.yaml"))
}

// switchPrograms restarts one node at a time, and kills every other one.
func (c *testCluster) switchPrograms(program string, slots ...int) {
	for _, slot := range slots {
		c.switchProgram(slot, program, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[slot%2])
		c.waitUntilReady(slot)
	}
}

// requireUpgradeStatus compares the formats of the nodes' programs, with zero for an unreachable node.
func (c *testCluster) requireUpgradeStatus(state adminapi.UpgradeState, activeFormat wire.Format, programs ...wire.Format) (status adminapi.UpgradeStatus) {
	c.t.Helper()
	requireNoError(c.t, json.Unmarshal([]byte(c.runCommand("upgrade status --json")), &status))
	hasPrograms := slices.EqualFunc(status.Nodes, programs, func(node adminapi.UpgradeNode, format wire.Format) bool { return node.ProgramFormat == format })
	hasOtherShard := slices.ContainsFunc(status.Shards, func(shard adminapi.UpgradeShard) bool { return shard.Format != activeFormat })
	if status.State != state || status.ActiveFormat != activeFormat || !hasPrograms || hasOtherShard {
		c.t.Fatalf("got %+v, expected the state %q, format %d in every shard, and the programs %v", status, state, activeFormat, programs)
	}
	return status
}

func (c *testCluster) getEndpointList(nodeCount int) string {
	var urls []string
	for slot := range nodeCount {
		urls = append(urls, c.getURL(slot))
	}
	return strings.Join(urls, ",")
}

// importPages writes pages with the programs and the format of the present, and returns the lines that an export must have.
func (c *testCluster) importPages(prefix string) (lines []string) {
	for index := range 500 {
		lines = append(lines, fmt.Sprintf(`{"key":"%s/%04d","value":"%0*d"}`, prefix, index, 50+index%2*150, index))
	}
	c.runCommand("import", c.writeFile(prefix+".jsonl", strings.Join(lines, "\n")), "--endpoints", c.getEndpointList(maxTestNodeCount))
	return lines
}

func (c *testCluster) requireExported(slot int, expectedLines []string) {
	c.t.Helper()
	requireContains(c.t, c.runCommand("export --endpoints", c.getURL(slot)), expectedLines...)
}

// recordHistory runs conditional writes, deletes and reads through all nodes. check requires a definite answer to each,
// and a linearizable history.
func (c *testCluster) recordHistory() (check func()) {
	var clock atomic.Int64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	histories := make([][]history.Operation, 3)
	for index := range histories {
		run := startGoDriver(c.t, c.getEndpointList(maxTestNodeCount), c.token)
		workers.Go(func() {
			for seed := uint64(index); !isStopped.Load() && c.t.Context().Err() == nil; seed += uint64(len(histories)) {
				histories[index] = append(histories[index], run.recordWorkload(seed, &clock)...)
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	c.t.Cleanup(workers.Wait)
	return func() {
		isStopped.Store(true)
		workers.Wait()
		operations := slices.Concat(histories...)
		for _, operation := range operations {
			if operation.Outcome == history.OutcomeError || operation.Outcome == history.OutcomeUnknown {
				c.t.Errorf("an operation has no definite answer: %+v", operation)
			}
		}
		result := history.Check(operations, history.Options{})
		requireNoError(c.t, result.GetError())
		c.t.Logf("checked %d operations", len(operations))
	}
}

// requireNeedsNewFormat expects every kind of request to name the format.
func (c *testCluster) requireNeedsNewFormat(slot int) {
	c.t.Helper()
	waitUntil(c.t, "the old node names the format", func() bool {
		_, body := sendRequest(http.MethodGet, c.getURL(slot)+"/readyz", "", "")
		return strings.Contains(body, needsNewFormat)
	})
	for _, request := range [][2]string{
		{http.MethodGet, c.getURL(slot) + "/v1/kv/load/0"}, {http.MethodGet, c.getURL(slot) + "/v1/kv/absent"},
		{http.MethodPut, c.getURL(slot) + "/v1/kv/absent"}, {http.MethodGet, c.getAdminURL(slot) + adminapi.StatusPath},
	} {
		if status, body := sendRequest(request[0], request[1], c.token, ""); status != http.StatusServiceUnavailable || !strings.Contains(body, needsNewFormat) {
			c.t.Errorf("%v returned %d and %s, expected 503 and %q", request, status, body, needsNewFormat)
		}
	}
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	const blockedSlot = maxTestNodeCount - 1
	newProgram, c := buildProgram(t, "nextformat"), createCluster(t, maxTestNodeCount, "--epoch", "3s")
	for slot := range maxTestNodeCount {
		c.startNode(slot)
	}
	for slot := range maxTestNodeCount {
		c.waitUntilReady(slot)
	}
	stopLoad, checkHistory := c.startLoad(c.token), c.recordHistory()
	lines := c.importPages("old")

	c.switchPrograms(newProgram, 0, 1, 2)
	c.requireUpgradeStatus(adminapi.UpgradeMixed, oldFormat, newFormat, newFormat, newFormat, oldFormat, oldFormat, oldFormat)
	c.startCommand(c.token, "upgrade finalize").requireExit(t, 2, fmt.Sprintf("nodes [3 4 5] do not run format %d", newFormat))
	lines = append(lines, c.importPages("mixed")...)
	c.runCommand("rotate")

	c.switchPrograms(oldProgram, 0, 1, 2)
	c.requireUpgradeStatus(adminapi.UpgradeComplete, oldFormat, oldFormat, oldFormat, oldFormat, oldFormat, oldFormat, oldFormat)
	c.requireExported(0, lines)

	blocked := c.nodes[blockedSlot]
	requireNoError(t, blocked.command.Process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = blocked.command.Process.Signal(syscall.SIGCONT) }) // It fails only for a process that has exited.
	c.nodes[blockedSlot] = nil
	c.switchPrograms(newProgram, 0, 1, 2, 3, 4)
	interrupted := c.startCommand(c.token, "upgrade finalize --wait")
	time.Sleep(rand.N(4 * time.Second))
	_ = interrupted.command.Process.Kill() // It may have exited.
	c.runCommand("upgrade finalize --wait")
	c.requireUpgradeStatus(adminapi.UpgradeComplete, newFormat, newFormat, newFormat, newFormat, newFormat, newFormat, 0)
	lines = append(lines, c.importPages("new")...)

	requireNoError(t, blocked.command.Process.Signal(syscall.SIGCONT))
	c.nodes[blockedSlot] = blocked
	c.requireNeedsNewFormat(blockedSlot)
	c.startCommand(c.token, "status --check").requireExit(t, 1, fmt.Sprintf("nodes [5] do not serve, because they need a program that runs format %d", newFormat))
	c.switchProgram(blockedSlot, oldProgram, syscall.SIGKILL)
	requireContains(t, blocked.stderr.String(), needsNewFormat)
	c.requireNeedsNewFormat(blockedSlot)
	requireContains(t, c.runCommand("upgrade status"), "not serving: "+needsNewFormat)
	c.switchPrograms(newProgram, blockedSlot)

	c.switchProgram(0, oldProgram, syscall.SIGTERM)
	c.nodes[0].requireExit(t, storage.ExitCodePermanent, needsNewFormat)
	c.switchPrograms(newProgram, 0)
	c.runCommand("upgrade finalize")
	c.requireUpgradeStatus(adminapi.UpgradeComplete, newFormat, newFormat, newFormat, newFormat, newFormat, newFormat, newFormat)
	stopLoad()
	checkHistory()
	c.requireExported(blockedSlot, lines)

	// A backup is the way back from a finalization.
	backupPath, oldCluster := c.getPath("backup"), startCluster(t, 1)
	c.runCommand("backup create", backupPath, "--endpoints", c.getEndpointList(maxTestNodeCount))
	oldCluster.runCommand("backup restore", backupPath, "--endpoints", oldCluster.getURL(0))
	oldCluster.requireExported(0, lines)
}

func TestNewProgramCreatesAClusterInItsOwnFormat(t *testing.T) {
	t.Parallel()
	newProgram, c := buildProgram(t, "nextformat"), &testCluster{t: t, directory: t.TempDir(), basePort: findFreePorts(t, 3)}
	initialization := startProgram(t, newProgram, "cluster", "init", "--roster", c.writeFile("roster.yaml", c.initializeNode(0)), "--output", c.getPath("cluster.yaml"))
	c.token = strings.TrimSpace(initialization.requireExit(t, 0, ""))
	c.copyClusterFile(0)
	c.switchProgram(0, oldProgram, syscall.SIGTERM)
	c.nodes[0].requireExit(t, storage.ExitCodePermanent, needsNewFormat)
	c.switchPrograms(newProgram, 0)
	c.requireUpgradeStatus(adminapi.UpgradeComplete, newFormat, newFormat)
	requirePut(t, c.getURL(0), c.token, "key", "value")
	c.switchProgram(0, newProgram, syscall.SIGKILL)
	c.waitUntilReady(0)
	requireValue(t, c.getURL(0), "key", "value")
}
