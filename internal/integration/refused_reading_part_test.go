package integration

import (
	"os"
	"syscall"
	"testing"
)

func TestPartThatARestoreRefusesBeforeItsFirstBytesKeepsTheStart(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 2), map[string]string{"a": "imported", "b": "imported", "c": "imported", "d": "imported"}
	input := cluster.writeFile("input", formatLines(t, values))
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, "key", "restored")
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	requirePut(t, cluster.Nodes[0].URL, cluster.Token, "key", "changed")
	requireNoError(t, syscall.Mkfifo(cluster.getPath("pipe"), 0o600))
	first := cluster.startCommand("import", cluster.getPath("pipe"), "--part", "1/2")
	// The command opens its input after its run.
	pipe, err := os.OpenFile(cluster.getPath("pipe"), os.O_WRONLY, 0)
	requireNoError(t, err)
	cluster.requireRun(0, "", "backup", "restore", cluster.getPath("backup"), "--overwrite")
	_, err = pipe.WriteString(cluster.readFile("input"))
	requireNoError(t, err)
	requireNoError(t, pipe.Close())
	first.requireExit(t, 1, "could undo a later write")
	expected := map[string]string{"key": "restored"}
	for key := range values {
		requirePut(t, cluster.Nodes[0].URL, cluster.Token, key, "later")
		expected[key] = "later"
	}
	for _, part := range []string{"2/2", "1/2"} {
		cluster.requireRun(1, "a restore has changed keys", "import", input, "--part", part)
	}
	cluster.requireContent(expected)
	// The first pass ends the refused import, and the second is a new one.
	for _, part := range []string{"1/2", "2/2"} {
		cluster.requireRun(0, "", "import", input, "--part", part, "--earlier-input=other")
	}
	for _, part := range []string{"1/2", "2/2"} {
		cluster.requireRun(0, "", "import", input, "--part", part)
	}
	values["key"] = "restored"
	cluster.requireContent(values)
}

func TestPartThatIsRefusedForAnAssumedStartKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	for name, hasCheckpoint := range map[string]bool{"checkpoint": true, "no checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := startDividedImport(t, "")
			job.putLaterValues()
			job.requireRun(0, "", "backup", "create", job.getPath("backup"))
			job.requireRun(1, "the input is empty", "import", job.writeFile("empty", ""), "--part", "1/2")
			job.requireRun(0, "", "put", job.findKeyInShard("k", 1), "changed")
			job.requireRun(0, "", "backup", "restore", job.getPath("backup"), "--overwrite")
			checkpointFlag := "--checkpoint="
			if hasCheckpoint {
				checkpointFlag += job.getPath("checkpoint")
			}
			for range 2 {
				job.requirePart(1, "could undo a later write", "1/2", checkpointFlag)
			}
			job.requirePart(0, "overwrote 1 ", "2/2", "--earlier-input=other")
			job.putLaterValues()
			job.requirePart(1, "add --earlier-input other", "1/2", checkpointFlag)
			job.requirePart(0, "", "1/2", checkpointFlag, "--earlier-input=other")
			job.requireContent(job.getValues("later"))
			job.requireNewImport()
		})
	}
}
