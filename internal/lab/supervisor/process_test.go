package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startProcess(t *testing.T) (*Process, <-chan error) {
	exits := make(chan error, 10)
	process := New(Config{
		Command: []string{"sleep", "60"}, LogPath: filepath.Join(t.TempDir(), "log"), DataDirectory: t.TempDir(),
		OnUnexpectedExit: func(err error) { exits <- err },
	})
	requireNoError(t, process.Start())
	t.Cleanup(func() { requireNoError(t, process.Kill()) })
	return process, exits
}

func TestProcessRestartsAfterTheLastOverlappingKill(t *testing.T) {
	process, exits := startProcess(t)
	firstChild := process.child
	requireNoError(t, process.Kill(), process.Kill(), process.Start())
	if process.child != nil || !errors.Is(firstChild.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		t.Fatal("a process runs while one Kill has not ended")
	}
	requireNoError(t, process.Start())
	if !process.hasRunningThread() || len(exits) != 0 {
		t.Fatalf("expected a running process and no unexpected exit, got %d exits", len(exits))
	}
}

func TestUnexpectedExitIsReported(t *testing.T) {
	process, exits := startProcess(t)
	requireNoError(t, process.SendSignal(syscall.SIGTERM))
	if err := <-exits; !strings.Contains(err.Error(), "terminated") {
		t.Fatalf("the exit was reported as %q", err)
	}
}

func TestReplaceDiskRestoresOrEmpties(t *testing.T) {
	process, _ := startProcess(t)
	path, backup := filepath.Join(process.config.DataDirectory, "file"), filepath.Join(t.TempDir(), "backups", "1")
	requireNoError(t, os.WriteFile(path, []byte("old"), 0o600), process.BackUpDisk(backup), os.WriteFile(path, []byte("new"), 0o600))
	if !process.hasRunningThread() || process.ReplaceDisk(backup) == nil {
		t.Fatal("expected the process to run after the backup, and ReplaceDisk to refuse")
	}
	requireNoError(t, process.Kill(), process.ReplaceDisk(backup))
	if content, err := os.ReadFile(path); string(content) != "old" {
		t.Fatalf("the restored file has %q, %v", content, err)
	}
	requireNoError(t, process.ReplaceDisk(""))
	if entries, err := os.ReadDir(process.config.DataDirectory); err != nil || len(entries) != 0 {
		t.Fatalf("the wiped directory has %v, %v", entries, err)
	}
}
