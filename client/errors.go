package client

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// Problem is an error response of a node. Its Type is stable. Use errors.As to obtain it.
type Problem = publicapi.Problem

// Errors that a node reports. Test for them with errors.Is.
var (
	// ErrNotFound means that the cluster has proved the key absent.
	ErrNotFound error = publicapi.ErrKeyNotFound
	// ErrConflict means that the key's version did not satisfy IfVersion or IfAbsent.
	ErrConflict error = publicapi.ErrPreconditionFailed
	// ErrUnauthenticated means that the token is missing, unknown, revoked or expired.
	ErrUnauthenticated error = publicapi.ErrUnauthenticated
	// ErrForbidden means that the token's roles or key prefix do not allow the request.
	ErrForbidden error = publicapi.ErrForbidden
	// ErrInvalidKey means that the key is empty or longer than MaxKeySize.
	ErrInvalidKey error = publicapi.ErrInvalidKey
	// ErrValueTooLarge means that the value is longer than MaxValueSize.
	ErrValueTooLarge error = publicapi.ErrBodyTooLarge
	// ErrWriteCancelled means that the write ID was resolved as failed before the write took effect.
	ErrWriteCancelled error = publicapi.ErrWriteCancelled
	// ErrTooManyImports means that the token cannot start another import until one of its open ones ends.
	ErrTooManyImports error = publicapi.ErrTooManyImports
	// ErrCursorExpired means that the change feed lacks a change after the cursor. Start again with a new cursor.
	ErrCursorExpired error = publicapi.ErrCursorExpired
	// ErrInvalidCursor means that the cursor is damaged, or is that of another cluster or of other prefixes.
	ErrInvalidCursor error = publicapi.ErrInvalidCursor
	// ErrWriteIDReused means that the write ID was used for a different request on the same key.
	ErrWriteIDReused error = publicapi.ErrWriteIDReused
	// ErrWriteIDExpired means that the write can no longer take effect. Whether it once did is not known.
	ErrWriteIDExpired error = publicapi.ErrWriteIDExpired
)

// Errors that the client itself reports.
var (
	// ErrNotModified means that the version passed to GetIfChanged or GetManyIfChanged is still current.
	ErrNotModified = errors.New("the known version is still current")
	// ErrUnavailable means that the context ended before any node gave a final answer. The error also
	// wraps the context's error.
	ErrUnavailable = errors.New("no node gave a final answer")
	// ErrClusterChanged means that the client has moved to a successor cluster. A write may be saved only in the
	// predecessor, so read its key. Listings, scans, imports and feeds that the predecessor has begun need a new Client.
	ErrClusterChanged = errors.New("the client has moved to a successor cluster")
	// ErrClosed means that the Client or the Watch was closed.
	ErrClosed = errors.New("the client is closed")
)
