package integration

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestCheckpointOfAnUnreadInputIsRefusedForAnother(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	path, checkpoint := cluster.getPath("input"), cluster.getPath("checkpoint")
	cluster.requireRun(1, "no such file", "import", path, "--checkpoint", checkpoint)
	cluster.requireRun(1, "did not finish reading", "import", cluster.writeFile("other", formatLines(t, racedValues)), "--checkpoint", checkpoint)

	requireNoError(t, syscall.Mkfifo(path, 0o600))
	importer := cluster.startCommand("import", path, "--checkpoint", checkpoint)
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	_, err = pipe.WriteString(formatLines(t, paddingValues))
	requireNoError(t, err)
	requireNoError(t, importer.command.Process.Kill())
	waitUntil(t, "the import exits", importer.hasExited)
	requireNoError(t, pipe.Close())
	requireNoError(t, os.Rename(cluster.getPath("other"), path))
	cluster.requireRun(1, "another input", "import", path, "--checkpoint", checkpoint)
	cluster.requireContent(nil)
}

func TestImportAndRestoreSucceedIfTheirOutputFails(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	cluster.requireRun(0, "", "backup", "create", cluster.getPath("backup"))
	for _, arguments := range [][]string{
		{"import", cluster.writeFile("input", formatLines(t, racedValues)), "--checkpoint", cluster.getPath("checkpoint")},
		{"backup", "restore", cluster.getPath("backup"), "--delete-extra-keys"},
	} {
		first := cluster.startCommand(arguments...)
		first.requireExit(t, 0, "")
		redirected := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `exec "$@" > /dev/full`, "sh"}, first.command.Args...)...)
		redirected.Env = first.command.Env
		if output, err := redirected.CombinedOutput(); err != nil || !strings.Contains(string(output), "has succeeded") {
			t.Errorf("%v: got error %v and output %q, expected a success with a warning", arguments, err, output)
		}
	}
}

func TestDelayedRequestOfAFailedImportHidesNoKeyFromTheNext(t *testing.T) {
	t.Parallel()
	cluster, delayed := startBulkCluster(t, 1), make(chan func() int, 1)
	proxyURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
		delayed <- forward
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	})
	arguments := []string{"import", cluster.writeFile("first", formatLines(t, racedValues)), "--checkpoint", cluster.getPath("checkpoint")}
	cluster.requireRun(1, "resumes from", append(arguments, "--endpoints", proxyURL)...)
	corrected := map[string]string{"put": "corrected", "deleted": "corrected", "other": "corrected"}
	secondURL := cluster.interceptFirstImport(func(writer http.ResponseWriter, forward func() int) {
		if status := (<-delayed)(); status != http.StatusConflict {
			t.Errorf("the delayed request got status %d, expected 409", status)
		}
		forward()
		writer.WriteHeader(http.StatusBadGateway)
	})
	cluster.requireRun(0, "", "import", cluster.writeFile("second", formatLines(t, corrected)), "--parallel", "1", "--endpoints", secondURL)
	cluster.requireContent(corrected)
	cluster.requireRun(0, "Skipped 3 keys", arguments...)
	cluster.requireContent(corrected)
	cluster.requireNoOpenImport()
}
