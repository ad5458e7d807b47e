package index

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// findUnstoredValues follows applyWrites. Each attempt of a write stores its own copies, and at most one is referred to.
func (s *State) findUnstoredValues(final *wire.Write, merged []wire.MergedWrite, effect *Effect) {
	key := final.Record.Key
	inspectWrite := func(write *wire.Write) {
		value := write.Record.Value
		if value == nil || slices.Contains(effect.Superseded, value) {
			return
		}
		if recent := s.FindRecent(key); (recent == nil || !RefersTo(recent, value)) && s.HasWriteResult(write.ID, key, write.IDScope) {
			effect.Unstored = append(effect.Unstored, wire.Record{Key: key, Value: value})
		}
	}
	inspectWrite(final)
	for index := range merged {
		inspectWrite(&merged[index].Write)
	}
}

// RefersTo reports whether value is the object of record.
func RefersTo(record *wire.Record, value *wire.Reference) bool {
	return record.Value != nil && record.Value.Seed == value.Seed
}

// HasWriteResult reports that id has a result or has expired, so that no later entry stores a write of key under it.
func (s *State) HasWriteResult(id wire.WriteID, key string, scope uint64) bool {
	_, hasResult := s.findFinalResult(id, key, scope)
	return hasResult && s.isAnswerFinal(id)
}

// GetAdmissionStatus returns the recorded result or the rejection that write would get, or else wire.StatusApplied.
func (s *State) GetAdmissionStatus(write *wire.Write, token wire.TokenTag) wire.Status {
	result, _ := s.admitWrite(write, token)
	return result.Status
}
