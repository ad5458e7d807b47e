package followcheck

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const never = history.Time(math.MaxInt64)

// keyWrites has the writes of one key that may have taken effect. The zero value is a key that was never written.
type keyWrites struct {
	puts map[history.ValueID]*history.Operation
	// saved is ordered by version.
	saved []savedWrite
	// unknownDeleteCall is the first call of a delete with an unknown outcome, or zero. Such a delete may have any version.
	unknownDeleteCall history.Time
}

type savedWrite struct {
	*history.Operation
	// version is 1 for an initial value, whose real version is not in the history.
	version wire.Version
	// These are the least of this write and all later ones, and never if there is none.
	firstReturn, firstDeleteCall history.Time
	// followerCount followers should have received the write, and promptCount did within PromptDelay.
	followerCount, promptCount int
}

func (k *keyWrites) addWrite(write *history.Operation) {
	if write.Outcome != history.OutcomeSaved && write.Outcome != history.OutcomeUnknown {
		return
	}
	if write.Kind == history.KindPut {
		if k.puts == nil {
			k.puts = map[history.ValueID]*history.Operation{}
		}
		k.puts[write.Value] = write
	}
	if write.Outcome == history.OutcomeSaved {
		k.saved = append(k.saved, savedWrite{Operation: write, version: max(write.Version, 1)})
	} else if write.Kind == history.KindDelete {
		k.unknownDeleteCall = min(cmp.Or(k.unknownDeleteCall, never), write.Call)
	}
}

// sortWrites follows the last addWrite.
func (k *keyWrites) sortWrites() {
	slices.SortFunc(k.saved, func(left, right savedWrite) int { return cmp.Compare(left.version, right.version) })
	firstReturn, firstDeleteCall := never, never
	for index := range slices.Backward(k.saved) {
		write := &k.saved[index]
		if firstReturn = min(firstReturn, write.Return); write.Kind == history.KindDelete {
			firstDeleteCall = min(firstDeleteCall, write.Call)
		}
		write.firstReturn, write.firstDeleteCall = firstReturn, firstDeleteCall
	}
}

// findAcknowledgedVersion returns the greatest version that was acknowledged before instant, or zero.
func (k *keyWrites) findAcknowledgedVersion(instant history.Time) wire.Version {
	count := sort.Search(len(k.saved), func(index int) bool { return k.saved[index].firstReturn >= instant })
	if count == 0 {
		return 0
	}
	return k.saved[count-1].version
}

func (k *keyWrites) listWritesFrom(minVersion wire.Version) []savedWrite {
	return k.saved[sort.Search(len(k.saved), func(index int) bool { return k.saved[index].version >= minVersion }):]
}

// findAbsenceTime returns the earliest time at which the key can have been absent with at least minVersion.
func (k *keyWrites) findAbsenceTime(minVersion wire.Version) history.Time {
	if minVersion == 0 {
		return 0
	}
	earliest := cmp.Or(k.unknownDeleteCall, never)
	if writes := k.listWritesFrom(minVersion); len(writes) > 0 {
		earliest = min(earliest, writes[0].firstDeleteCall)
	}
	return earliest
}

// findAbsenceVersion returns the least version that an absence with at least minVersion can have.
func (k *keyWrites) findAbsenceVersion(minVersion wire.Version) wire.Version {
	for _, write := range k.listWritesFrom(minVersion) {
		if write.Kind == history.KindDelete && minVersion != 0 && k.unknownDeleteCall == 0 {
			return write.version
		}
	}
	return minVersion
}

// findCoverageTime returns the earliest time at which delivery can show a state with at least minVersion. An absence
// has no version, and stands for every later absence too.
func (k *keyWrites) findCoverageTime(delivery Delivery, minVersion wire.Version) history.Time {
	switch {
	case delivery.isAbsence():
		return max(delivery.ReceivedAt, k.findAbsenceTime(minVersion))
	case delivery.Version >= minVersion:
		return delivery.ReceivedAt
	default:
		return never
	}
}
