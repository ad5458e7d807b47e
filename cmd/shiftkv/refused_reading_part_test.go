package main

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
	for _, part := range []string{"1/2", "2/2"} {
		cluster.requireRun(0, "", "import", input, "--part", part)
	}
	values["key"] = "restored"
	cluster.requireContent(values)
}
