package bench

import (
	"context"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Store is the client of a running cluster whose servers are on this machine. It is safe for concurrent use.
type Store interface {
	GetName() string
	// GetProcessIDs returns the PID of every server.
	GetProcessIDs() []int
	// Read is linearizable. It returns an error if the cluster gave no answer before ctx ended.
	Read(ctx context.Context, key string, isHead bool) (ReadReply, error)
	// Write returns a valid reply also with an error, which explains OutcomeFailed or OutcomeUnknown.
	Write(ctx context.Context, request WriteRequest) (WriteReply, error)
	// GetRequestCount returns the number of requests sent so far, including hedges and retries.
	GetRequestCount() uint64
	// PrepareLeaderPause returns the PID of the leader that orders the writes of key. Unless it returns an
	// error, the caller calls finishPause once that process runs again.
	PrepareLeaderPause(ctx context.Context, key string) (processID int, finishPause func(), err error)
	Close()
}

// ReadReply is the state of a key. Version is zero if the key is absent, and Value is nil for a head.
type ReadReply struct {
	Version wire.Version
	Value   []byte
}

// WriteRequest is a put of Value, or an unconditional delete if Value is nil.
type WriteRequest struct {
	Key             string
	Value           []byte
	Condition       history.Condition
	ExpectedVersion wire.Version
}

// WriteReply is the result of a write. Version is zero unless the write created a version.
type WriteReply struct {
	Outcome history.Outcome
	Version wire.Version
}
