package history

import (
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	minTime Time = math.MinInt64
	maxTime Time = math.MaxInt64
)

// keyState is the sequential specification of one key. It holds no value: checkValues has already proven
// that each version has one value.
type keyState struct {
	// version is the key's version if isVersionKnown is set. Otherwise the last write's version was never
	// reported, and is some greater number.
	version        wire.Version
	isVersionKnown bool
	isPresent      bool
}

// timedOperation is an operation with what the rest of the history says about it.
type timedOperation struct {
	*Operation
	// deadline is the latest linearization point, with the clock error included.
	deadline Time
	// observedVersion is Version, or else the version with which a get returned this put's value.
	observedVersion wire.Version
}

// isObserver reports whether the operation only constrains the state, and does not change it.
func (o timedOperation) isObserver() bool { return !o.IsWrite() || o.Outcome == OutcomeConflict }

// apply returns the state after operation, and whether operation is possible in state s. An unknown write
// is treated as one that takes effect.
func (s keyState) apply(operation timedOperation) (keyState, bool) {
	isAtVersion := func(version wire.Version) bool { return s.isPresent && s.isVersionKnown && s.version == version }
	switch operation.Outcome {
	case OutcomeOK:
		return s, isAtVersion(operation.Version)
	case OutcomeNotFound:
		return s, !s.isPresent
	case OutcomeConflict:
		if operation.Condition == ConditionIfAbsent {
			return s, s.isPresent
		}
		return s, operation.Condition == ConditionIfVersion && !isAtVersion(operation.ExpectedVersion)
	default:
	}
	next := keyState{version: s.version, isPresent: operation.Kind == KindPut}
	if operation.Condition == ConditionIfAbsent && s.isPresent {
		return s, false
	}
	if operation.Condition == ConditionIfVersion {
		mayMatch := s.isPresent && !s.isVersionKnown && s.version < operation.ExpectedVersion
		if !mayMatch && !isAtVersion(operation.ExpectedVersion) {
			return s, false
		}
		next.version = operation.ExpectedVersion
	}
	if operation.observedVersion != 0 {
		if operation.observedVersion <= next.version {
			return s, false
		}
		next.version, next.isVersionKnown = operation.observedVersion, true
	}
	return next, true
}
