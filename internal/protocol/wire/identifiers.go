// Package wire defines every value that is sent to a peer or written to a disk, and its encoding.
//
// Values are MessagePack tuples, so a change to the fields of a type changes the format, as docs/formats.md describes.
// A type only ever gains fields at its end: a value of an earlier format decodes with those fields zero, so zero must
// mean what that format meant. The commands and snapshot headers of formats 1 to 6 are the exception: package
// legacy has their types. Run "go generate ./internal/protocol/wire" after any change.
package wire

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
)

//go:generate go run ./generator

// Limits on what a client may store.
const (
	MaxKeySize   = 1024
	MaxValueSize = 1 << 20
)

// NodeID identifies a node in the roster. The ID of a removed node is never assigned again.
type NodeID uint16

// ShardID identifies a shard. Data shards are numbered from 1.
type ShardID uint16

// SystemShard holds the catalog: the roster, the tokens and the settings.
const SystemShard ShardID = 0

// Epoch numbers the successive groups of one shard, from 1.
type Epoch uint64

// Generation counts restores. It prefixes the versions after a restore, and the epochs of a shard that was reset.
type Generation uint32

// The positions of the generation in a version and in an epoch.
const (
	VersionGenerationShift = 40
	epochGenerationShift   = 32
)

// GetFirstEpoch returns the epoch of the first group of a shard that is reset in generation g.
func (g Generation) GetFirstEpoch() Epoch { return Epoch(g)<<epochGenerationShift + 1 }

// GetGeneration returns the generation of the shard's last reset, or zero.
func (e Epoch) GetGeneration() Generation { return Generation(e >> epochGenerationShift) }

// Version grows with each write of a key. Zero means that the key is absent.
type Version uint64

// GetGeneration returns the generation in which v was assigned.
func (v Version) GetGeneration() Generation { return Generation(v >> VersionGenerationShift) }

// ClusterID is drawn at random when a cluster is created.
type ClusterID [16]byte

// GroupID is drawn at random for each group.
type GroupID uint64

// Incarnation is drawn at random for each process start. It is never zero.
type Incarnation uint64

// DiskID is written when a data directory is first used.
type DiskID uint64

// Seed is drawn for each object: 16 bits of time, 111 random bits, and the flag IsFeedValue. It selects the object's
// holders and identifies its copies.
type Seed [16]byte

// Digest is a SHA-256 hash.
type Digest [32]byte

// Timestamp is a wall-clock time in milliseconds since the Unix epoch. Linearizability does not depend on it.
type Timestamp int64

// NewTimestamp truncates instant to milliseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMilli()) }

// ToTime converts t to a time in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t + duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Milliseconds())
}

// WriteID is a UUIDv7 that identifies one write of one key across all of its attempts.
type WriteID [16]byte

// MaxWriteIDLead is how far the time in a WriteID may be ahead of the cluster time.
const MaxWriteIDLead = 5 * time.Minute

// GetTimestamp returns the creation time in the first 48 bits of the UUID.
func (id WriteID) GetTimestamp() Timestamp {
	return Timestamp(binary.BigEndian.Uint64(id[:8]) >> 16)
}

// KeyHash is a public, non-cryptographic hash of a key.
type KeyHash uint64

// HashKey returns the XXH64 hash of key.
func HashKey(key string) KeyHash { return KeyHash(xxhash.Sum64String(key)) }

// GetShard returns the data shard of key, from 1 to shardCount.
func GetShard(key string, shardCount int) ShardID {
	return ShardID(uint64(HashKey(key))%uint64(shardCount)) + 1
}
