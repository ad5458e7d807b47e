package wire

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"time"
)

//msgp:vartuple ChangePosition Change ChangedKey Segment FeedUpdate RetainedValues ShardReference QueueBounds

// The bounds and the default of Settings.FeedRetention.
const (
	MinFeedRetention     = time.Second
	DefaultFeedRetention = time.Hour
	MaxFeedRetention     = 24 * time.Hour
)

// GetFeedRetention returns how long the shards keep their changes.
func (s *Settings) GetFeedRetention() time.Duration {
	return cmp.Or(s.FeedRetention, DefaultFeedRetention)
}

// ChangePosition is a point in the history of one shard's keys. Two states with the same position have the same keys,
// versions and values, unless Generation is zero.
type ChangePosition struct {
	// Generation rises wherever Sequence may repeat: at a reset, and at the report of a divergence. It is zero in a state
	// that may still apply entries of formats 1 to 6, which have no sequence numbers.
	Generation uint64
	// Sequence is that of the last change. A shard numbers its changes consecutively, in the order of their commits.
	Sequence uint64
}

// Change is one saved write or delete, or one key of an import or a restore.
type Change struct {
	Sequence uint64
	Record   Record
	// IsOverwritten marks a write that a later one of the same entry has replaced. Record has no value.
	IsOverwritten bool
	Token         TokenTag
	// Time is the Command.ProposedAt of its entry.
	Time Timestamp
}

// ChangedKey is what a watch needs of a Change.
type ChangedKey struct {
	Sequence uint64
	Key      KeyHash
	Time     Timestamp
}

// Segment is one row of a shard's segment table. Object holds the changes from FirstSequence to LastSequence.
type Segment struct {
	FirstSequence uint64
	LastSequence  uint64
	// LastTime is the time of the last change.
	LastTime Timestamp
	Object   Reference
	// OldestEpoch is the least epoch of Object and of the values that it refers to.
	OldestEpoch Epoch
	// CountedVersion, unless zero, is a version of the holder set in which no reachable one of them depended on leaving nodes.
	CountedVersion Version
}

// FeedUpdate moves or drops changes. It has no effect in another generation than Generation.
type FeedUpdate struct {
	Generation uint64
	// ExpiredSequence drops the changes up to it, except those in a segment that also has later ones.
	ExpiredSequence uint64
	// Segments each replace the oldest changes of the tail, or else the row that has the same element of ReplacedSeeds.
	Segments      []Segment
	ReplacedSeeds []Seed
	// CatalogVersion is that of the roster that placed the new objects. Below the floor, no new object is accepted.
	CatalogVersion Version
}

// GetTokenID returns the ID of the token that has the tag.
func (tag TokenTag) GetTokenID() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(tag)))
}

// RetainedValues is a disk record of a node's queue of superseded values, which the change feed may still refer to.
type RetainedValues struct {
	SupersededAt Timestamp
	Values       []ShardReference
}

// ShardReference is a reference to an object of Shard.
type ShardReference struct {
	Shard  ShardID
	Object Reference
}

// QueueBounds is the disk record that says which RetainedValues exist: those numbered from Head up to, but not including, End.
type QueueBounds struct {
	Head, End uint64
}

// IsFeedValue reports that the object was stored for a write or an import, so that a Change may refer to it.
func (seed Seed) IsFeedValue() bool { return seed[len(seed)-1]&1 != 0 }

// SetFeedValue sets the result of IsFeedValue.
func (seed *Seed) SetFeedValue(isFeedValue bool) {
	if seed[len(seed)-1] &^= 1; isFeedValue {
		seed[len(seed)-1] |= 1
	}
}

// IsOutsideRetention reports that t is over retention before now. A time that is as far ahead came from a wrong clock,
// and would otherwise keep everything after it from expiring.
func (t Timestamp) IsOutsideRetention(now Timestamp, retention time.Duration) bool {
	return t.Add(retention) < now || t > now.Add(retention+MaxClockSkew)
}
