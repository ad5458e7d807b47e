package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/statetransfer"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The successor needs every node, so it retains the member that is down. The next leader must not wait for that member's copy.
func TestResumedPrecopyNeedsNoCopyFromARetainedMember(t *testing.T) {
	for _, nodeCount := range []int{5, 6} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			f := startSpanningFixture(t, nodeCount)
			epoch, leader := f.getEpoch(), f.getLeader()
			f.Crash(f.getFollowers()[0])
			requests, notices := dropMessages[*wire.PrecopyRequest](f, nil), recordMessages[*wire.PrecopyNotice](f, nil)
			f.SetLayoutFrozen(false)
			f.waitForMessage("the announcement of the pre-copy", notices)
			appends := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.from == leader })
			f.waitUntil("another leader", func() bool { return f.getLeader() != leader })
			f.removeRules(requests, appends)
			startedAt := f.Now()
			f.waitUntil("the rotation", func() bool { return f.getEpoch() > epoch })
			duration := f.Now() - startedAt
			f.require(duration < 4*statetransfer.PrecopyInterval, "the rotation took %v after the election", duration.Round(time.Millisecond))
			f.freezeLayout()
		})
	}
}
