// Package attacker chooses the nodes to attack, from a snapshot of the layout and the popularity of keys.
package attacker

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxSharedObjects keeps an encoded snapshot within the size of one value.
	maxSharedObjects = 4000
	maxDecodedSize   = 64 << 20
)

// Snapshot is all that the attacker knows.
type Snapshot struct {
	// Cutoff is when the snapshot was complete.
	Cutoff time.Time `json:"cutoff"`
	// Groups is indexed by shard.
	Groups  []Group  `json:"groups"`
	Objects []Object `json:"objects"`
}

// Group is the group of one shard.
type Group struct {
	Members []wire.NodeID `json:"members"`
	// ReadShare is the share of all reads that the shard receives.
	ReadShare float64 `json:"read_share"`
}

// Object is a page or a value.
type Object struct {
	Holders []wire.NodeID `json:"holders"`
	// ReadShare is the share of all reads that need the object.
	ReadShare float64 `json:"read_share"`
	// HasChosenPrefix says that a key of the object has a prefix that an attack names.
	HasChosenPrefix bool               `json:"has_chosen_prefix,omitempty"`
	Keys            []history.KeyIndex `json:"-"`
}

// Encode returns the groups and the most valuable objects, without their keys.
func (s Snapshot) Encode() ([]byte, error) {
	s.Objects = slices.Clone(s.Objects)
	slices.SortStableFunc(s.Objects, func(left, right Object) int {
		if left.HasChosenPrefix == right.HasChosenPrefix {
			return cmp.Compare(right.ReadShare, left.ReadShare)
		}
		if left.HasChosenPrefix {
			return -1
		}
		return 1
	})
	s.Objects = s.Objects[:min(len(s.Objects), maxSharedObjects)]
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := json.NewEncoder(writer).Encode(s); err != nil {
		return nil, fmt.Errorf("encode snapshot: %w", err)
	}
	err := writer.Close()
	return buffer.Bytes(), err
}

// DecodeSnapshot is the inverse of Encode, for a cluster of nodeCount nodes.
func DecodeSnapshot(encoded []byte, nodeCount int) (Snapshot, error) {
	var snapshot Snapshot
	reader, err := gzip.NewReader(bytes.NewReader(encoded))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(reader, maxDecodedSize)).Decode(&snapshot)
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("decode snapshot: %w", err)
	}
	if len(snapshot.Groups) < 2 {
		return Snapshot{}, fmt.Errorf("snapshot has %d groups, expected at least 2", len(snapshot.Groups))
	}
	for _, target := range append(snapshot.getGroupTargets(), snapshot.getObjectTargets(false)...) {
		if len(target.nodes) > 0 && int(slices.Max(target.nodes)) >= nodeCount {
			return Snapshot{}, fmt.Errorf("snapshot names node %d in a cluster of %d nodes", slices.Max(target.nodes), nodeCount)
		}
	}
	return snapshot, nil
}

// GetShardCount returns the number of data shards.
func (s Snapshot) GetShardCount() int { return len(s.Groups) - 1 }

// FindDamage returns the data shards that have no majority, and the keys that have no copy of their page
// or value, if the layout is still that of the snapshot and blockedNodes are unreachable.
func (s Snapshot) FindDamage(blockedNodes []wire.NodeID) (shards []wire.ShardID, keys []history.KeyIndex) {
	isBlocked := map[wire.NodeID]bool{}
	for _, id := range blockedNodes {
		isBlocked[id] = true
	}
	isDisabled := func(t target) bool { return t.countMissing(func(id wire.NodeID) bool { return isBlocked[id] }) <= 0 }
	for index, target := range s.getGroupTargets() {
		if isDisabled(target) {
			shards = append(shards, wire.ShardID(index+1))
		}
	}
	for index, target := range s.getObjectTargets(false) {
		if isDisabled(target) {
			keys = append(keys, s.Objects[index].Keys...)
		}
	}
	return shards, keys
}

// target is a group or an object, which is disabled when requiredCount of its nodes are blocked.
type target struct {
	nodes         []wire.NodeID
	requiredCount int
	readShare     float64
}

func (t target) countMissing(isBlocked func(wire.NodeID) bool) int {
	missingCount := t.requiredCount
	for _, id := range t.nodes {
		if isBlocked(id) {
			missingCount--
		}
	}
	return missingCount
}

func (s Snapshot) getGroupTargets() (targets []target) {
	for _, group := range s.Groups[1:] {
		majority := placement.GetMajority(len(group.Members))
		targets = append(targets, target{group.Members, len(group.Members) - majority + 1, group.ReadShare})
	}
	return targets
}

func (s Snapshot) getObjectTargets(needsChosenPrefix bool) (targets []target) {
	for _, object := range s.Objects {
		if object.HasChosenPrefix || !needsChosenPrefix {
			targets = append(targets, target{object.Holders, len(object.Holders), object.ReadShare})
		}
	}
	return targets
}
