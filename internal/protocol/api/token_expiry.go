package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// UnverifiedExpiryError is the ErrNoClusterTime of a Token that has the required role, and whose expiry is within this node's TimeBounds.
type UnverifiedExpiryError struct{ Token wire.Token }

func (*UnverifiedExpiryError) Error() string { return ErrNoClusterTime.Error() }

func (*UnverifiedExpiryError) Unwrap() error { return ErrNoClusterTime }
