package backup

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestVersionBoundsLeaveOnlyUnorderedStatesToThePreference(t *testing.T) {
	newVersions := func(version uint64) map[int]uint64 { return map[int]uint64{1: version} }
	concurrent, unversioned := Summary{StartVersions: newVersions(5), ShardVersions: newVersions(9)}, Summary{StartVersions: newVersions(5)}
	for name, test := range map[string]struct {
		summary    Summary
		preference Preference
		first, end wire.Version
	}{
		"no write during the scan": {Summary{StartVersions: newVersions(5), ShardVersions: newVersions(5)}, "", 5, 5},
		"writes during the scan":   {concurrent, "", 6, 9},
		"survivors":                {concurrent, PreferSurvivors, 6, 6},
		"backup":                   {concurrent, PreferBackup, 9, 9},
		"unversioned":              {unversioned, "", 6, math.MaxUint64},
		"no counter at all":        {Summary{FinishedAt: time.Unix(1, 0)}, "", 0, math.MaxUint64},
		"archive with an import":   {Summary{StartVersions: newVersions(9), ShardVersions: newVersions(5)}, PreferBackup, 9, 9},
	} {
		if first, end := test.summary.GetVersionBounds(1, test.preference); first != test.first || end != test.end {
			t.Errorf("%s: got the bounds %d and %d, expected %d and %d", name, first, end, test.first, test.end)
		}
	}
}

func TestBackupWithAFastClockDoesNotReplaceANewerOne(t *testing.T) {
	newer := Summary{ClusterID: "cluster", StartedAt: time.Unix(1000, 0), StartVersions: map[int]uint64{1: 6}}
	older := Summary{ClusterID: "cluster", StartedAt: time.Unix(2000, 0), StartVersions: map[int]uint64{1: 5}}
	if err := checkReplacement(writeBackupFile(t, newer, nil), Summary{}, older, false); err == nil || !strings.Contains(err.Error(), "newer backup") {
		t.Errorf("the older backup got the error %v, expected a refusal that names the newer backup", err)
	}
	if err := checkReplacement(writeBackupFile(t, older, nil), Summary{}, newer, false); err != nil {
		t.Errorf("the newer backup was refused: %v", err)
	}
}
