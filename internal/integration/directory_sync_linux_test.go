package integration

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// requireDirectorySyncs fails unless runCommand opens directory after each rename and deletion in it. inotify has no
// event for fsync, and these commands open a directory only to sync it.
func requireDirectorySyncs(t *testing.T, runCommand func(directory string)) {
	t.Helper()
	directory := t.TempDir()
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	requireNoError(t, err)
	defer func() { requireNoError(t, unix.Close(descriptor)) }()
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_MOVED_TO|unix.IN_DELETE|unix.IN_OPEN)
	requireNoError(t, err)
	runCommand(directory)
	events := make([]byte, 1<<20)
	byteCount, err := unix.Read(descriptor, events)
	requireNoError(t, err)
	changeCount, unsyncedName := 0, ""
	for events = events[:byteCount]; len(events) > 0; {
		mask, eventSize := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
		name := unix.ByteSliceToString(events[unix.SizeofInotifyEvent:eventSize])
		events = events[eventSize:]
		if name == "" {
			unsyncedName = ""
		} else if mask&unix.IN_OPEN == 0 {
			if unsyncedName != "" {
				t.Errorf("no directory sync between the changes of %q and %q", unsyncedName, name)
			}
			changeCount, unsyncedName = changeCount+1, name
		}
	}
	if changeCount == 0 || unsyncedName != "" {
		t.Errorf("after %d changes, expected at least 1, the unsynced entry is %q, expected none", changeCount, unsyncedName)
	}
}

func TestImportSyncsTheDirectoriesOfItsFiles(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	inputPath := cluster.writeFile("keys.jsonl", `{"key":"key","value":"value"}`+"\n")
	for _, flag := range []string{"--checkpoint", "--rejected"} {
		requireDirectorySyncs(t, func(directory string) {
			cluster.requireRun(0, "", "import", inputPath, flag, filepath.Join(directory, flag))
		})
	}
}

func TestTokenCreationSyncsTheRemovalOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	inputPath := c.getPath("tokens.csv")
	requireNoError(t, os.WriteFile(inputPath, []byte("holder,prefix\nfirst,first/\n"), 0o600))
	requireDirectorySyncs(t, func(directory string) {
		c.runCommand("token create --role write --file", inputPath, "--output", filepath.Join(directory, "tokens.jsonl"))
	})
}

func TestChangesSyncsTheDirectoryOfItsCursor(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	requireDirectorySyncs(t, func(directory string) {
		cluster.requireRun(0, "", "changes", "--cursor-file", filepath.Join(directory, "cursor"))
	})
}
