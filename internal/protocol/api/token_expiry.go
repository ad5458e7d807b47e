package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// UnverifiedExpiryError is the ErrNoClusterTime of a Token that has the required role, and has not expired by this node's wall clock.
type UnverifiedExpiryError struct{ Token wire.Token }

func (*UnverifiedExpiryError) Error() string { return ErrNoClusterTime.Error() }

func (*UnverifiedExpiryError) Unwrap() error { return ErrNoClusterTime }
