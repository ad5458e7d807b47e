package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/namespace"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/runner"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// loadGCPercent trades memory for fewer collections in the load generator, which show as client latency.
const loadGCPercent = 400

type runFlags struct {
	overrides                      scenario.Overrides
	outputDirectory, dataDirectory string
	hosts                          machineHosts
	machineIndex, loadCoreCount    int
	startTime, nextProgram         string
	allowsInvalidRun               bool
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	var seed uint64
	var peerLossPercent int
	command := &cobra.Command{
		Use:   "run SCENARIO_FILE",
		Short: "Run a scenario, and exit with 0 only if every gate held",
		Long: "Run a scenario in a private network namespace, and exit with 0 only if every gate held.\n\n" +
			"With --machines, run this machine's part of the scenario on its own network instead.\n" +
			"The machines then check the history together, and machine 0 writes the report.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("seed") {
				flags.overrides.Seed = &seed
			}
			if command.Flags().Changed("peer-loss-percent") {
				flags.overrides.PeerLossPercent = &peerLossPercent
			}
			return runScenario(command, arguments[0], flags)
		},
	}
	set := command.Flags()
	set.IntVar(&flags.overrides.NodeCount, "nodes", 0, "node count, which also scales the rates (default: the scenario's)")
	set.IntVar(&flags.overrides.KeyCount, "keys", 0, "key count; scale it with --nodes to keep each node's share of the sweep and of relocation (default: the scenario's)")
	set.Uint64Var(&seed, "seed", 0, "seed of the load and the faults (default: the scenario's)")
	set.DurationVar(&flags.overrides.Duration, "duration", 0, "length of the attack phase (default: the scenario's)")
	set.Float64Var(&flags.overrides.RateFactor, "rate-factor", 1, "multiplier of the scenario's read and write rates")
	set.Float64Var(&flags.overrides.FloodReadsPerNode, "flood-rate", 0, "requests per second at each flooded node (default: the scenario's)")
	set.IntVar(&peerLossPercent, "peer-loss-percent", 0, "loss of the packets between nodes, from the baseline on (default: the scenario's)")
	set.StringVar(&flags.outputDirectory, "output-dir", "", "directory for the history, logs and report (default: lab-output/NAME)")
	set.StringVar(&flags.dataDirectory, "data-dir", "", "parent directory of the nodes' data (default: the output directory)")
	set.IntVar(&flags.loadCoreCount, "load-cores", 0, "cores for the load generator alone; the nodes get the others (default: all are shared)")
	set.StringSliceVar(&flags.hosts.nodes, "machines", nil, "host names or IPv4 addresses of the machines that run nodes")
	set.StringSliceVar(&flags.hosts.targets, "target-machines", nil, "further machines that each run one of the attacked nodes")
	set.StringSliceVar(&flags.hosts.load, "load-machines", nil, "further machines that send all of the load and run no nodes")
	set.StringSliceVar(&flags.hosts.flood, "flood-machines", nil, "further machines that send all floods and nothing else")
	set.IntVar(&flags.machineIndex, "machine-index", 0, "index of this machine in --machines, --target-machines, --load-machines and --flood-machines, in this order")
	set.StringVar(&flags.startTime, "start-time", "", "earliest start of the schedule on all machines, in Unix seconds or RFC 3339")
	set.StringVar(&flags.nextProgram, "next-program", "", "shiftkv-lab of the next format, for a scenario with upgrade")
	set.BoolVar(&flags.allowsInvalidRun, "allow-invalid", false, "with --machines, continue a run that its machines are too slow for")
	command.MarkFlagsRequiredTogether("machines", "machine-index", "start-time")
	return command
}

func runScenario(command *cobra.Command, scenarioPath string, flags runFlags) error {
	options, err := buildOptions(command.Context(), scenarioPath, flags)
	if err != nil {
		return err
	}
	if !options.Topology.IsMultiMachine() {
		if !namespace.IsInside() {
			return runInNamespace()
		}
		if err := namespace.EnableLoopback(); err != nil {
			return err
		}
	}
	if err := assignCores(flags.loadCoreCount, &options); err != nil {
		return err
	}
	options.Progress = command.ErrOrStderr()
	switch {
	case options.Topology.IsMultiMachine():
		options.AllowsInvalidRun = flags.allowsInvalidRun
		return runOnSeveralMachines(command, options)
	case options.Scenario.HasControl:
		return runWithControl(command, options)
	default:
		result, err := recordAndCheckRun(command, options)
		return cmp.Or(err, requirePassed(result))
	}
}

func recordRun(ctx context.Context, options runner.Options) error {
	ctx, stop := signal.NotifyContext(ctx, signals.CommandSignals...)
	defer stop()
	defer debug.SetGCPercent(debug.SetGCPercent(loadGCPercent))
	if err := dialing.GrowDescriptorTable(); err != nil {
		return fmt.Errorf("grow the descriptor table: %w", err)
	}
	return runner.Run(ctx, options)
}

func recordAndCheckRun(command *cobra.Command, options runner.Options) (report.Report, error) {
	if err := recordRun(command.Context(), options); err != nil {
		return report.Report{}, err
	}
	return checkRun([]recording.Directory{options.Output}, nil, string(options.Output), command.OutOrStdout())
}

func runInNamespace() error {
	received := make(chan os.Signal, 1)
	signal.Notify(received, signals.CommandSignals...)
	code, err := namespace.Reexecute(os.Args[1:], received)
	if code != 0 {
		return exitCodeError(code)
	}
	return err
}

func buildOptions(ctx context.Context, scenarioPath string, flags runFlags) (options runner.Options, err error) {
	if options.Scenario, err = scenario.Load(scenarioPath, flags.overrides); err != nil {
		return options, err
	}
	outputDirectory, err := filepath.Abs(cmp.Or(flags.outputDirectory, filepath.Join("lab-output", options.Scenario.Name)))
	if err != nil {
		return options, err
	}
	options.Output = recording.Directory(outputDirectory)
	if options.DataDirectory, err = filepath.Abs(cmp.Or(flags.dataDirectory, outputDirectory)); err != nil {
		return options, err
	}
	// This path stays valid, and names the same program, if the file is rebuilt during the run.
	options.NodeCommand = []string{"/proc/self/exe", "node"}
	options.ProductCommand = []string{"/proc/self/exe", "shiftkv"}
	options.FollowerCommand = []string{"/proc/self/exe", "followers"}
	options.DelayCommand = []string{"/proc/self/exe", "delay-packets"}
	if options.Scenario.Upgrade != nil {
		if options.NextProgram, err = exec.LookPath(flags.nextProgram); err != nil {
			return options, fmt.Errorf(`--next-program must be the result of "go build -tags nextformat ./cmd/shiftkv-lab": %w`, err)
		}
	}
	if flags.hosts.isEmpty() {
		options.Topology, options.StartTime = topology.NewSingleMachine(options.Scenario.NodeCount), time.Now()
		return options, nil
	}
	if err := assignMachines(ctx, flags.hosts, flags.machineIndex, &options); err != nil {
		return options, err
	}
	options.StartTime, err = parseStartTime(flags.startTime)
	return options, err
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("--start-time is %q, expected Unix seconds or an RFC 3339 time", text)
	}
	return instant, nil
}
