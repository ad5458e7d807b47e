package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/namespace"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// The schedule is fixed, so each phase has room for a busy machine.
const severalMachinesScenario = `
nodes: 10
duration: 6s
cluster: {epoch: 2s}
schedule: {startup: 12s, preload: 1s, snapshot: 5s, rotation: 8s, baseline: 1s, recovery: 1s, final_read: 6s}
keys: {count: 100, pregenerate: true}
workload: {reads_per_node: 5, writes_per_node: 2}
attacks: [{share: 0.1}]
faults: [{kind: slow_machine, share: 0.3, paused_share: 0.3, max_pause: 50ms, sync_delay: 20ms}]
`

// testMachine is the program in a network namespace of its own.
type testMachine struct {
	command *exec.Cmd
	output  recording.Directory
	log     bytes.Buffer
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startMachines runs content on two machines with nodes and generatorCount with the load. The calling goroutine's thread keeps the bridge's namespace.
func startMachines(t *testing.T, content string, generatorCount int, startDelay time.Duration, arguments ...string) (machines []*testMachine) {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("starts 10 node processes, as root")
	}
	runtime.LockOSThread()
	requireSuccess(t, syscall.Unshare(syscall.CLONE_NEWNET))
	bridgeNamespace, err := os.Open("/proc/thread-self/ns/net")
	requireSuccess(t, err)
	defer func() { _ = bridgeNamespace.Close() }()
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "bridge", Flags: net.FlagUp}}
	requireSuccess(t, netlink.LinkAdd(bridge))
	arguments = append(append([]string{"run"}, arguments...), writeScenario(t, content), "--machines", "192.0.2.1,192.0.2.2", "--load-machines", strings.Join([]string{"192.0.2.3", "192.0.2.4", "192.0.2.5"}[:generatorCount], ","),
		"--start-time", time.Now().Add(startDelay).Format(time.RFC3339Nano))
	for index := range 2 + generatorCount {
		machine, port := &testMachine{output: recording.Directory(t.TempDir())}, fmt.Sprint("port", index)
		enterNewMachine(t, index, port, bridgeNamespace)
		machine.command = exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--machine-index", fmt.Sprint(index), "--output-dir", string(machine.output))...)
		machine.command.Env, machine.command.Stdout, machine.command.Stderr = append(os.Environ(), mainVariable+"=1", "GOMAXPROCS=2"), &machine.log, &machine.log
		requireSuccess(t, machine.command.Start())
		requireSuccess(t, unix.Setns(int(bridgeNamespace.Fd()), syscall.CLONE_NEWNET))
		link, err := netlink.LinkByName(port)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(netlink.LinkSetMaster(link, bridge), netlink.LinkSetUp(link)))
		machines = append(machines, machine)
	}
	return machines
}

// enterNewMachine moves the calling thread to a new namespace, whose link ends at port in bridgeNamespace.
func enterNewMachine(t *testing.T, index int, port string, bridgeNamespace *os.File) {
	requireSuccess(t, syscall.Unshare(syscall.CLONE_NEWNET))
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "machine"}, PeerName: port, PeerNamespace: netlink.NsFd(bridgeNamespace.Fd())}
	requireSuccess(t, netlink.LinkAdd(link))
	address := &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(192, 0, 2, byte(index+1)), Mask: net.CIDRMask(24, 32)}}
	requireSuccess(t, errors.Join(netlink.AddrAdd(link, address), netlink.LinkSetUp(link), namespace.EnableLoopback()))
}

// waitForReport requires that every machine prints expectedText and exits with expectedCode.
func waitForReport(t *testing.T, machines []*testMachine, expectedCode int, expectedText string) report.Report {
	t.Helper()
	for index, machine := range machines {
		if err := machine.command.Wait(); machine.command.ProcessState.ExitCode() != expectedCode || !strings.Contains(machine.log.String(), expectedText) {
			t.Errorf("machine %d returned %v, expected exit code %d and %q:\n%s", index, err, expectedCode, expectedText, &machine.log)
		}
		if paths, _ := filepath.Glob(filepath.Join(string(machine.output), "*data*")); len(paths) != 0 {
			t.Errorf("the data directories %v remain", paths)
		}
	}
	result, err := report.Read(string(machines[0].output))
	requireSuccess(t, err)
	return result
}

func TestOneCommandOnEachMachineGivesTheVerdict(t *testing.T) {
	t.Parallel()
	machines := startMachines(t, severalMachinesScenario, 3, 6*time.Second, "--allow-invalid")
	result := waitForReport(t, machines, 0, "PASSED")
	operations, err := history.ReadFiles(slices.Concat(machines[2].output.ListHistoryPaths(), machines[3].output.ListHistoryPaths(), machines[4].output.ListHistoryPaths())...)
	requireSuccess(t, err)
	if result.Traffic.AllReads.Count == 0 || result.History.OperationCount != len(operations) || len(result.Timeline.FaultedNodes[report.FaultSlowMachine]) == 0 {
		t.Errorf("the report has %+v and the faults %v, expected %d operations and slow machines", result.History, result.Timeline.FaultedNodes, len(operations))
	}
	text, err := os.ReadFile(filepath.Join(string(machines[0].output), "report.txt"))
	for _, title := range []string{"## Phases", "## Readers' dials", "## Counters of the unattacked nodes"} {
		if !strings.Contains(string(text), title) {
			t.Errorf("report.txt has no table %q: %v\n%s", title, err, text)
		}
	}
	if log := machines[0].log.String(); !strings.Contains(log, "machine 2: host steal") {
		t.Errorf("machine 0 did not list the speed of the others:\n%s", log)
	}
}

func TestRunWithALateGeneratorIsStoppedAndStillChecked(t *testing.T) {
	t.Parallel()
	// The start leaves no time for a measurement, which would stop the run earlier on a busy machine.
	machines := startMachines(t, strings.Replace(severalMachinesScenario, "duration: 6s", "duration: 10m", 1), 1, time.Second)
	generator := machines[2]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireSuccess(t, timing.RetryUntilSuccess(ctx, 100*time.Millisecond, func() error {
		record, err := generator.output.ReadRecord()
		if err == nil && record.Input.Attack.IsEmpty() && !record.HasEnded() {
			err = errors.New("the baseline has not started")
		}
		return err
	}))
	requireSuccess(t, generator.command.Process.Signal(syscall.SIGSTOP))
	// A pause of 2 s would make reads miss, and a run with 1% of misses fails instead.
	time.Sleep(1200 * time.Millisecond)
	requireSuccess(t, generator.command.Process.Signal(syscall.SIGCONT))
	result := waitForReport(t, machines, exitNotPassed, "the generator of machine 2 has sent")
	if result.Status != report.StatusInvalid || result.Timeline.SecondCount > 60 || result.History.LinearizableKeyCount == 0 {
		t.Errorf("the report is %s after %d s with %+v, expected an invalid run of under 60 s with a checked history", result.Status, result.Timeline.SecondCount, result.History)
	}
}

func TestScheduleWaitsForAMachineThatIsPreparedLate(t *testing.T) {
	t.Parallel()
	machines := startMachines(t, severalMachinesScenario, 1, time.Second, "--allow-invalid")
	requireSuccess(t, machines[1].command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(14 * time.Second) // The startup phase would be over.
	requireSuccess(t, machines[1].command.Process.Signal(syscall.SIGCONT))
	waitForReport(t, machines, 0, "PASSED")
}
