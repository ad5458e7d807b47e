package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

func TestDistantMemberIsActive(t *testing.T) {
	const roundTrip, checkCount = 140 * time.Millisecond, 5
	f := startFixture(t, newConfig())
	followers := f.getFollowers()
	distant := followers[len(followers)-1]
	f.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if sent.From != distant && sent.To != distant {
			return simenv.Deliver
		}
		f.Schedule(roundTrip/2, func() {
			f.Network.Release(func(held simenv.Message) bool { return held.To == sent.To && &held.Payload[0] == &sent.Payload[0] })
		})
		return simenv.Hold
	}
	var violation error
	for range checkCount {
		f.RunFor(8 * time.Second)
		if active := f.getStatus().ActiveMembers; !slices.Contains(active, distant) {
			violation = fmt.Errorf("the active members are %v, without node %d", active, distant)
		}
	}
	knownbug.ExpectFailure(t, "bug-distant-member-counts-as-inactive", violation)
}
