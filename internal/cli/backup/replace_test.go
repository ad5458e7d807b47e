package backup

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestReplacementIsCheckedAtEveryShardCount(t *testing.T) {
	for _, shardCount := range []int{1, 128, config.MaxShardCount} {
		summary := Summary{ClusterID: "cluster", StartedAt: time.Unix(1_800_000_000, 0), ShardVersions: map[int]uint64{}}
		for shard := range shardCount {
			summary.ShardVersions[shard] = math.MaxUint64
		}
		var content bytes.Buffer
		output, err := newWriter(&content)
		if err != nil {
			t.Fatal(err)
		}
		output.summary = summary
		if err := output.finish(); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "backup")
		if err := os.WriteFile(path, content.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}

		later, earlier := summary, summary
		later.StartedAt, earlier.StartedAt = summary.StartedAt.Add(time.Hour), summary.StartedAt.Add(-time.Hour)
		if err := checkReplacement(path, summary, later, false); err != nil {
			t.Errorf("shardCount %d: a later backup was refused: %v", shardCount, err)
		}
		if err := checkReplacement(path, Summary{}, earlier, true); err == nil || !strings.Contains(err.Error(), "newer backup") {
			t.Errorf("shardCount %d: an earlier backup got error %v, expected a refusal that names the newer backup", shardCount, err)
		}
	}
}
