// Package env is the boundary between the protocol code and the outside world.
//
// The protocol code of a node is a single-threaded state machine. It starts no goroutine, never blocks,
// and reads no clock or random source other than those in its Env. The implementation of an Env runs one
// callback at a time, and never runs a callback inside the call that registered it. Production implements
// an Env with sockets and Pebble, and the simulator with an event queue, so one seed replays a cluster.
package env

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Env is everything that one process start of one node can observe or affect.
type Env struct {
	Clock   Clock
	Network Network
	Disk    Disk
	// Random draws from the operating system in production, because it decides placement.
	Random *rand.Rand
	Logger *slog.Logger
}

// Clock tells the time and schedules callbacks.
type Clock interface {
	// Now returns the monotonic time since an arbitrary origin. It is always positive.
	Now() time.Duration
	// GetWallTime returns the wall clock, which may be wrong and may step in either direction.
	GetWallTime() time.Time
	// GetSlew returns how far Now is ahead of the hardware's clock, relative to an arbitrary origin. NTP corrects the wall
	// clock by changing its rate, by up to 8.3% with chrony's defaults, and that changes the rate of Now too.
	GetSlew() time.Duration
	// RunAfter runs callback once, no earlier than delay from now.
	RunAfter(delay time.Duration, callback func()) Timer
	// RunAfterBatch runs callback once the events that are ready now have been handled, and before the
	// messages that they sent leave the node. Callbacks run in order, and may register further ones.
	RunAfterBatch(callback func())
}

// Timer is a scheduled callback.
type Timer interface {
	// Stop guarantees that the callback does not start after this call. It may be called at any time.
	Stop()
}

// MaxMessageSize limits the payload of Network.Send.
const MaxMessageSize = 64 << 20

// Network carries messages between the nodes of the roster.
type Network interface {
	// Send queues payload for another node, and never blocks. A message may be lost, delayed, reordered or
	// duplicated, but it arrives whole and from an authenticated sender. Neither the caller nor the network
	// modifies payload afterwards, so one slice may be sent to many nodes.
	Send(to wire.NodeID, payload []byte)
	// ProbeStream runs onOpen at most once, after a new stream to another node has completed its handshakes. That
	// stream carries no message, so the result depends neither on the bandwidth nor on queued messages.
	ProbeStream(to wire.NodeID, onOpen func())
	// SetRoster replaces the set of peers. Traffic from other nodes, addresses or keys is dropped.
	SetRoster(nodes []wire.Node)
	// UpdateKeys is SetRoster for a roster with the same IDs and addresses as the last one, in which only the nodes at
	// changedIndexes may have other keys.
	UpdateKeys(nodes []wire.Node, changedIndexes []int)
}

// ErrNotFound is the result of reading a key that the disk does not have.
var ErrNotFound = errors.New("key is not on the disk")

// ErrDamaged is the result of reading a key whose stored bytes fail the disk's checksum.
var ErrDamaged = errors.New("the stored value is damaged")

// CopyKeyPrefix starts the keys of copies. Their readers verify a digest, and peers can restore them.
const CopyKeyPrefix = "o"

// Disk is an ordered key-value store. Callers do not modify a slice after passing it in, and own the
// slices that they receive.
type Disk interface {
	// GetID returns the ID of the data directory, which is durable before the node starts.
	GetID() wire.DiskID
	// Write applies mutations atomically, after all earlier writes. A crash loses a suffix of the writes
	// that are not yet durable. If onDurable is not nil, the write is synced, and onDurable runs once this
	// write and all earlier ones are durable; callbacks run in the order of the writes. With no mutations,
	// Write only waits for earlier writes. If a write or a sync fails, no later onDurable ever runs, and the
	// node stops.
	Write(mutations []Mutation, onDurable func())
	// Read passes the value of key to done, or ErrNotFound, ErrDamaged, or another error if the read fails or
	// too many reads are queued. It reflects at least every write whose onDurable has run.
	Read(key []byte, done func(value []byte, err error))
	// Scan visits the keys that start with prefix, in order. It blocks, so it is for start-up only.
	Scan(prefix []byte, visit func(key, value []byte) error) error
	// SetDamageHandler registers onDamage, which runs after the disk has repaired damage between two keys, inclusive.
	// Copies in that range may then be missing or have other bytes. Until the writes of onDamage are durable, each
	// start repeats the call. The loss of any other key stops the node.
	SetDamageHandler(onDamage func(firstKey, lastKey []byte))
	// IsVerifying reports that the disk has not verified its checksums since the start or for too long, or has damage to report.
	IsVerifying() bool
	// IsOverloaded reports that free space is low or the write queue is long or stalled. The node then
	// declines new copies, and avoids new groups.
	IsOverloaded() bool
	// IsQueueFull reports that the queued writes exceed their memory budget during a slow sync. Write can neither
	// block nor refuse, so the node then drops every message, including its own.
	IsQueueFull() bool
	// GetSpaceLevel returns the result of a recent measurement of free space.
	GetSpaceLevel() SpaceLevel
	// IsNearlyFull reports that at most a few times the reserve is free. A full disk alternates between two levels.
	IsNearlyFull() bool
	// HasSpaceFor reports that a write of byteCount bytes leaves space for logs and for a compaction.
	HasSpaceFor(byteCount int) bool
	// FitsInFreeSpace reports that a write of byteCount bytes succeeds, although it may leave no such space.
	FitsInFreeSpace(byteCount int) bool
}

// SpaceLevel compares the free space of a Disk with its reserve, which is for logs and for freeing space.
type SpaceLevel uint8

// The levels of free space.
const (
	SpaceSufficient SpaceLevel = iota
	// SpaceLow means that only the reserve is free.
	SpaceLow
	// SpaceVeryLow means that most of the reserve is used too. The rest is only for freeing space.
	SpaceVeryLow
	// SpaceExhausted means that no space remains even for that.
	SpaceExhausted
)

// MutationKind selects the effect of a Mutation.
type MutationKind uint8

// The kinds of mutation.
const (
	// MutationSet stores Value under Key.
	MutationSet MutationKind = iota
	// MutationDelete removes Key.
	MutationDelete
	// MutationDeleteRange removes the keys from Key up to, but not including, End.
	MutationDeleteRange
)

// Mutation is one change to a Disk.
type Mutation struct {
	Kind  MutationKind
	Key   []byte
	Value []byte
	End   []byte
	// DeletedSize is the size of the value that a MutationDelete removes, or zero. It only schedules compactions.
	DeletedSize uint32
}
