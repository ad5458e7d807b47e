package plan

import (
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"
	"time"
)

var fullScale = Input{
	NodeCount: 4096, ZoneCount: 3, KeyCount: 200e6, KeySize: 64, ValueSize: 1000, ReadRate: 150_000, WriteRate: 5000,
	EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour,
}

func TestFullScale(t *testing.T) {
	result, err := Calculate(fullScale)
	expected := Sizes{
		NodeCount: 4096, ZoneCount: 3, BlockedPercent: 10, DownCount: 492, ShardCount: 128, GroupSize: 37, Majority: 19, RollbackLimit: 6,
		RecoveryQuorum: 25, HandoverQuorum: 31, ZoneMemberLimit: 13, CopyCount: 16, RequiredCopyCount: 16,
	}
	if err != nil || result.Sizes != expected || result.DefaultShards != nil {
		t.Fatalf("expected %+v, got %+v and error %v", expected, result, err)
	}
	if odds := result.Odds.ZoneLossStall; odds < 6e-4 || odds > 8e-4 || len(result.Warnings) > 0 {
		t.Errorf("the loss of a zone stalls a shard with odds of %g, expected 0.0007 from the crashes; the warnings are %q", odds, result.Warnings)
	}
	if disk := result.Resources.TotalDiskBytes; disk < 3.2e12 || disk > 4.2e12 {
		t.Errorf("expected a little over 16 copies of 200 GB, got %g bytes", disk)
	}
}

func TestGrownClusterIsComparedWithNewCluster(t *testing.T) {
	input := fullScale
	input.ShardCount = 2
	result, err := Calculate(input)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := result.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"has 128 shards", "64 times the keys", "would get 2500 writes/s", "exceeds 16 MiB"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("expected %q in:\n%s", expected, &text)
		}
	}
}

func TestFurtherFaultsHaveACostOrNeedMoreZones(t *testing.T) {
	input := fullScale
	input.Faults.BlockedPercent = 15
	result, err := Calculate(input)
	var text strings.Builder
	if err = errors.Join(err, result.WriteText(&text)); err != nil || !strings.Contains(text.String(), "groups of 63 members, and the default ones 37") {
		t.Errorf("got error %v and:\n%s", err, &text)
	}
	input.Faults.HasZoneLoss = true
	if _, err := Calculate(input); err == nil || !strings.Contains(err.Error(), "needs more zones") {
		t.Errorf("got error %v, expected one that asks for more zones", err)
	}
}

func TestEveryValidSizeHasFiniteFigures(t *testing.T) {
	for nodeCount := 1; nodeCount <= 300; nodeCount++ {
		for _, zoneCount := range []int{1, min(3, nodeCount), nodeCount} {
			input := fullScale
			input.NodeCount, input.ZoneCount, input.KeyCount = nodeCount, zoneCount, int64(nodeCount-1)
			result, err := Calculate(input)
			if err != nil {
				t.Fatal(err)
			}
			// JSON has no encoding for NaN or an infinity.
			if _, err := json.Marshal(result); err != nil || zoneCount == 1 && result.Odds.ZoneLossStall < 0.999 {
				t.Fatalf("%d nodes in %d zones: got %+v and error %v", nodeCount, zoneCount, result, err)
			}
		}
	}
}

func TestInvalidInputIsNamed(t *testing.T) {
	input := fullScale
	input.NodeCount, input.ReadRate = 0, math.NaN()
	if _, err := Calculate(input); err == nil || !strings.Contains(err.Error(), "node count is 0") || !strings.Contains(err.Error(), "read rate is NaN") {
		t.Errorf("got error %v", err)
	}
}
