package publicapi

import (
	"testing"
	"testing/synctest"
	"time"
)

// The clock of a synctest bubble starts in 2000, which is a step back from the real one.
func TestWriteIDFollowsAClockThatWasSetBack(t *testing.T) {
	earlier := NewWriteID()
	synctest.Test(t, func(t *testing.T) {
		id, err := ParseWriteID(NewWriteID().String())
		if actual := time.Unix(id.Time().UnixTime()); err != nil || !actual.Equal(time.Now()) {
			t.Errorf("the ID after %v has the time %v and error %v, expected %v", earlier, actual, err, time.Now())
		}
		if id == NewWriteID() {
			t.Errorf("the ID %v was repeated within one millisecond", id)
		}
	})
}
