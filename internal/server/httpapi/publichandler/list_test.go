package publichandler

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

// scanModel has sorted keys. A deleted key still takes room in an index page, so a page may be empty.
type scanModel struct {
	keys                   []string
	isDeleted              map[string]bool
	shardCount, pageLength int
	scanCount              atomic.Int64
}

func (model *scanModel) scanShard(scan api.ScanRequest) (result api.ScanResult, err error) {
	model.scanCount.Add(1)
	visitedCount := 0
	for _, key := range model.keys {
		if key < scan.Start || !strings.HasPrefix(key, scan.Prefix) || wire.GetShard(key, model.shardCount) != scan.Shard {
			continue
		}
		if visitedCount++; visitedCount > model.pageLength || len(result.Entries) == scan.Limit {
			result.NextStart = key
			break
		}
		if !model.isDeleted[key] {
			result.Entries = append(result.Entries, api.ScanEntry{Key: key})
		}
	}
	return result, nil
}

func newScanModel(random *rand.Rand) *scanModel {
	model := &scanModel{isDeleted: map[string]bool{}, shardCount: 1 + random.IntN(8), pageLength: 1 + random.IntN(10)}
	deletedShare := []float64{0, 0.5, 0.98}[random.IntN(3)]
	for range random.IntN(500) {
		var key string
		for range 1 + random.IntN(5) {
			key += []string{"\x00", "\x01", "a", "\xff"}[random.IntN(4)]
		}
		model.keys, model.isDeleted[key] = append(model.keys, key), random.Float64() < deletedShare
	}
	slices.Sort(model.keys)
	model.keys = slices.Compact(model.keys)
	return model
}

func TestPagesListEveryKeyOnceInOrderAtBoundedCost(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		model, prefixes, limit := newScanModel(random), [][]string{{""}, {"a"}, {"\x00\x01", "\x01", "aa", "\xff\xff"}}[random.IntN(3)], 1+random.IntN(100)
		var listed []string
		for after, pageCount := "", 0; ; pageCount++ {
			page, err := listKeys(chainPrefixes(prefixes, model.scanShard), model.shardCount, after, limit)
			apitest.RequireNoError(t, err)
			if scanCount := model.scanCount.Swap(0); len(page.Keys) > limit || scanCount > int64(maxListRounds*model.shardCount) || pageCount > len(model.keys) {
				t.Fatalf("seed %d: page %d has %d keys for limit %d, and cost %d scans", seed, pageCount, len(page.Keys), limit, scanCount)
			}
			for _, key := range page.Keys {
				listed = append(listed, key.GetKey())
			}
			if page.NextAfter == nil {
				break
			}
			after = page.NextAfter.GetKey()
		}
		expected := slices.DeleteFunc(model.keys, func(key string) bool { return model.isDeleted[key] || !wire.HasAnyPrefix(key, prefixes) })
		if !slices.Equal(listed, expected) {
			t.Fatalf("seed %d: expected %q, got %q", seed, expected, listed)
		}
	}
}

func TestUnavailableShardFailsThePage(t *testing.T) {
	_, err := listKeys(func(scan api.ScanRequest) (api.ScanResult, error) {
		if scan.Shard == 2 {
			return api.ScanResult{}, api.ErrUnavailable
		}
		return api.ScanResult{}, nil
	}, 4, "", 10)
	if !errors.Is(err, api.ErrUnavailable) {
		t.Fatalf("expected ErrUnavailable, got %v", err)
	}
}
