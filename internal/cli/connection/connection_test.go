package connection

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestClusterFileOfANodeIsRefusedWithTheRightFlags(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(path, []byte("format_version: 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SHIFTKV_CLUSTER", path)
	if _, err := AddFlags(&cobra.Command{}, time.Second).Load(); err == nil || !strings.Contains(err.Error(), "--endpoints and --admin-url") {
		t.Errorf("got %v, expected an error that names --endpoints and --admin-url", err)
	}
}
