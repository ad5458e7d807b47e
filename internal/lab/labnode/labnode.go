// Package labnode runs a production node, and adds only what the harness needs to observe it and to run a
// control: counter samples, the waits of requests, a CPU profile, a signal that freezes the layout, and a disk that can be slow.
package labnode

import (
	"context"
	"debug/elf"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scheduling"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/logqueue"
	"github.com/jorvik-press/shiftkv/internal/server/node"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

// The signals that the harness sends to a node.
const (
	SignalFreezeLayout = syscall.SIGUSR1
	// SignalToggleProfile starts the CPU profile, or ends it.
	SignalToggleProfile = syscall.SIGUSR2
)

// nodeNiceness lets the load generator, which stands for clients on other machines, keep its schedule among
// hundreds of nodes.
const nodeNiceness = 10

// Options names the files and the cores of a node.
type Options struct {
	ConfigPath, SamplePath, ProfilePath string
	// Cores, unless empty, replaces the cores that the node inherits.
	Cores []int
}

// Run serves until the node fails, or has stopped after a SIGTERM.
func Run(ctx context.Context, options Options) error {
	// A terminal sends SIGINT to the whole process group, but only the harness decides when a node ends.
	signal.Ignore(syscall.SIGINT)
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, SignalFreezeLayout, SignalToggleProfile)
	stopContext, cancel := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer cancel()
	if err := separateFromGenerator(options.Cores); err != nil {
		return err
	}
	if err := unmapProgramPages(); err != nil {
		return err
	}
	nodeConfig, err := config.LoadNode(options.ConfigPath)
	if err != nil {
		return err
	}
	queue := logqueue.New(os.Stderr)
	defer queue.FlushLines()
	logger := slog.New(slog.NewTextHandler(queue, &slog.HandlerOptions{Level: nodeConfig.LogLevel}))
	failures := make(chan error, 4)
	fileSystem, err := openSlowFileSystem(options.ConfigPath, failures)
	if err != nil {
		return err
	}
	server, err := node.StartOnFileSystem(nodeConfig, logger, fileSystem)
	if err != nil {
		return err
	}
	go func() { failures <- server.Wait(stopContext) }()
	go func() {
		failures <- writeSamples(ctx, server, newHeapLogger(logger, nodeConfig.MemoryLimit), options.SamplePath)
	}()
	go func() { failures <- handleSignals(signals, server, options.ProfilePath) }()
	return <-failures
}

func separateFromGenerator(cores []int) error {
	if len(cores) > 0 {
		return scheduling.SetCores(cores)
	}
	return scheduling.LowerPriority(nodeNiceness)
}

// unmapProgramPages drops the read-only pages of this program from the resident set. Initialization has
// touched those of the plotting library and of etcd's client, which a production node does not contain.
// The pages that the node uses are mapped again from the page cache, and count.
func unmapProgramPages() error {
	program, err := elf.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	// A segment without PF_W has no relocations to lose. Its address is fixed only in an ET_EXEC file.
	for _, segment := range program.Progs {
		if program.Type == elf.ET_EXEC && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0 {
			start := segment.Vaddr &^ uint64(os.Getpagesize()-1)
			length := (segment.Vaddr + segment.Filesz - start) &^ uint64(os.Getpagesize()-1)
			if _, _, errno := syscall.Syscall(syscall.SYS_MADVISE, uintptr(start), uintptr(length), syscall.MADV_DONTNEED); errno != 0 {
				err = errno
			}
		}
	}
	return errors.Join(err, program.Close())
}

func handleSignals(signals <-chan os.Signal, server *node.Node, profilePath string) error {
	var profile *os.File
	var err error
	for err == nil {
		switch {
		case <-signals == SignalFreezeLayout:
			server.SetLayoutFrozen(true)
		case profile == nil:
			if profile, err = os.Create(profilePath); err == nil {
				err = pprof.StartCPUProfile(profile)
			}
		default:
			pprof.StopCPUProfile()
			profile, err = nil, profile.Close()
		}
	}
	return err
}

// writeSamples appends a sample at each whole second of the wall clock, so all nodes sample together.
func writeSamples(ctx context.Context, server *node.Node, heap *heapLogger, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	incarnation, readTimes := uint64(time.Now().UnixMicro()), series.Counts{}
	counter := observeRequests(server)
	for err == nil && timing.SleepUntil(ctx, time.Now().Truncate(time.Second).Add(time.Second)) {
		heap.checkHeap()
		var sample recording.Sample
		if sample, err = takeSample(ctx, server); err == nil {
			readTimes.AddCounts(counter.TakeCounts())
			sample.Incarnation, sample.ReadTimes = incarnation, readTimes
			err = recording.AppendSample(file, sample)
		}
	}
	return errors.Join(err, file.Close())
}

// writeRoles names the observer and the wait of each api.WriteRole.
var writeRoles = [...]struct {
	observer series.Observer
	waitName string
}{
	api.WriteCoordinator: {series.ObserverWriteCoordinator, "holders_and_lookup"},
	api.WriteRelay:       {series.ObserverWriteRelay, "merge"},
	api.WriteLeader:      {series.ObserverWriteLeader, "batch"},
}

// observeRequests returns the counter that divides the time of the reads which server coordinates, and of the writes that pass it.
func observeRequests(server *node.Node) *series.Counter {
	counter := &series.Counter{}
	server.ObserveRequests(func(latency time.Duration, waits wire.Waits) {
		group := counter.AddLatency(series.ObserverCoordinator, latency)
		for cause, millis := range waits {
			if millis > 0 {
				counter.AddDuration(group, wire.WaitCause(cause).String(), time.Duration(millis)*time.Millisecond)
			}
		}
	}, func(role api.WriteRole, latency, wait time.Duration) {
		counter.AddDuration(counter.AddLatency(writeRoles[role].observer, latency), writeRoles[role].waitName, wait)
	})
	return counter
}

func takeSample(ctx context.Context, server *node.Node) (recording.Sample, error) {
	status, statusErr := api.Call(ctx, server, func(operations api.Operations, done func(api.NodeStatus, error)) {
		done(operations.GetNodeStatus(), nil)
	})
	cpuTime, usageErr := timing.GetCPUTime()
	memory, memoryErr := readProcessStatus()
	traffic := server.GetTransportCounters()
	sample := recording.Sample{
		Sample: report.Sample{
			Node: status.ID, Time: history.NewTime(time.Now()), Counters: status.Counters, SlowReads: status.Counters.SlowReads,
			ClientRequests: server.GetClientRequestCount(),
			Packets:        traffic.PacketsIn + traffic.PacketsOut,
			Bytes:          traffic.BytesIn + traffic.BytesOut,
			CPUTime:        cpuTime,
			ResidentBytes:  memory.VmRSS,
		},
		PeakBytes: memory.VmHWM,
		Transport: series.Counts{},
		Drops:     map[string]uint64{},
		Datagrams: server.GetSentDatagramCounts(),
	}
	sample.Transport.AddFields("transport", traffic)
	for cause, count := range traffic.Drops {
		if count > 0 {
			sample.Drops[transport.DropCause(cause).String()] = count
		}
	}
	return sample, errors.Join(statusErr, usageErr, memoryErr)
}

// readProcessStatus is needed because the peak memory of getrusage includes the parent's before execve.
func readProcessStatus() (procfs.ProcStatus, error) {
	process, err := procfs.Self()
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return process.NewStatus()
}
