package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// observedWrite is a write with the gets of its value.
type observedWrite struct {
	timedOperation
	// proof is the operation that set deadline: the write itself, or the get that returned first.
	proof *Operation
	// lastRead is the get with the latest call, or nil.
	lastRead *Operation
}

// keyHistory holds the operations of one key, and runs the direct checks on them. These take
// O(n log n) time and name each violation, but they do not cover conditions or count unknown deletes.
type keyHistory struct {
	key        KeyIndex
	operations []Operation
	clockError time.Duration
	result     *Result

	// writes holds every write, sorted by value.
	writes []observedWrite
	// versioned holds the writes that took effect with a known version, sorted by it.
	versioned []*observedWrite
	// isViolated is set by reportViolation.
	isViolated bool
}

func (h *keyHistory) reportViolation(kind ViolationKind, description string, operations ...*Operation) {
	violation := Violation{Kind: kind, Key: h.key, Description: description}
	for index, operation := range operations {
		if operation != nil && !slices.Contains(operations[:index], operation) {
			violation.Operations = append(violation.Operations, *operation)
		}
	}
	h.result.addViolation(violation)
	h.isViolated = true
}

// getDeadline returns the latest time, on any machine's clock, at which operation can take effect.
func (h *keyHistory) getDeadline(operation *Operation) Time {
	if operation.Outcome == OutcomeUnknown || operation.Return > maxTime-Time(h.clockError) {
		return maxTime
	}
	return operation.Return.Add(h.clockError)
}

// runDirectChecks reports whether the history passed. Each check relies on the ones before it.
func (h *keyHistory) runDirectChecks() bool {
	if h.collectWrites(); h.isViolated {
		return false
	}
	h.checkValues()
	h.checkVersionOrder()
	return !h.isViolated
}

func (h *keyHistory) collectWrites() {
	for index := range h.operations {
		operation := &h.operations[index]
		if defect := findDefect(operation); defect != "" {
			h.reportViolation(ViolationMalformedHistory, defect, operation)
		} else if operation.IsWrite() {
			timed := timedOperation{operation, h.getDeadline(operation), 0}
			if operation.Outcome == OutcomeSaved {
				timed.observedVersion = operation.Version
			}
			h.writes = append(h.writes, observedWrite{timedOperation: timed, proof: operation})
		}
	}
	slices.SortFunc(h.writes, func(a, b observedWrite) int { return cmp.Compare(getPutValue(a), getPutValue(b)) })
	for index := 1; index < len(h.writes); index++ {
		previous, current := h.writes[index-1], h.writes[index]
		if previous.Kind == KindPut && previous.Value == current.Value {
			h.reportViolation(ViolationMalformedHistory, "two puts have the same value ID", previous.Operation, current.Operation)
		}
	}
}

// getPutValue returns zero for a delete, whose Value has no meaning.
func getPutValue(write observedWrite) ValueID {
	if write.Kind == KindPut {
		return write.Value
	}
	return 0
}

// findDefect describes what no correct recorder would write, or returns "".
func findDefect(operation *Operation) string {
	isWriteOutcome := operation.Outcome == OutcomeUnknown || operation.Outcome == OutcomeSaved ||
		operation.Outcome == OutcomeConflict || operation.Outcome == OutcomeFailed
	switch {
	case operation.Kind > KindDelete || operation.Condition > ConditionIfAbsent || operation.Outcome > OutcomeCorrupt:
		return "Kind, Condition or Outcome is out of range"
	case operation.IsWrite() != isWriteOutcome:
		return fmt.Sprintf("a %v cannot have the outcome %v", operation.Kind, operation.Outcome)
	case operation.IsSuccessful() && operation.Return < operation.Call:
		return "Return is before Call"
	case operation.Kind == KindPut && operation.Value == 0:
		return "a put has no value ID"
	case operation.Outcome == OutcomeOK && operation.Version == 0:
		return "a get returned a value without a version"
	}
	return ""
}

// checkValues matches each get with its put, and gives the put the get's version and deadline.
func (h *keyHistory) checkValues() {
	for index := range h.operations {
		read := &h.operations[index]
		if read.Outcome == OutcomeCorrupt {
			h.reportViolation(ViolationCorruptValue, "a get returned bytes that are not a value of this key", read)
		}
		if read.Outcome != OutcomeOK {
			continue
		}
		writeIndex := sort.Search(len(h.writes), func(i int) bool { return getPutValue(h.writes[i]) >= read.Value })
		if read.Value == 0 || writeIndex == len(h.writes) || h.writes[writeIndex].Value != read.Value {
			h.reportViolation(ViolationInventedValue, "a get returned a value that no put wrote", read)
			continue
		}
		h.matchRead(read, &h.writes[writeIndex])
	}
}

func (h *keyHistory) matchRead(read *Operation, write *observedWrite) {
	deadline := h.getDeadline(read)
	switch {
	case write.Outcome == OutcomeFailed || write.Outcome == OutcomeConflict:
		h.reportViolation(ViolationVisibleFailedWrite, "a get returned the value of a put that was refused", write.Operation, read)
	case deadline < write.Call:
		h.reportViolation(ViolationInventedValue, "a get returned a value before its put was called", read, write.Operation)
	case write.observedVersion != 0 && write.observedVersion != read.Version:
		h.reportViolation(ViolationDuplicateEffect, "one put has two versions", write.Operation, write.lastRead, read)
	default:
		write.observedVersion = read.Version
		if deadline < write.deadline {
			write.deadline, write.proof = deadline, read
		}
		if write.lastRead == nil || read.Call > write.lastRead.Call {
			write.lastRead = read
		}
	}
}

// successorSummary summarizes the writes from one index of keyHistory.versioned to its end.
type successorSummary struct {
	// earliest is the write with the least deadline, or nil if there is none.
	earliest *observedWrite
	// firstDeleteCall is the least Call of those that are deletes, and of all deletes without a version.
	firstDeleteCall Time
}

// checkVersionOrder compares the order of versions with the order of real time.
func (h *keyHistory) checkVersionOrder() {
	successors := h.sortByVersion()
	for index, write := range h.versioned {
		newer := successors[index+1].earliest
		if newer == nil {
			break
		}
		if next := h.versioned[index+1]; next.observedVersion == write.observedVersion {
			h.reportViolation(ViolationVersionOrder, "two writes have the same version", write.Operation, write.lastRead, next.Operation, next.lastRead)
		} else if newer.deadline < write.Call {
			h.reportViolation(ViolationVersionOrder, "a write has a lesser version than an earlier write", newer.Operation, newer.proof, write.Operation, write.proof)
		}
	}
	for index := range h.operations {
		read := &h.operations[index]
		if read.Outcome != OutcomeOK && read.Outcome != OutcomeNotFound {
			continue
		}
		// The last write that certainly took effect before the call is the one just before completedCount.
		completedCount := sort.Search(len(h.versioned), func(i int) bool { return successors[i].earliest.deadline >= read.Call })
		if completedCount == 0 {
			continue
		}
		completed := h.versioned[completedCount-1]
		isStale := read.Version < completed.observedVersion
		if read.Outcome == OutcomeNotFound {
			isStale = h.getDeadline(read) < successors[completedCount-1].firstDeleteCall
		}
		if isStale {
			h.reportViolation(classifyImpossibleOperation(read), "a get missed a write that took effect before its call", completed.Operation, completed.proof, read)
		}
	}
}

// sortByVersion sets h.versioned, and returns the summary of each of its suffixes, the empty one included.
func (h *keyHistory) sortByVersion() []successorSummary {
	summary := successorSummary{firstDeleteCall: maxTime}
	for index := range h.writes {
		write := &h.writes[index]
		if write.observedVersion != 0 {
			h.versioned = append(h.versioned, write)
		} else if write.Kind == KindDelete && (write.Outcome == OutcomeSaved || write.Outcome == OutcomeUnknown) {
			summary.firstDeleteCall = min(summary.firstDeleteCall, write.Call)
		}
	}
	slices.SortFunc(h.versioned, func(a, b *observedWrite) int { return cmp.Compare(a.observedVersion, b.observedVersion) })
	summaries := make([]successorSummary, len(h.versioned)+1)
	summaries[len(h.versioned)] = summary
	for index, write := range slices.Backward(h.versioned) {
		if summary.earliest == nil || write.deadline < summary.earliest.deadline {
			summary.earliest = write
		}
		if write.Kind == KindDelete {
			summary.firstDeleteCall = min(summary.firstDeleteCall, write.Call)
		}
		summaries[index] = summary
	}
	return summaries
}

// classifyImpossibleOperation names the violation that an operation without a linearization point shows.
func classifyImpossibleOperation(operation *Operation) ViolationKind {
	switch {
	case operation.IsWrite():
		return ViolationNotLinearizable
	case operation.Phase == PhaseFinalRead:
		return ViolationLostWrite
	case operation.Outcome == OutcomeNotFound:
		return ViolationFalseNotFound
	default:
		return ViolationStaleRead
	}
}
