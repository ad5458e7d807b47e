package backup

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The test checks the mode, because root needs no search permission. It is not parallel, because the umask is global.
func TestPendingDirectoryIsSearchableWithUmask177(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	defer unix.Umask(unix.Umask(0o177))
	file, cleanUp, err := newPendingFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer cleanUp()
	info, err := os.Stat(filepath.Dir(file.Name()))
	if err != nil {
		t.Fatal(err)
	}
	if mode := info.Mode().Perm(); mode != 0o700 {
		t.Fatalf("the directory has mode %o, expected 700", mode)
	}
}
