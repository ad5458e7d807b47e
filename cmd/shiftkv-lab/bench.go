package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/bench"
)

type benchFlags struct {
	options     bench.Options
	mix         string
	clusterPath string
	etcd        bench.EtcdConfig
	isJSON      bool
}

func newBenchCommand() *cobra.Command {
	var values benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a running shiftkv or etcd cluster on this machine, and check every answer",
		Example: `  shiftkv-lab bench --cluster shiftkv-data/cluster.json --mix get=30,put=1
  shiftkv-lab bench --etcd-endpoints 127.0.0.1:2379 --etcd-pids 4242 --rate 5000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runBenchmark(command, values) },
	}
	flags, options := command.Flags(), &values.options
	flags.StringVar(&values.clusterPath, "cluster", "", `the cluster.json of "shiftkv dev"`)
	flags.StringSliceVar(&values.etcd.Endpoints, "etcd-endpoints", nil, "HOST:PORT of each etcd member")
	flags.IntSliceVar(&values.etcd.ProcessIDs, "etcd-pids", nil, "PID of each etcd member, in the order of the endpoints")
	flags.IntVar(&values.etcd.ConnectionsPerMember, "etcd-connections", 2, "gRPC connections to each etcd member")
	flags.Uint64Var(&options.Seed, "seed", 1, "draws the key names and the load")
	flags.IntVar(&options.KeyCount, "keys", 100_000, "number of keys to preload")
	flags.IntVar(&options.ValueSize, "value-size", 1024, "bytes in each value")
	flags.Float64Var(&options.ZipfExponent, "zipf", 0.99, "exponent of the key popularity; 0 is uniform")
	flags.StringVar(&values.mix, "mix", "get", "weights of get, absent, head, put, conditional and delete, such as get=30,put=1")
	flags.Float64Var(&options.Rate, "rate", 0, "operations a second (default: search for saturation)")
	flags.Float64Var(&options.LoadFactor, "load-factor", 1.5, "the rate after a search, as a multiple of its peak throughput")
	flags.DurationVar(&options.ProbeDuration, "probe-duration", time.Second, "length of each step of the search")
	flags.DurationVar(&options.WarmUp, "warm-up", 2*time.Second, "unmeasured time before the measurement")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.IntVar(&options.Concurrency, "concurrency", 512, "most operations in progress")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Second, "timeout of one operation")
	flags.DurationVar(&options.LeaderPause, "pause-leader", 0, "stop the leader with SIGSTOP for this long")
	flags.BoolVar(&options.IsIdle, "idle", false, "send no load after the preload")
	flags.BoolVar(&values.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsOneRequired("cluster", "etcd-endpoints")
	command.MarkFlagsMutuallyExclusive("cluster", "etcd-endpoints")
	command.MarkFlagsRequiredTogether("etcd-endpoints", "etcd-pids")
	command.MarkFlagsMutuallyExclusive("rate", "load-factor", "idle")
	return command
}

func openBenchStore(values benchFlags) (bench.Store, error) {
	if values.clusterPath == "" {
		return bench.NewEtcdStore(values.etcd)
	}
	cluster, err := client.LoadClusterFile(values.clusterPath)
	if err != nil {
		return nil, err
	}
	return bench.NewShiftkvStore(cluster)
}

func runBenchmark(command *cobra.Command, values benchFlags) error {
	if err := values.options.Mix.UnmarshalText([]byte(values.mix)); err != nil {
		return fmt.Errorf("--mix: %w", err)
	}
	store, err := openBenchStore(values)
	if err != nil {
		return err
	}
	defer store.Close()
	defer debug.SetGCPercent(debug.SetGCPercent(loadGCPercent))
	// A signal must not end the process while the leader is paused.
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	result, err := bench.Run(ctx, store, values.options, command.ErrOrStderr())
	if err != nil {
		return err
	}
	if values.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), result.FormatText())
	}
	if err == nil && result.Check.GetError() != nil {
		return exitCodeError(exitNotPassed)
	}
	return err
}
