package api

import "fmt"

// ErrFrozen refuses a write while wire.Succession.IsFrozen or AwaitsRetirement is set.
var ErrFrozen = fmt.Errorf("the cluster is frozen for a move between clusters: %w", ErrUnavailable)
