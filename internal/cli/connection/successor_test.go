package connection

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestClusterIDOfThePredecessorKeepsTheRecordedMove(t *testing.T) {
	path, oldID, newID := filepath.Join(t.TempDir(), "endpoints.json"), strings.Repeat("a", 32), strings.Repeat("b", 32)
	for name, fields := range map[string]string{path: fmt.Sprintf("%q", oldID), path + successorFileSuffix: fmt.Sprintf(`%q,"predecessors":[%q]`, newID, oldID)} {
		if err := os.WriteFile(name, []byte(`{"format":1,"urls":["http://node"],"cluster_id":`+fields+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("SHIFTKV_ENDPOINTS_FILE", path)
	t.Setenv("SHIFTKV_CLUSTER_ID", strings.ToUpper(oldID))
	if settings, err := AddFlags(&cobra.Command{}, time.Second).Load(); err != nil || settings.ClusterID != newID {
		t.Errorf("the cluster is %s with the error %v, expected %s", settings.ClusterID, err, newID)
	}
}
