package coordinator

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A leader sends a fresh value to each member, and later to each holder. Once it has been slow, write relays limit that to
// maxLeaderValueRate bytes a second, and coordinators store the other values. See journal/hot-shard.md.
const (
	maxLeaderValueRate = 4 << 20
	// A relay may use its share of inlineBurstDuration at once.
	inlineBurstDuration = 2 * time.Second
	// inlineEnforcementDuration is how long the budget applies after a slow proposal or a refusal.
	inlineEnforcementDuration = 3 * time.Second
)

var errInlineBudget = errors.New("the relay's budget for fresh values is exhausted")

// inlineBudget is one relay's token bucket for the fresh values of one shard.
type inlineBudget struct {
	fullAt, enforcedUntil time.Duration
}

// chargeInlineBudget reports whether a value of size bytes may go in the log of shard. Each member relays an equal share of the writes.
func (c *Coordinator) chargeInlineBudget(shard wire.ShardID, size int) bool {
	now, roster, budget := c.endpoint.Clock.Now(), c.directory.Catalog.Roster, &c.relay.inlineBudgets[shard]
	// If this node's round trips queue too, then the other links have no room for the copies either.
	if size <= c.config.InlineValueSize || now >= budget.enforcedUntil || c.endpoint.CheckCongestion() {
		return true
	}
	if budget.fullAt > now+inlineBurstDuration {
		budget.enforcedUntil = now + inlineEnforcementDuration
		return false
	}
	sentByteCount := size * (roster.GroupSize + roster.CopyCount)
	budget.fullAt = max(budget.fullAt, now) + time.Duration(sentByteCount*roster.GroupSize)*time.Second/maxLeaderValueRate
	return true
}
