package wire

import "testing"

func TestSuccessorOfAnEarlierFormatAssumesThatItsPredecessorRuns(t *testing.T) {
	id := WriteID{}.WithTimestamp(7)
	if successor := (Succession{Predecessors: []string{"a"}}); !successor.MayPredecessorSave(id) {
		t.Error("a successor without PredecessorWriteTime can fail a write")
	}
	if new(Succession).MayPredecessorSave(id) {
		t.Error("a cluster without predecessors cannot fail a write")
	}
}
