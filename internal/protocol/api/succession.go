package api

import "fmt"

// ErrFrozen refuses a write while wire.Succession.IsFrozen is set.
var ErrFrozen = fmt.Errorf("the cluster is frozen for a move to its successor: %w", ErrUnavailable)
