package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The member that redirects the first reads of a hot shard has received those of every coordinator.
func TestMemberThatRedirectedReadsTakesFewerBatches(t *testing.T) {
	t.Parallel()
	const groupSize, batchCount = 5, 90
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.Tuning.ReadWeight = 20, groupSize, relayWeight
	s := relayScript{fixture: startFixture(t, config), kind: wire.RelayForShard, weight: 1}
	s.relay = s.getNonMembers()[0]
	redirects := recordMessages(s.fixture, func(sent message, refusal *wire.Refusal) bool {
		return sent.to == s.relay && refusal.Reason == wire.RefusalHotShard
	})
	for key := range history.KeyIndex(8) {
		s.startGet(s.relay, key)
	}
	loaded := s.waitForMessage("a redirect", redirects).from
	s.RunFor(time.Second / 2)
	batches := recordMessages(s.fixture, func(sent message, _ *wire.LocateRequest) bool {
		return sent.from == s.relay && sent.to == loaded
	})
	for range batchCount {
		s.startRead(0)
		s.RunFor(100 * time.Millisecond)
	}
	s.require(len(batches.messages) <= batchCount/groupSize/2, "the member took %d of %d batches, expected at most half of its share", len(batches.messages), batchCount)
}
