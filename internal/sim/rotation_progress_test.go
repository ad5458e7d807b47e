package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Each term is far shorter than the transfer of the state, and the next leader is another member.
func TestRotationOutlastsElections(t *testing.T) {
	config := newLargeStateConfig(t, 5, 100_000, 0)
	config.NodeCount = 64
	f := startFixture(t, config)
	for _, node := range f.getNonMembers() {
		f.GetMachine(node).Capacity.BytesPerSecond = 400_000
	}
	f.SetLayoutFrozen(false)
	startedAt, epoch, via, leaders := f.Now(), f.getEpoch(), f.getNonMembers()[0], f.recordLeaderTerms()
	hasRotated := func() bool { return f.getEpoch() > epoch }
	for !f.RunUntil(hasRotated, 1500*time.Millisecond) {
		f.require(f.Now()-startedAt < 30*time.Second, "no rotation in %d terms", len(leaders))
		leader := f.getLeader()
		dropped := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.from == leader })
		f.saveVia(via, f.NewPut(0, inlineSize))
		f.removeRules(dropped)
	}
	f.require(len(leaders) >= 3, "the rotation spanned only %d terms", len(leaders))
	f.freezeLayout()
}
