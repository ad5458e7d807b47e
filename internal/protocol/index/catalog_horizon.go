package index

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// HorizonKey is the key of the Horizon in the system shard.
const HorizonKey = "horizon"

// Horizon says which tombstones of tokens and holders the catalog has dropped. A copy from before Version may lack
// those deletions, so it is replaced and not updated.
type Horizon struct {
	Version wire.Version
	// KeptTokens are those of the cluster file, which every start loads again unless they have a tombstone.
	KeptTokens []wire.Digest
}

// EncodeRecord returns the record whose commit drops the tombstones.
func (horizon Horizon) EncodeRecord() wire.Record {
	record := wire.Record{Key: HorizonKey, Inline: binary.BigEndian.AppendUint64(nil, uint64(horizon.Version))}
	for _, hash := range horizon.KeptTokens {
		record.Inline = append(record.Inline, hash[:]...)
	}
	return record
}

// DecodeHorizon returns the zero horizon for nil, or a record with another key.
func DecodeHorizon(record *wire.Record) (horizon Horizon) {
	const versionSize, hashSize = 8, len(wire.Digest{})
	if record == nil || record.Key != HorizonKey || len(record.Inline)%hashSize != versionSize {
		return horizon
	}
	horizon.Version = wire.Version(binary.BigEndian.Uint64(record.Inline))
	for hash := range slices.Chunk(record.Inline[versionSize:], hashSize) {
		horizon.KeptTokens = append(horizon.KeptTokens, wire.Digest(hash))
	}
	return horizon
}

// DropsRecord reports whether record is one of the dropped tombstones.
func (horizon Horizon) DropsRecord(record *wire.Record) bool {
	if !record.IsTombstone || record.Version > horizon.Version {
		return false
	}
	hash, isToken := strings.CutPrefix(record.Key, TokenKeyPrefix)
	return strings.HasPrefix(record.Key, HolderKeyPrefix) ||
		isToken && !slices.ContainsFunc(horizon.KeptTokens, func(kept wire.Digest) bool { return string(kept[:]) == hash })
}

// storeCatalogRecord is storeRecord, except that a horizon drops its tombstones and never decreases.
func (s *State) storeCatalogRecord(record *wire.Record) {
	if horizon := DecodeHorizon(record); horizon.Version != 0 {
		if horizon.Version < DecodeHorizon(s.FindRecent(HorizonKey)).Version {
			return
		}
		for _, stored := range s.selectDroppedRecords(horizon) {
			s.deleteRecord(stored)
		}
	}
	s.storeRecord(record)
}

func (s *State) selectDroppedRecords(horizon Horizon) (dropped []*wire.Record) {
	s.visitRecent("", "", func(stored *wire.Record) {
		if horizon.DropsRecord(stored) {
			dropped = append(dropped, stored)
		}
	})
	return dropped
}
