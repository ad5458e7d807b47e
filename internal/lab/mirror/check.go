package mirror

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxClockError allows for the difference between the cluster time and this machine's clock.
const maxClockError = 500 * time.Millisecond

// Change is one change that the mirror has.
type Change struct {
	Key     history.KeyIndex
	Version wire.Version
	// Value is zero for a deletion, an overwritten value, and bytes that no write generated.
	Value                    history.ValueID
	IsDeleted, IsOverwritten bool
	// ArchivedAt is when the mirror was first seen to have it durably. Before that, it claimed to be complete until ClaimedUntil.
	ArchivedAt, ClaimedUntil history.Time
}

// Gap is a period that the mirror reports as missing.
type Gap struct{ From, Until history.Time }

// ViolationKind names a way to break C1 or C2.
type ViolationKind string

// The kinds of violations. The last two break C2, and the others C1.
const (
	ViolationOrder       ViolationKind = "repeated or reordered change"
	ViolationWrongChange ViolationKind = "change that differs from its write"
	ViolationUnwritten   ViolationKind = "change of a failed write, or of none"
	ViolationLastOmitted ViolationKind = "omitted value that nothing overwrote"
	ViolationMissing     ViolationKind = "saved change that is missing outside any reported gap"
	ViolationFalseClaim  ViolationKind = "change that arrived after the mirror claimed to have it"
)

// Result is the outcome of Check.
type Result struct {
	ViolationCounts map[ViolationKind]int
	// FirstViolation describes one of them.
	FirstViolation string
	// Lags has the time from the acknowledgement of each write of the load to its arrival, in ascending order.
	Lags []time.Duration
	// SavedCount counts the saved writes, and GapCount those of them that are missing within a gap.
	SavedCount, GapCount int
}

type checker struct {
	Result
	gaps []Gap
}

// Check compares changes, in the order of their arrival, with all operations since the mirror's start.
func Check(operations []history.Operation, changes []Change, gaps []Gap) Result {
	operationsByKey, changesByKey := map[history.KeyIndex][]*history.Operation{}, map[history.KeyIndex][]Change{}
	for index := range operations {
		operationsByKey[operations[index].Key] = append(operationsByKey[operations[index].Key], &operations[index])
	}
	for _, change := range changes {
		changesByKey[change.Key] = append(changesByKey[change.Key], change)
		if _, exists := operationsByKey[change.Key]; !exists {
			operationsByKey[change.Key] = nil
		}
	}
	c := &checker{Result: Result{ViolationCounts: map[ViolationKind]int{}}, gaps: gaps}
	for key, keyOperations := range operationsByKey {
		c.checkKey(keyOperations, changesByKey[key])
	}
	slices.Sort(c.Lags)
	return c.Result
}

func (c *checker) addViolation(kind ViolationKind, subject any) {
	if c.ViolationCounts[kind]++; c.FirstViolation == "" {
		c.FirstViolation = fmt.Sprintf("%s: %+v", kind, subject)
	}
}

func (c *checker) checkKey(operations []*history.Operation, changes []Change) {
	byVersion, byValue := map[wire.Version]int{}, map[history.ValueID]int{}
	for index, change := range changes {
		if index > 0 && change.Version <= changes[index-1].Version {
			c.addViolation(ViolationOrder, change)
		}
		if change.IsOverwritten && index == len(changes)-1 {
			c.addViolation(ViolationLastOmitted, change)
		}
		byVersion[change.Version], byValue[change.Value] = index, index
	}
	isExplained, puts := make([]bool, len(changes)), map[history.ValueID]*history.Operation{}
	var unknownWrites []*history.Operation
	for _, operation := range operations {
		if operation.Kind == history.KindPut {
			puts[operation.Value] = operation
		}
		if operation.IsWrite() && operation.Outcome == history.OutcomeUnknown {
			unknownWrites = append(unknownWrites, operation)
		} else if operation.Outcome == history.OutcomeSaved {
			index, exists := byVersion[operation.Version]
			if operation.Version == 0 {
				index, exists = byValue[operation.Value]
			}
			if c.SavedCount++; exists {
				isExplained[index] = true
				c.checkSavedWrite(operation, changes[index])
			} else if c.isInGap(operation.Call, operation.Return) {
				c.GapCount++
			} else {
				c.addViolation(ViolationMissing, operation)
			}
		}
	}
	// A read proves that an unknown write took effect, and that its commit did not overwrite it.
	for _, read := range operations {
		put := puts[read.Value]
		if read.Outcome != history.OutcomeOK || put == nil {
			continue
		}
		if index, exists := byVersion[read.Version]; exists && changes[index].Value != read.Value {
			c.addViolation(ViolationWrongChange, read)
		} else if !exists && put.Outcome == history.OutcomeUnknown && !c.isInGap(put.Call, read.Return) {
			c.addViolation(ViolationMissing, read)
		}
	}
	// Each unknown write explains one change. Those with a value go first, because they match only one write.
	for _, hasValue := range []bool{true, false} {
		for index, change := range changes {
			if isExplained[index] || hasValue != (change.Value != 0) {
				continue
			}
			if match := slices.IndexFunc(unknownWrites, change.matchesWrite); match >= 0 {
				unknownWrites = slices.Delete(unknownWrites, match, match+1)
			} else {
				c.addViolation(ViolationUnwritten, change)
			}
		}
	}
}

func (change Change) matchesWrite(write *history.Operation) bool {
	return change.IsDeleted == (write.Kind == history.KindDelete) && (change.IsOverwritten || change.Value == write.Value)
}

func (c *checker) checkSavedWrite(write *history.Operation, change Change) {
	if !change.matchesWrite(write) {
		c.addViolation(ViolationWrongChange, write)
	}
	if write.Return.Add(maxClockError) < change.ClaimedUntil {
		c.addViolation(ViolationFalseClaim, write)
	}
	if write.Phase == history.PhaseLoad {
		c.Lags = append(c.Lags, max(0, change.ArchivedAt.Sub(write.Return)))
	}
}

// isInGap reports whether a write that took effect between start and end may have done so in a gap.
func (c *checker) isInGap(start, end history.Time) bool {
	return slices.ContainsFunc(c.gaps, func(gap Gap) bool {
		return end >= gap.From.Add(-maxClockError) && start <= gap.Until.Add(maxClockError)
	})
}
