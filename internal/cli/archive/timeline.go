package archive

import (
	"crypto/sha256"
	"io"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// UndoOutcome says what an undo did with a key, or in a dry run would do.
type UndoOutcome string

// The outcomes of an undo.
const (
	// OutcomeRestored, OutcomeRecreated and OutcomeDeleted undo an overwrite, a deletion and a creation.
	OutcomeRestored  UndoOutcome = "restored"
	OutcomeRecreated UndoOutcome = "recreated"
	OutcomeDeleted   UndoOutcome = "deleted"
	// OutcomeUnchanged means that the key already has its earlier state.
	OutcomeUnchanged UndoOutcome = "unchanged"
	// OutcomeSuperseded keeps another token's deletion, or its write after the key had its earlier state again.
	OutcomeSuperseded UndoOutcome = "superseded"

	// The remaining outcomes leave a key for the operator to check.

	// OutcomeLaterWrite keeps or restores another token's change, which may copy or extend an undone one.
	OutcomeLaterWrite UndoOutcome = "later_write"
	// OutcomeConflict keeps a change of any token that was made during the undo, or during a gap.
	OutcomeConflict UndoOutcome = "conflict"
	// OutcomeUnknownValue means that the archive lacks the earlier state.
	OutcomeUnknownValue UndoOutcome = "unknown_value"
	// OutcomeGap means that another token may have deleted the key again during a gap.
	OutcomeGap UndoOutcome = "gap"
)

// keyState is a key's value or absence at some time. The hash is cryptographic, because the thief chooses values.
type keyState struct {
	isKnown, isAbsent bool
	hash              [sha256.Size]byte
	// The value is at location in file, in a change or else in an entry.
	file     *dataFile
	location location
	isChange bool
	// hasRevokedWriter means that an earlier undo has found the state tainted, or may have: an unselected token wrote it in the
	// undone period, and is no longer valid.
	hasRevokedWriter bool
}

func newChangeState(change Change, file *dataFile, located location) *keyState {
	return &keyState{isKnown: !change.IsOverwritten, isAbsent: change.IsDeleted, hash: sha256.Sum256(change.Value), file: file, location: located, isChange: true}
}

func (state *keyState) isEqual(other *keyState) bool {
	return state.isKnown && other.isKnown && state.isAbsent == other.isAbsent && (state.isAbsent || state.hash == other.hash)
}

// readValue needs a known state that is not absent.
func (state *keyState) readValue() (value []byte, err error) {
	err = state.file.readContent(func(content *io.SectionReader) error {
		data, err := state.location.readFrom(content)
		if err != nil {
			return err
		}
		if state.isChange {
			change, _, err := cutChange(data)
			value = change.Value
			return err
		}
		entry, _, err := entrycodec.Cut(data)
		value = entry.Value
		return err
	})
	return value, err
}

// timeline folds the changes of one key, in order, into what an undo must do. Its size does not depend on their number.
//
// The target is the state before the last uninterrupted sequence of undone changes. So a genuine write between two of the thief's is
// restored, and a repeated undo finds its own write last.
type timeline struct {
	// base is the state at the start of the current period. It becomes unknown if one of that period's changes may have caused it.
	base *keyState
	// maxBaseVersion bounds the versions that base can include.
	maxBaseVersion uint64

	// last, lastVersion and lastWriter describe the last change, and isGapAfterLast that it is from an earlier period.
	last                         *keyState
	lastVersion                  uint64
	lastWriter                   string
	isLastUndone, isGapAfterLast bool

	target *keyState
	// bridges are the bases which show that the key had the same state after a gap within the sequence.
	bridges []*keyState

	// A state is tainted if it may depend on an undone change, because a writer may have read that. cleanState, unless nil,
	// is the last state that was not, and means that the last one is. hasUndoneDeletion describes the changes since cleanState.
	cleanState                         *keyState
	isTargetTainted, hasUndoneDeletion bool
}

// startPeriod precedes the changes of each period.
func (t *timeline) startPeriod(base *keyState, maxBaseVersion uint64) {
	base.hasRevokedWriter = base.hasRevokedWriter || t.last != nil && t.last.hasRevokedWriter && t.last.isEqual(base)
	t.base, t.maxBaseVersion, t.isGapAfterLast = base, maxBaseVersion, true
}

func (t *timeline) addChange(change Change, state *keyState, isUndone bool) {
	if change.Version <= t.maxBaseVersion && state.isEqual(t.base) {
		t.base.isKnown = false
	}
	switch {
	case !isUndone:
	case !t.isGapAfterLast && t.isLastUndone:
	case !t.isGapAfterLast:
		t.target, t.bridges = t.last, nil
	case t.isLastUndone && t.last.isEqual(t.base):
		t.bridges = append(t.bridges, t.base)
	default:
		t.target, t.bridges = t.base, nil
	}
	t.updateTaint(state, isUndone)
	t.last, t.lastVersion, t.lastWriter, t.isLastUndone, t.isGapAfterLast = state, change.Version, change.TokenID, isUndone, false
}

// updateTaint follows the choice of target, and precedes the change of last.
func (t *timeline) updateTaint(state *keyState, isUndone bool) {
	if isUndone {
		if t.cleanState == nil {
			t.cleanState, t.hasUndoneDeletion = t.target, false
		}
		t.isTargetTainted = t.target != t.cleanState && !t.target.isEqual(t.cleanState)
		t.hasUndoneDeletion = t.hasUndoneDeletion || state.isAbsent
	}
	// A deletion copies nothing, unless it brings back an undone one, as an earlier undo with too late a start does.
	isGenuineDeletion := !isUndone && state.isAbsent && (!t.hasUndoneDeletion || t.last.isAbsent)
	if t.cleanState != nil && (isGenuineDeletion || state.isEqual(t.cleanState)) {
		t.cleanState = nil
	}
}

// selectOutcome needs at least one undone change. The first three outcomes need a write of target.
func (t *timeline) selectOutcome() UndoOutcome {
	isTargetKnown := t.target.isKnown && !slices.ContainsFunc(t.bridges, func(bridge *keyState) bool { return !bridge.isKnown })
	switch {
	case isTargetKnown && t.last.isEqual(t.target) && t.target.hasRevokedWriter:
		return OutcomeLaterWrite
	case isTargetKnown && t.last.isEqual(t.target) && (!t.isTargetTainted || t.cleanState == nil):
		return OutcomeUnchanged
	case !t.isLastUndone && t.cleanState == nil:
		return OutcomeSuperseded
	case !t.isLastUndone, isTargetKnown && t.last.isEqual(t.target):
		return OutcomeLaterWrite
	case !isTargetKnown:
		return OutcomeUnknownValue
	case t.target.isAbsent:
		return OutcomeDeleted
	case t.last.isAbsent && t.isGapAfterLast, slices.ContainsFunc(t.bridges, func(bridge *keyState) bool { return bridge.isAbsent }):
		// Absence has no version that would show a deletion in the gap.
		return OutcomeGap
	case !t.last.isAbsent:
		return OutcomeRestored
	default:
		return OutcomeRecreated
	}
}
