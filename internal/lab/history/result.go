package history

import (
	"fmt"
	"maps"
	"strings"
)

// ViolationKind names a way in which a history breaks a promise.
type ViolationKind string

// The kinds of violations.
const (
	// ViolationCorruptValue is a read of bytes that are not a value of its key.
	ViolationCorruptValue ViolationKind = "corrupt_value"
	// ViolationInventedValue is a read of a value that no put had been called with.
	ViolationInventedValue ViolationKind = "invented_value"
	// ViolationStaleRead is a read of a state that had been replaced before the read's call.
	ViolationStaleRead ViolationKind = "stale_read"
	// ViolationFalseNotFound is a "not found" for a key that existed during the whole read.
	ViolationFalseNotFound ViolationKind = "false_not_found"
	// ViolationLostWrite is a stale read or a false "not found" in PhaseFinalRead.
	ViolationLostWrite ViolationKind = "lost_write"
	// ViolationVisibleFailedWrite is a read of the value of a put that was reported as failed or as a conflict.
	ViolationVisibleFailedWrite ViolationKind = "visible_failed_write"
	// ViolationDuplicateEffect is one put that was observed under two versions.
	ViolationDuplicateEffect ViolationKind = "duplicate_effect"
	// ViolationVersionOrder is a version that two writes share, or that is less than an earlier write's.
	ViolationVersionOrder ViolationKind = "version_order"
	// ViolationNotLinearizable is any other history with no linearization, such as a false conflict or a
	// saved write whose condition did not hold.
	ViolationNotLinearizable ViolationKind = "not_linearizable"
	// ViolationMalformedHistory is a defect of the recording, such as two puts with one value ID.
	ViolationMalformedHistory ViolationKind = "malformed_history"
)

// GetPromises returns the promises that a violation of this kind breaks. None is linearizable.
func (k ViolationKind) GetPromises() []string {
	switch k {
	case ViolationCorruptValue, ViolationInventedValue:
		return []string{"S1", "S2"}
	case ViolationLostWrite:
		return []string{"S2", "S3"}
	case ViolationVisibleFailedWrite:
		return []string{"S2", "S4"}
	case ViolationDuplicateEffect:
		return []string{"S2", "S5"}
	default:
		return []string{"S2"}
	}
}

// Violation is one broken promise, with the operations that show it.
type Violation struct {
	Kind        ViolationKind `json:"kind"`
	Key         KeyIndex      `json:"key"`
	Description string        `json:"description"`
	Operations  []Operation   `json:"operations"`
}

// String describes the violation, with one line for each operation.
func (v Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s on key %d: %s", v.Kind, v.Key, v.Description)
	for _, operation := range v.Operations {
		fmt.Fprintf(&text, "\n  %v", operation)
	}
	return text.String()
}

// maxExamples limits Result.Violations for each kind, and Result.InconclusiveKeys.
const maxExamples = 10

// Result says what Check found, and what it checked.
type Result struct {
	OperationCount int `json:"operation_count"`
	// KeyCount is the sum of the next three counts.
	KeyCount int `json:"key_count"`
	// LinearizableKeyCount counts the keys whose whole history was proven linearizable.
	LinearizableKeyCount int `json:"linearizable_key_count"`
	ViolatedKeyCount     int `json:"violated_key_count"`
	// InconclusiveKeyCount counts the keys that passed the direct checks, but whose search timed out.
	InconclusiveKeyCount int `json:"inconclusive_key_count"`
	// PorcupineKeyCount counts the linearizable keys that Porcupine decided. The frontier search decided
	// the others, which exceeded Porcupine's limits.
	PorcupineKeyCount int `json:"porcupine_key_count"`
	// SearchedOperationCount counts the operations that remained after the reduction.
	SearchedOperationCount int `json:"searched_operation_count"`
	// WrittenKeyCount counts the keys with a saved write or a preloaded value. FinalReadKeyCount counts
	// those among them for which a get in PhaseFinalRead was answered.
	WrittenKeyCount   int `json:"written_key_count"`
	FinalReadKeyCount int `json:"final_read_key_count"`
	// ViolationCounts counts all violations. Violations and InconclusiveKeys hold only examples.
	ViolationCounts  map[ViolationKind]int `json:"violation_counts,omitempty"`
	Violations       []Violation           `json:"violations,omitempty"`
	InconclusiveKeys []KeyIndex            `json:"inconclusive_keys,omitempty"`
}

// GetError returns nil if and only if every key was proven linearizable.
func (r *Result) GetError() error {
	if r.ViolatedKeyCount > 0 {
		return fmt.Errorf("%d of %d keys have violations %v, for example %v",
			r.ViolatedKeyCount, r.KeyCount, r.ViolationCounts, r.Violations[0])
	}
	if r.InconclusiveKeyCount > 0 {
		return fmt.Errorf("the linearizability search timed out for %d of %d keys, for example %v",
			r.InconclusiveKeyCount, r.KeyCount, r.InconclusiveKeys)
	}
	return nil
}

// Merge adds other, which must be the result for a disjoint set of keys.
func (r *Result) Merge(other Result) {
	r.OperationCount += other.OperationCount
	r.KeyCount += other.KeyCount
	r.LinearizableKeyCount += other.LinearizableKeyCount
	r.ViolatedKeyCount += other.ViolatedKeyCount
	r.InconclusiveKeyCount += other.InconclusiveKeyCount
	r.PorcupineKeyCount += other.PorcupineKeyCount
	r.SearchedOperationCount += other.SearchedOperationCount
	r.WrittenKeyCount += other.WrittenKeyCount
	r.FinalReadKeyCount += other.FinalReadKeyCount
	for _, key := range other.InconclusiveKeys {
		r.addInconclusiveExample(key)
	}
	if len(other.ViolationCounts) == 0 {
		return
	}
	counts := maps.Clone(other.ViolationCounts)
	for kind, count := range r.ViolationCounts {
		counts[kind] += count
	}
	for _, violation := range other.Violations {
		r.addViolation(violation)
	}
	r.ViolationCounts = counts
}

func (r *Result) addViolation(violation Violation) {
	if r.ViolationCounts == nil {
		r.ViolationCounts = map[ViolationKind]int{}
	}
	r.ViolationCounts[violation.Kind]++
	if r.ViolationCounts[violation.Kind] <= maxExamples {
		r.Violations = append(r.Violations, violation)
	}
}

func (r *Result) addInconclusiveExample(key KeyIndex) {
	if len(r.InconclusiveKeys) < maxExamples {
		r.InconclusiveKeys = append(r.InconclusiveKeys, key)
	}
}
