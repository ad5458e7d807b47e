package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func startTestCluster() *Cluster {
	cluster := NewCluster(Config{
		Seed: 1, NodeCount: 5, ShardCount: 1,
		Settings: wire.Settings{EpochDuration: time.Hour, RelocationPeriod: time.Hour},
		Tuning:   core.Tuning{GroupSize: 5, CopyCount: 3, InlineValueSize: 32},
	})
	cluster.RunFor(3 * time.Second)
	return cluster
}

func requirePut(t *testing.T, cluster *Cluster) *Write {
	t.Helper()
	write, err := cluster.Put(0, 1, 100)
	if err != nil {
		t.Fatal(err, cluster.GetFailure())
	}
	return write
}

func TestWriteSurvivesPowerLossWithOneEmptyDisk(t *testing.T) {
	cluster := startTestCluster()
	write := requirePut(t, cluster)
	cluster.Crash(cluster.ListNodes()...)
	cluster.WipeDisk(0)
	cluster.Restart(cluster.ListNodes()...)
	cluster.RunFor(15 * time.Second)
	if result, err := cluster.Get(0, 1); err != nil || !bytes.Equal(result.Value, write.Request.Value) {
		t.Errorf("Get returned %+v and %v, expected version %d", result, err, write.Result.Version)
	}
	if err := cluster.Check(); err != nil {
		t.Error(err)
	}
}

// The checks must fail beyond the fault bound: here every disk returns to an earlier time.
func TestCheckFailsAfterAllDisksAreRolledBack(t *testing.T) {
	cluster := startTestCluster()
	requirePut(t, cluster)
	var images []DiskImage
	for _, id := range cluster.ListNodes() {
		images = append(images, cluster.SaveDiskImage(id))
	}
	requirePut(t, cluster)
	for _, id := range cluster.ListNodes() {
		cluster.RestoreDiskImage(id, images[id])
	}
	cluster.Restart(cluster.ListNodes()...)
	cluster.RunFor(15 * time.Second)
	result, err := cluster.Get(0, 1)
	if cluster.Check() == nil {
		t.Errorf("Check passed after an acknowledged write was lost, and Get returned %+v and %v", result, err)
	}
}

func TestCrashMakesAPendingWriteUnknown(t *testing.T) {
	cluster := startTestCluster()
	cluster.Schedule(time.Microsecond, func() { cluster.Crash(0) })
	result, err := cluster.Attempt(0, cluster.NewPut(1, 100))
	if result.Outcome != api.OutcomeUnknown || !errors.Is(err, ErrConnectionLost) {
		t.Errorf("Attempt returned %+v and %v, expected an unknown outcome and ErrConnectionLost", result, err)
	}
}

func TestInvariantCheckerReportsConflicts(t *testing.T) {
	for expected, report := range map[string]func(observer core.Observer, command string){
		"two leaders":         func(observer core.Observer, _ string) { observer.OnLeader(1, 2, 3) },
		"two applied entries": func(observer core.Observer, command string) { observer.OnApply(1, 2, 3, 4, []byte(command)) },
	} {
		world := simenv.NewWorld(1, nil)
		checker := newInvariantChecker(world, 1)
		original := checker.createObserver(processID{startIndex: 1})
		report(original, "first")
		report(original, "first")
		if err := world.GetFailure(); err != nil {
			t.Fatalf("a repeated report failed: %v", err)
		}
		report(checker.createObserver(processID{startIndex: 2}), "second")
		if err := world.GetFailure(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("failure = %v, expected it to contain %q", err, expected)
		}
	}
}
