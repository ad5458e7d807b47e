package history

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// reducedHistory is linearizable if and only if the history of its key is. journal/history-checking.md
// has the argument for each rule.
type reducedHistory struct {
	// chain holds the writes with a known version, each followed by the last get of its value. Every
	// linearization has them in this order.
	chain []timedOperation
	// unordered holds the other operations that must be linearized: "not found" answers, conflicts, and
	// saved writes whose version nobody saw.
	unordered []timedOperation
	// optional holds the unknown writes that no get observed. Each takes effect at most once.
	optional []timedOperation
}

func (r *reducedHistory) countOperations() int {
	return len(r.chain) + len(r.unordered) + len(r.optional)
}

// reduce requires that runDirectChecks passed.
func (h *keyHistory) reduce() reducedHistory {
	reduced := reducedHistory{chain: make([]timedOperation, 0, 2*len(h.versioned))}
	hasCondition := false
	// The gets of one value give two constraints: its put took effect before the first of them returned, which
	// is in the put's deadline, and it was not replaced before the last of them was called.
	for _, write := range h.versioned {
		hasCondition = hasCondition || write.Condition != ConditionNone
		reduced.chain = append(reduced.chain, write.timedOperation)
		if write.lastRead != nil {
			reduced.chain = append(reduced.chain, timedOperation{Operation: write.lastRead, deadline: h.getDeadline(write.lastRead)})
		}
	}
	reduced.unordered = h.collectMinimalObservers()
	for _, write := range h.writes {
		switch {
		case write.observedVersion != 0:
		case write.Outcome == OutcomeSaved:
			reduced.unordered = append(reduced.unordered, write.timedOperation)
		case write.Outcome == OutcomeUnknown && (write.Kind == KindPut || write.Condition != ConditionIfAbsent):
			reduced.optional = append(reduced.optional, write.timedOperation)
		}
	}
	// An unobserved write can only be needed to explain a "not found", a conflict or a condition that held.
	if !hasCondition && !slices.ContainsFunc(reduced.unordered, func(operation timedOperation) bool {
		return operation.isObserver() || operation.Condition != ConditionNone
	}) {
		reduced.optional = nil
	}
	return reduced
}

// collectMinimalObservers returns the "not found" answers and the conflicts, without those whose interval
// contains the interval of another with the same predicate: both can share one linearization point.
func (h *keyHistory) collectMinimalObservers() []timedOperation {
	var observers []timedOperation
	for index := range h.operations {
		if operation := &h.operations[index]; operation.Outcome == OutcomeNotFound || operation.Outcome == OutcomeConflict {
			observers = append(observers, timedOperation{Operation: operation, deadline: h.getDeadline(operation)})
		}
	}
	slices.SortFunc(observers, func(a, b timedOperation) int {
		return cmp.Or(comparePredicates(a, b), cmp.Compare(b.Call, a.Call), cmp.Compare(a.deadline, b.deadline))
	})
	minimal := observers[:0]
	for _, observer := range observers {
		if last := len(minimal) - 1; last < 0 || comparePredicates(minimal[last], observer) != 0 || observer.deadline < minimal[last].deadline {
			minimal = append(minimal, observer)
		}
	}
	return minimal
}

// comparePredicates returns zero only if the two observers are possible in the same states.
func comparePredicates(a, b timedOperation) int {
	return cmp.Or(cmp.Compare(a.Outcome, b.Outcome), cmp.Compare(a.Condition, b.Condition), cmp.Compare(getExpectedVersion(a), getExpectedVersion(b)))
}

func getExpectedVersion(operation timedOperation) wire.Version {
	if operation.Condition == ConditionIfVersion {
		return operation.ExpectedVersion
	}
	return 0
}
