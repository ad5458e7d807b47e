package api

import (
	"errors"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrCursorExpired means that the feed lacks a change after a cursor. The other errors wrap it, and name the cause.
var (
	ErrCursorExpired = errors.New("the cursor cannot be continued")
	ErrCursorTooOld  = fmt.Errorf("%w, because the shard no longer has the next change: it is older than the retention, the disks are nearly full, or a restore has dropped a lost page", ErrCursorExpired)
	ErrCursorReset   = fmt.Errorf("%w, because it is from before the shard was reset or has diverged", ErrCursorExpired)
	ErrChangeLost    = fmt.Errorf("%w, because no holder has the next change or its value", ErrCursorExpired)
)

// ChangesRequest continues Cursors, which are of distinct shards.
type ChangesRequest struct {
	Cursors []wire.ShardCursor
	// Prefixes has the form of wire.Token.GetPrefixes, and is the same in each request of a cursor.
	Prefixes []string
	// IncludesOverwritten adds the changes with IsOverwritten.
	IncludesOverwritten bool
	// MaxSize limits the bytes of keys and values. A shard's first change may exceed that, up to a few MiB in all.
	MaxSize int
	Origin  Origin
}

// Change is a wire.Change with its value, or a key that existed at the start of a cursor.
type Change struct {
	Key           string
	Version       wire.Version
	Value         []byte
	IsDeleted     bool
	IsOverwritten bool
	// IsCurrentKey means that Token and Time are not known.
	IsCurrentKey bool
	Token        wire.TokenTag
	Time         wire.Timestamp
}

// ShardChanges continues one cursor.
type ShardChanges struct {
	Changes []Change
	// Cursor follows Changes. After an error, it is that of the request.
	Cursor wire.ShardCursor
	// IsCaughtUp means that the cursor has read every current key, and every change that was acknowledged before the request.
	IsCaughtUp bool
	// ClockSteppedBackAt is when this node last saw the cluster time step back, or zero.
	ClockSteppedBackAt wire.Timestamp
	// Err wraps ErrCursorExpired or ErrUnavailable, or is ErrUnknownShard.
	Err error
}
