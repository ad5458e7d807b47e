// Package runner runs one machine's part of a scenario: its nodes, its load and its firewall rules.
package runner

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/exchange"
	"github.com/jorvik-press/shiftkv/internal/lab/firewall"
	"github.com/jorvik-press/shiftkv/internal/lab/flood"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/labnode"
	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/mirror"
	"github.com/jorvik-press/shiftkv/internal/lab/provision"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/lab/supervisor"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/lab/workload"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Options describes one machine's part of a run.
type Options struct {
	Scenario scenario.Scenario
	Topology topology.Topology
	// StartTime is the earliest start of the schedule. On several machines it must be equal on all of them.
	StartTime time.Time
	// Output and DataDirectory are absolute. The nodes' files are in a new subdirectory of DataDirectory.
	Output        recording.Directory
	DataDirectory string
	// NodeCommand runs labnode.Run, given the paths of labnode.Options as further arguments.
	NodeCommand []string
	// NextProgram replaces the first element of NodeCommand in an upgrade.
	NextProgram string
	// ProductCommand runs "shiftkv", given further arguments.
	ProductCommand []string
	// FollowerCommand runs following.Run.
	FollowerCommand []string
	// DelayCommand runs packetdelay.Serve.
	DelayCommand []string
	Progress     io.Writer
	// Exchange is nil on one machine. Otherwise the run stops once its figures make it invalid, unless AllowsInvalidRun is set.
	Exchange         *exchange.Exchange
	AllowsInvalidRun bool
}

type runner struct {
	Options
	logger  *log.Logger
	cluster provision.Cluster
	record  *recording.Writer
	// clientTLS trusts the certificates of the public listeners. It is nil if they serve plain HTTP.
	clientTLS *tls.Config
	// restartCount is not zero if this process rejoins a run after a power loss.
	restartCount int
	firewall     *firewall.Firewall
	localNodes   []topology.Node
	processes    map[wire.NodeID]*supervisor.Process
	admin        *adminPool
	// generator is nil on a machine that sends no load.
	generator *workload.Generator
	// mirror is nil unless the scenario has one.
	mirror *mirror.Mirror
	// floodSender is nil on a machine that sends no flood, and recorder on one that sends nothing.
	floodSender *flood.Sender
	recorder    *history.Recorder
	// loadGenerator is generator once the load has started, and attackCounters is from the start of the attack phase.
	loadGenerator  atomic.Pointer[workload.Generator]
	attackCounters atomic.Pointer[machinespeed.Counters]
	// abortRun sets abortedAt, and cancels the phases.
	abortRun  func(cause error)
	abortedAt atomic.Pointer[time.Time]
	// scheduleStart is nil until the machines have agreed on it.
	scheduleStart atomic.Pointer[time.Time]
	// counter has the events of the current step that the runner itself observes.
	counter series.Counter
	// phaseEnd is the end of the latest phase.
	phaseEnd time.Time
	// background has the goroutines that end with the context of the phases.
	background sync.WaitGroup
	// cleanups run in reverse order when the run ends.
	cleanups []func() error
}

// Run executes the scenario, and writes what it observed to options.Output. It changes the firewall of the
// current network namespace. It returns an error if the run could not reach its end, unless it was stopped as
// invalid after its start. A run without an error may still fail its gates.
func Run(parent context.Context, options Options) (err error) {
	if options.Scenario.Probing != nil && options.Topology.IsMultiMachine() {
		return errors.New("a scenario with probing needs a single machine, because its blocked sets are not known in advance")
	}
	if len(options.Scenario.Zones) > 0 && options.Topology.IsMultiMachine() {
		return errors.New("a scenario with zones needs a single machine, because each zone has its own loopback addresses")
	}
	if options.Scenario.Network.Links != nil && options.Topology.IsMultiMachine() {
		return errors.New("a scenario with network.links needs a single machine, because each node needs its own address")
	}
	if options.Scenario.Followers != nil && options.Topology.IsMultiMachine() {
		return errors.New("a scenario with followers needs a single machine, because their check needs the whole history on one clock")
	}
	if options.Scenario.Upgrade != nil && options.Topology.IsMultiMachine() {
		return errors.New("a scenario with upgrade needs a single machine, because one process restarts all nodes")
	}
	options.Topology = options.Topology.AssignZones(options.Scenario.AssignZones())
	if options.Scenario.Cluster.UsesTLS {
		options.Topology = options.Topology.EnableTLS()
	}
	r := &runner{
		Options: options, logger: log.New(options.Progress, "", log.Ltime),
		localNodes: options.Topology.GetLocalNodes(), processes: map[wire.NodeID]*supervisor.Process{},
	}
	ctx, cancel := context.WithCancelCause(parent)
	r.abortRun = func(cause error) {
		r.abortedAt.Store(new(time.Now()))
		cancel(cause)
	}
	defer func() {
		cancel(nil)
		r.background.Wait()
		for index := len(r.cleanups) - 1; index >= 0; index-- {
			err = errors.Join(err, r.cleanups[index]())
		}
	}()
	for _, setUp := range []func(context.Context) error{
		r.openRecord, r.startValidityMonitor, r.createCluster, r.configureClientTLS, r.openFirewall, r.startZoneDelays, r.startLinks,
		r.createGenerator, r.startClockMeasurement, r.waitForStart, r.startNodes, r.startScrapes, r.startSeries, r.startHandover,
	} {
		if err := setUp(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	r.addCleanup(r.saveRecord)
	r.repeatInBackground(ctx, time.Second, func() { r.reportProblem(r.saveRecord()) })
	switch err := r.runPhases(ctx); {
	case errors.Is(context.Cause(ctx), errInvalidRun):
		r.recordAbort(parent, context.Cause(ctx))
	case err != nil:
		r.record.AddProblem(err)
		return err
	default:
		r.record.AccessRecord(func(record *recording.Record) { record.IsComplete = true })
	}
	return nil
}

func (r *runner) addCleanup(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

func (r *runner) repeatInBackground(ctx context.Context, interval time.Duration, task func()) {
	r.background.Go(func() {
		for timing.SleepUntil(ctx, time.Now().Add(interval)) {
			task()
		}
	})
}

// reportProblem fails the run but lets it continue. It has no effect if problem is nil.
func (r *runner) reportProblem(problem error) {
	if problem != nil {
		r.logger.Printf("problem: %v", problem)
		r.record.AddProblem(problem)
	}
}

func (r *runner) saveRecord() error {
	if r.generator != nil {
		lag := r.generator.GetLag()
		r.record.AccessRecord(func(record *recording.Record) { record.Input.GeneratorLag = lag })
	}
	return r.record.Save(timing.GetHistoryTime())
}

func (r *runner) createCluster(ctx context.Context) error {
	r.addCleanup(func() error {
		// A machine that was interrupted may rejoin the others, and then needs its data.
		hasEnded := r.abortedAt.Load() != nil
		r.record.AccessRecord(func(record *recording.Record) { hasEnded = hasEnded || record.IsComplete })
		if r.Topology.IsMultiMachine() && !hasEnded {
			return nil
		}
		return os.RemoveAll(r.cluster.Directory)
	})
	if r.restartCount > 0 {
		return errors.Join(os.RemoveAll(r.cluster.GetBackupDirectory()), r.saveRecord())
	}
	if err := r.cluster.Create(); err != nil {
		return err
	}
	if err := r.measurePhase("pregeneration", func() error { return r.pregenerateKeys(ctx) }); err != nil {
		return err
	}
	// The record is first saved now, so a machine that finds its record also finds its nodes' files.
	return r.saveRecord()
}

func (r *runner) configureClientTLS(context.Context) (err error) {
	if !r.Scenario.Cluster.UsesTLS {
		return nil
	}
	if r.clientTLS, err = r.cluster.GetClientTLSConfig(); err == nil {
		r.clientTLS.SessionTicketsDisabled = !r.Scenario.Workload.ResumesTLSSessions
	}
	return err
}

func (r *runner) openFirewall(context.Context) (err error) {
	if s := r.Scenario; len(s.Attacks) == 0 && s.Probing == nil && s.Network.PeerLossPercent == 0 && s.Network.Links == nil && len(s.Zones) == 0 {
		return nil
	}
	if r.firewall, err = firewall.Open(); err == nil {
		r.addCleanup(r.firewall.Close)
	}
	return err
}

func (r *runner) createGenerator(context.Context) error {
	if r.Topology.LoadIndex < 0 && r.Topology.FloodIndex < 0 {
		return nil
	}
	earlierOperations, err := history.ReadFiles(r.Output.ListHistoryPaths()...)
	if err != nil {
		return err
	}
	var writtenKeys []history.KeyIndex
	for _, operation := range earlierOperations {
		if operation.IsWrite() && operation.Phase != history.PhasePreload {
			writtenKeys = append(writtenKeys, operation.Key)
		}
	}
	r.recorder, err = history.CreateRecorder(r.Output.GetHistoryPath(r.restartCount))
	if err != nil {
		return err
	}
	r.addCleanup(r.recorder.Close)
	if r.Topology.LoadIndex < 0 {
		return nil
	}
	var endpointMachines []int
	for _, node := range r.Topology.Nodes {
		endpointMachines = append(endpointMachines, node.MachineIndex)
	}
	var localEndpoints []string
	for _, node := range r.localNodes {
		localEndpoints = append(localEndpoints, node.GetPublicURL())
	}
	r.generator, err = workload.NewGenerator(workload.Config{
		Scenario: r.Scenario, Endpoints: r.Topology.GetPublicURLs(), Token: r.cluster.GetToken(), TLSConfig: r.clientTLS,
		ClientAddresses: r.Topology.GetClientAddresses(), AttackerAddresses: r.Topology.GetAttackerAddresses(),
		Index: r.Topology.LoadIndex, Count: r.Topology.LoadMachineCount, RestartCount: r.restartCount,
		Recorder: r.recorder, WrittenKeys: writtenKeys, LocalEndpoints: localEndpoints, EndpointMachines: endpointMachines,
		ClusterID: fmt.Sprintf("%x", r.cluster.GetClusterID()),
	})
	if err == nil {
		r.addCleanup(func() error { r.generator.Close(); return nil })
	}
	return err
}

func (r *runner) startNodes(context.Context) error {
	r.admin = newAdminPool(r.localNodes, r.cluster.GetToken())
	// The nodes inherit this, so these signals cannot kill a process that has not installed its handlers yet.
	signal.Ignore(labnode.SignalFreezeLayout, labnode.SignalToggleProfile)
	r.logger.Printf("starting %d of %d nodes", len(r.localNodes), r.Scenario.NodeCount)
	for _, node := range r.localNodes {
		paths := []string{r.cluster.GetConfigPath(node.ID), r.Output.GetSamplePath(node.ID), r.Output.GetProfilePath(node.ID)}
		process := supervisor.New(supervisor.Config{
			Command:     slices.Concat(r.NodeCommand, paths),
			Environment: []string{fmt.Sprintf("GOMAXPROCS=%d", r.Scenario.Cluster.GOMAXPROCS)},
			UnixGroupID: node.UnixGroupID, LogPath: r.Output.GetLogPath(node.ID), DataDirectory: r.cluster.GetDataDirectory(node.ID),
			OnUnexpectedExit: func(err error) { r.reportProblem(fmt.Errorf("node %d exited: %w", node.ID, err)) },
		})
		r.processes[node.ID] = process
		r.addCleanup(process.Kill)
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}
