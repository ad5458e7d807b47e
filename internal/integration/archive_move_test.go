package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
)

// moveIntoFollowedCluster starts the follower of a new cluster, and moves old there after beforeMove.
func moveIntoFollowedCluster(t *testing.T, old *testCluster, followerFlags string, beforeMove func()) (successor *testCluster) {
	successor = startCluster(t, 1)
	successor.startDataCommand(successor.token, "backup follow "+successor.getPath("archive")+followerFlags)
	waitForArchive(t, successor.getPath("archive"))
	beforeMove()
	old.runCommand("cluster freeze")
	old.runDataCommand("backup create " + old.getPath("final.backup"))
	successor.runDataCommand("backup restore " + old.getPath("final.backup"))
	old.completeMove(successor)
	return successor
}

func TestUndoAcrossAMoveListsAGap(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	stolen := strings.TrimSpace(old.runCommand("token create --role write --holder stolen"))
	var theftTime string
	successor := moveIntoFollowedCluster(t, old, "", func() {
		theftTime = time.Now().Format(time.RFC3339Nano)
		requirePut(t, old.getURL(0), stolen, "key", "forged before the move")
	})
	undo := "backup undo " + successor.getPath("archive") + " --dry-run --token-id " + getTokenID(stolen) + " --since "
	laterTime := time.Now().Format(time.RFC3339Nano)
	requirePut(t, successor.getURL(0), stolen, "key", "forged after the move")
	requireContains(t, successor.startDataCommand(successor.token, undo+theftTime).requireExit(t, 2, ""), "restored from a predecessor")
	successor.startDataCommand(successor.token, undo+laterTime).requireExit(t, 0, "")
}

func TestBaseAfterASuccessionHasThePredecessors(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	oldID := old.getClusterID()
	successor := moveIntoFollowedCluster(t, old, " --base-interval 1s", func() {})
	waitUntil(t, "a base has the predecessor "+oldID, func() bool {
		paths, _ := filepath.Glob(successor.getPath("archive/*.backup"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			summary, _ := backup.Read(strings.NewReader(string(content)), func(client.Entry) error { return nil })
			if strings.Join(summary.Predecessors, " ") == oldID {
				return true
			}
		}
		return false
	})
}

func TestUndoAcrossARestoreAfterTheSuccessionListsAGap(t *testing.T) {
	t.Parallel()
	for isMoveComplete, expectedExitCode := range map[bool]int{false: 2, true: 0} {
		t.Run(fmt.Sprint("isMoveComplete=", isMoveComplete), func(t *testing.T) {
			t.Parallel()
			old := startCluster(t, 1)
			stolen := strings.TrimSpace(old.runCommand("token create --role write --holder stolen"))
			requirePut(t, old.getURL(0), stolen, "key", "genuine")
			old.runCommand("cluster freeze")
			successor := old.startRestoredCluster()
			if successor.succeed(old); isMoveComplete {
				old.completeMove(successor)
			}
			successor.startDataCommand(successor.token, "backup follow "+successor.getPath("archive"))
			waitForArchive(t, successor.getPath("archive"))
			since := time.Now().Format(time.RFC3339Nano)
			if isMoveComplete {
				requirePut(t, successor.getURL(0), successor.token, "key", "reverted")
			}
			successor.runDataCommand("backup restore " + old.getPath("cluster.backup") + " --delete-extra-keys")
			if !isMoveComplete {
				old.completeMove(successor)
			}
			requirePut(t, successor.getURL(0), stolen, "key", "forged")
			successor.startDataCommand(successor.token, "backup undo "+successor.getPath("archive")+" --dry-run --token-id "+getTokenID(stolen)+" --since "+since).requireExit(t, expectedExitCode, "")
		})
	}
}
