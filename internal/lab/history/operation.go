// Package history records what clients sent and received, and checks the record against the safety
// promises S1 to S5.
package history

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Time is a count of nanoseconds from an origin that all operations of one history share: the Unix epoch
// on real machines, or the start of a simulation.
type Time int64

// NewTime converts instant to nanoseconds since the Unix epoch.
func NewTime(instant time.Time) Time { return Time(instant.UnixNano()) }

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// KeyIndex identifies a key. The workload maps indexes to key names.
type KeyIndex uint32

// ValueID identifies the value of one put. It is never zero, and no two puts of a key share one.
type ValueID uint64

// PreloadedValueID is the value that a key holds before the history starts, if its index is less than
// Options.PreloadedKeyCount.
const PreloadedValueID ValueID = 1<<64 - 1

// Kind is the type of an operation.
type Kind uint8

// The kinds of operations.
const (
	KindGet Kind = iota
	KindPut
	KindDelete
)

// Condition is the precondition of a write.
type Condition uint8

// The preconditions.
const (
	ConditionNone Condition = iota
	// ConditionIfVersion holds if the key exists and has Operation.ExpectedVersion.
	ConditionIfVersion
	// ConditionIfAbsent holds if the key was never written or is deleted.
	ConditionIfAbsent
)

// Outcome is what the client was told.
type Outcome uint8

// The outcomes of operations.
const (
	// OutcomeUnknown is a write that takes effect at most once, at any time after its call, or never. An
	// expired write ID is recorded as unknown too.
	OutcomeUnknown Outcome = iota
	// OutcomeOK is a get that returned a value that VerifyValue accepts.
	OutcomeOK
	// OutcomeNotFound is a get that was told that the key is absent.
	OutcomeNotFound
	// OutcomeSaved is an acknowledged write.
	OutcomeSaved
	// OutcomeConflict is a write that was refused because its condition did not hold.
	OutcomeConflict
	// OutcomeFailed is a write that was reported as failed for any other reason.
	OutcomeFailed
	// OutcomeError is a get that ended with an explicit error or a timeout.
	OutcomeError
	// OutcomeCorrupt is a get that returned bytes that VerifyValue rejects.
	OutcomeCorrupt
)

// Phase is the purpose of an operation.
type Phase uint8

// The phases of a run.
const (
	// PhaseLoad is legitimate open-loop traffic.
	PhaseLoad Phase = iota
	// PhasePreload fills the store before the measurement. It counts only toward safety.
	PhasePreload
	// PhaseSweep reads cold keys during the attack. It counts like PhaseLoad.
	PhaseSweep
	// PhaseFinalRead reads keys after the last fault, to check S3.
	PhaseFinalRead
	// PhaseFlood is the attacker's own traffic. It counts only toward safety.
	PhaseFlood
	// PhaseColdLoad is the first read of a new app. It counts like PhaseLoad.
	PhaseColdLoad
	// PhaseRetry is an app's repetition of a failed read. It counts toward safety and goodput.
	PhaseRetry
	// PhaseCalibration measures the capacity. It counts only toward safety.
	PhaseCalibration
)

// Operation is one client operation, across all of its attempts and hedges. It occupies 64 bytes.
type Operation struct {
	// Scheduled is the open-loop send time, from which latency is measured. Check does not use it.
	Scheduled Time
	// Call is not later than the first attempt, and Return is not earlier than the answer. For an unknown
	// write, Return is when the client gave up, or zero.
	Call   Time
	Return Time
	// Value is the value that a put wrote or that a get returned, and zero otherwise.
	Value ValueID
	// Version is the version that a saved write or a successful get returned. It is zero if there was
	// none, as for a key that was stored by an import.
	Version wire.Version
	// ExpectedVersion is the argument of ConditionIfVersion.
	ExpectedVersion wire.Version
	Key             KeyIndex
	Kind            Kind
	Condition       Condition
	Outcome         Outcome
	Phase           Phase
	// ClientZone is the index of the client's zone, below 16. It is 0 in a run without zones.
	ClientZone uint8
	// Machine is the index of the machine that sent the operation. A history file does not store it.
	Machine uint16
}

// IsWrite reports whether the operation is a put or a delete.
func (o *Operation) IsWrite() bool { return o.Kind != KindGet }

// IsLegitimate reports whether the operation counts toward the promises A1 to A10.
func (o *Operation) IsLegitimate() bool {
	return o.Phase == PhaseLoad || o.Phase == PhaseColdLoad || o.Phase == PhaseSweep
}

// IsSuccessful reports whether the store gave a definite answer: a value, an absence, an acknowledgement
// or a conflict.
func (o *Operation) IsSuccessful() bool {
	return o.Outcome == OutcomeOK || o.Outcome == OutcomeNotFound || o.Outcome == OutcomeSaved ||
		o.Outcome == OutcomeConflict
}

// String describes the operation on one line.
func (o Operation) String() string {
	condition := ""
	if o.Condition == ConditionIfVersion {
		condition = fmt.Sprintf(" %v=%d", o.Condition, o.ExpectedVersion)
	} else if o.Condition != ConditionNone {
		condition = " " + o.Condition.String()
	}
	return fmt.Sprintf("%v key=%d%s: %v value=%d version=%d call=%d return=%d phase=%v",
		o.Kind, o.Key, condition, o.Outcome, o.Value, o.Version, o.Call, o.Return, o.Phase)
}

var (
	kindNames      = []string{"get", "put", "delete"}
	conditionNames = []string{"none", "if_version", "if_absent"}
	outcomeNames   = []string{"unknown", "ok", "not_found", "saved", "conflict", "failed", "error", "corrupt"}
	phaseNames     = []string{"load", "preload", "sweep", "final_read", "flood", "cold_load", "retry", "calibration"}
)

func (k Kind) String() string      { return getName(kindNames, uint8(k)) }
func (c Condition) String() string { return getName(conditionNames, uint8(c)) }
func (o Outcome) String() string   { return getName(outcomeNames, uint8(o)) }
func (p Phase) String() string     { return getName(phaseNames, uint8(p)) }

func getName(names []string, value uint8) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("invalid(%d)", value)
}
