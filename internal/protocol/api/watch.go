package api

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxProofAge is how long after its time a WatchProof may be sent. It leaves half a second of the promised 3 s for the way to the follower.
const MaxProofAge = 2500 * time.Millisecond

// ErrMaxWatchAge ends a watch that has lasted long enough for the follower's clock to drift from the node's.
var ErrMaxWatchAge = errors.New("the watch has reached its maximum age")

// WatchRequest asks to follow some keys.
type WatchRequest struct {
	// Keys are distinct.
	Keys []WatchedKey
	// Resume is a WatchProof.Resume of any node, or arbitrary bytes.
	Resume []byte
	// Client is that of an Origin.
	Client uint64
	// ConnectionSize is the memory that the follower's connection takes, in bytes.
	ConnectionSize int
	Follower       Follower
}

// WatchedKey is a key, and what the follower has of it.
type WatchedKey struct {
	Key string
	// KnownVersion counts only with HasKnownVersion. Zero means that the key is absent.
	KnownVersion    wire.Version
	HasKnownVersion bool
}

// Follower receives the events of one watch on the event loop. Its methods must neither block nor call the node.
type Follower interface {
	// HandleChange receives a state of the key at keyIndex that is newer than the last one, and than the start of the watch.
	HandleChange(keyIndex int, state *KeyState)
	// HandleCurrent follows the changes that proof covers.
	HandleCurrent(proof WatchProof)
	// HandleEnd is the last call. err is ErrUnavailable for shard, ErrOverloaded or ErrMaxWatchAge.
	HandleEnd(err error, shard wire.ShardID)
}

// KeyState is the result of one linearizable read, which all followers of the key on a node share.
type KeyState struct {
	Key string
	// Version is zero if the key is absent.
	Version wire.Version
	// Value and Attachment belong to the followers, so that they can encode a state once and then release the value.
	Value      []byte
	Attachment any
}

// WatchProof says that each key's last state, or else its known version, was current at some time from AsOf on.
type WatchProof struct {
	// AsOf counts from the start of the watch.
	AsOf time.Duration
	// Resume is valid only during the call.
	Resume []byte
}

// WatchStatus describes the followers of a node.
type WatchStatus struct {
	FollowerCount, KeyCount int
	// ByteCount estimates the memory of the followed keys and their values.
	ByteCount int
	// QueuedReadCount is the number of keys that wait for the budget of reads.
	QueuedReadCount int
	// The remaining fields are counters. ResumedKeys counts the keys that needed no first read because of WatchRequest.Resume.
	Changes, Reads, ResumedKeys           uint64
	Polls, RelayedPolls                   uint64
	Refusals, Evictions, UnavailableCount uint64
}
