package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A first congestion raises a member's estimate of the round trip, and a second one suspends it. The read starts just before that ends.
func TestSuspendedBarrierResumesWithItsMember(t *testing.T) {
	runOnSeeds(t, newConfig(), 4, func(f *fixture) {
		write, member := f.save(f.NewPut(0, inlineSize)), f.getFollowers()[0]
		congestLink := func(duration time.Duration) *rule {
			queued := dropMessages(f, func(sent message, _ wire.Value) bool { return sent.to == member && sent.from != member })
			f.startGet(member, 0)
			f.RunFor(duration)
			return queued
		}
		f.releaseMessages(congestLink(1200 * time.Millisecond))
		f.RunFor(time.Second)
		queued := congestLink(1600 * time.Millisecond)
		read := f.startGet(member, 0)
		f.RunFor(time.Millisecond)
		f.releaseMessages(queued)
		releasedAt := f.Now()
		result, err := read.wait(f)
		latency := f.Now() - releasedAt
		f.require(err == nil && isResultOf(result, write) && latency < 30*time.Millisecond, "the read ended %v after the congestion, with error %v", latency, err)
	})
}
