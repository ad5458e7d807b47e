package tokenfile

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// A program of format 7 ignores the jobs, and then compares Checksum.
func TestJobsOfARunningClusterHaveTheirOwnChecksum(t *testing.T) {
	snapshot := client.TokenSnapshot{ClusterID: strings.Repeat("a", 32), ConfirmedAt: time.Unix(1, 0).UTC()}
	expectedChecksum, err := computeChecksum(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	snapshot.Jobs = []publicapi.JobRecord{{Job: []byte("job")}}
	path := filepath.Join(t.TempDir(), "tokens.json")
	if err := Save(path, snapshot, nil); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path, nil); err != nil || len(loaded.Jobs) != 1 {
		t.Fatalf("Load returned %d jobs and the error %v, expected 1 job", len(loaded.Jobs), err)
	}
	content, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(content, []byte(`"checksum":"`+expectedChecksum)) {
		t.Fatalf("the file has %s with the error %v, expected the checksum %s", content, err, expectedChecksum)
	}
	if err := os.WriteFile(path, bytes.Replace(content, []byte(`"job":"am9i"`), []byte(`"job":"am9j"`), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path, nil); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("Load of a modified job returned %v, expected a checksum error", err)
	}
}
