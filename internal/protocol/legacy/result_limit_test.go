package legacy

import "testing"

// The limit of the current format is higher, and an old entry that found the shard full must do so again.
func TestOldEntriesKeepTheirResultLimit(t *testing.T) {
	for stored, expected := range map[uint32]uint32{0: 1 << 20, 40_000: 40_000, 1 << 21: 1 << 20} {
		var command Command
		if command.stored.ResultLimit = stored; command.GetUnchangedPart().ResultLimit != expected {
			t.Errorf("the ResultLimit %d replays as %d, expected %d", stored, command.GetUnchangedPart().ResultLimit, expected)
		}
	}
}
