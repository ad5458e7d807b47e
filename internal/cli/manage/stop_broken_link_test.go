package manage

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// The node in --admin-url reaches no node of zone c, but all 24 public URLs answer as ready.
func TestStopOfAServingZoneBehindABrokenLinkIsRefused(t *testing.T) {
	status := newStatusWithZones(strings.Repeat("a", 8)+strings.Repeat("b", 8)+strings.Repeat("c", 8), 16)
	var violation error
	if err := runOKToStop(t, status, 0, "16-23"); err == nil {
		violation = errors.New("the stop of 8 of 24 serving nodes was approved")
	} else if !strings.Contains(err.Error(), "not safe") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "bug-ok-to-stop-trusts-one-view", violation)
}
