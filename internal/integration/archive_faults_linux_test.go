package integration

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
)

func TestFollowerSurvivesKillsAndFailedWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	directory, writeCount := cluster.getPath("archive"), 0
	writeKeys := func() {
		for range 10 {
			writeCount++
			cluster.applyWrites(cluster.client, fmt.Sprintf("key=%d%s", writeCount, strings.Repeat(" ", 2000)))
		}
	}
	follower := cluster.startCommand("backup", "follow", directory)
	cluster.waitForArchive()
	for range 10 {
		writeKeys()
		requireNoError(t, follower.command.Process.Kill())
		<-follower.exited
		follower = cluster.startCommand("backup", "follow", directory, "--new-base")
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	// A file size limit fails a write partway, as a full disk does.
	for _, maxFileSize := range []uint64{10_000, 100} {
		cluster.waitForArchive()
		requireNoError(t, unix.Prlimit(follower.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: unix.RLIM_INFINITY}, nil))
		writeKeys()
		waitUntil(t, "the archive lags", func() bool {
			status, err := archive.ReadStatus(directory)
			return err == nil && status.LagSeconds > 2
		})
		cluster.requireRun(2, "the lag exceeds", "backup", "status", directory, "--max-lag", "1s")
		cluster.requireRun(0, "intact", "backup", "verify", directory)
		requireNoError(t, unix.Prlimit(follower.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil))
	}
	cluster.waitForArchive()
	follower.stop(t)
	follower.requireExit(t, 0, "file too large")
	cluster.requireRun(0, fmt.Sprintf("intact: %d changes", writeCount), "backup", "verify", directory)
	lines := strings.Split(strings.TrimSpace(cluster.requireRun(0, "", "backup", "history", directory, "key", "--json")), "\n")
	for index, line := range lines[1:] {
		if !strings.Contains(line, fmt.Sprintf(`"value":"%d `, index+1)) {
			t.Fatalf("expected write %d, got %.100s", index+1, line)
		}
	}
}
