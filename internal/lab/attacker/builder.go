package attacker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxRankedKeyCount limits the keys that count toward a shard's read share. Later ones spread evenly.
const maxRankedKeyCount = 100_000

// KeyRange is the names from Start up to, but not including, End.
type KeyRange struct{ Start, End string }

// SnapshotBuilder joins the layout with the popularity of the keys. It is safe for concurrent use.
type SnapshotBuilder struct {
	scenario   scenario.Scenario
	shardCount int
	keys       keyspace.Keyspace
	ranking    keyspace.Zipf
	prefixes   []string
	mutex      sync.Mutex
	entries    map[history.KeyIndex]adminapi.LayoutEntry
}

// NewSnapshotBuilder returns a builder with no layout entries.
func NewSnapshotBuilder(s scenario.Scenario, shardCount int) *SnapshotBuilder {
	builder := &SnapshotBuilder{
		scenario: s, shardCount: shardCount, entries: map[history.KeyIndex]adminapi.LayoutEntry{},
		keys:    keyspace.Keyspace{Seed: s.Seed, PreloadedCount: s.Keys.Count},
		ranking: keyspace.NewZipf(s.Keys.Count, s.Workload.ZipfExponent),
	}
	for _, attack := range s.Attacks {
		builder.prefixes = append(builder.prefixes, attack.Prefixes...)
	}
	return builder
}

// GetKeyRanges returns the ranges to scan: the most-read keys, and the prefixes that the attacks name.
func (b *SnapshotBuilder) GetKeyRanges() []KeyRange {
	ranges := []KeyRange{{b.keys.GetName(0), b.keys.GetName(history.KeyIndex(b.scenario.Keys.SnapshotCount))}}
	for _, prefix := range b.prefixes {
		ranges = append(ranges, KeyRange{prefix, prefix + "\xff"})
	}
	return ranges
}

// AddEntries adds the result of a scan. It ignores keys that are not in the scenario's keyspace.
func (b *SnapshotBuilder) AddEntries(entries []adminapi.LayoutEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if key, isValid := b.keys.ParseName(string(entry.Key)); isValid {
			b.entries[key] = entry
		}
	}
}

// Build returns the snapshot. shards is indexed by shard.
func (b *SnapshotBuilder) Build(shards []adminapi.ShardStatus, cutoff time.Time) Snapshot {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	snapshot := Snapshot{Cutoff: cutoff, Objects: b.buildObjects()}
	for _, shard := range shards {
		snapshot.Groups = append(snapshot.Groups, Group{Members: shard.Members})
	}
	addReadShare := func(key history.KeyIndex, share float64) {
		snapshot.Groups[wire.GetShard(b.keys.GetName(key), b.shardCount)].ReadShare += share
	}
	for rank := range min(b.scenario.Keys.Count, maxRankedKeyCount) {
		addReadShare(history.KeyIndex(rank), b.ranking.GetShare(rank))
	}
	if hotKey := b.scenario.Workload.HotKey; hotKey != nil {
		for _, stage := range hotKey.Stages {
			addReadShare(b.keys.GetHotKey(), stage.ReadShare/float64(len(hotKey.Stages)))
		}
	}
	return snapshot
}

// buildObjects merges the keys of one page, which have the same holders.
func (b *SnapshotBuilder) buildObjects() (objects []Object) {
	indexByHolders := map[string]int{}
	for _, key := range slices.Sorted(maps.Keys(b.entries)) {
		entry := b.entries[key]
		hasChosenPrefix := slices.ContainsFunc(b.prefixes, func(prefix string) bool { return strings.HasPrefix(string(entry.Key), prefix) })
		for _, holders := range [][]wire.NodeID{entry.ValueHolders, entry.PageHolders} {
			if len(holders) == 0 {
				continue
			}
			holders = slices.Compact(slices.Sorted(slices.Values(holders)))
			identity := fmt.Sprint(holders)
			index, exists := indexByHolders[identity]
			if !exists {
				index, indexByHolders[identity] = len(objects), len(objects)
				objects = append(objects, Object{Holders: holders})
			}
			object := &objects[index]
			object.ReadShare += b.ranking.GetShare(int(key))
			object.HasChosenPrefix = object.HasChosenPrefix || hasChosenPrefix
			object.Keys = append(object.Keys, key)
		}
	}
	return objects
}
