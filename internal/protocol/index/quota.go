package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxChargeCount bounds the tokens that a quota tracks.
const maxChargeCount = 32

// quota shares the upper half of a limit between tokens. It charges each token with its part of the usage in
// that half, and refuses a token whose charge has reached the free space. So one token fills at most 3/4 of
// the limit, and n tokens together leave 1/(2n+2) of it to any other. Space that is freed lowers all charges
// in proportion, so no item needs an owner (journal/token-quotas.md). A quota is immutable.
type quota []wire.Charge

// scaleCharges returns a copy whose charges add up to at most the usage above half of limit.
func (q quota) scaleCharges(usage, limit int) (scaled quota) {
	var total int64
	for _, charge := range q {
		total += int64(charge.Amount)
	}
	excess := min(total, int64(usage-limit/2))
	for _, charge := range q {
		if amount := int64(charge.Amount) * excess / max(1, total); amount > 0 {
			scaled = append(scaled, wire.Charge{Token: charge.Token, Amount: uint32(amount)})
		}
	}
	return scaled
}

// hasRoom reports whether token may add to usage.
func (q quota) hasRoom(token wire.TokenTag, usage, limit int) bool {
	return usage < limit && !slices.ContainsFunc(q.scaleCharges(usage, limit), func(charge wire.Charge) bool {
		return charge.Token == token && int(charge.Amount) >= limit-usage
	})
}

// addCharge returns the quota after token has changed the usage from oldUsage to newUsage.
func (q quota) addCharge(token wire.TokenTag, oldUsage, newUsage, limit int) quota {
	next, amount := q.scaleCharges(oldUsage, limit), newUsage-max(oldUsage, limit/2)
	if amount <= 0 {
		return next
	}
	switch index := slices.IndexFunc(next, func(charge wire.Charge) bool { return charge.Token == token }); {
	case index >= 0:
		next[index].Amount += uint32(amount)
	case len(next) < maxChargeCount:
		next = append(next, wire.Charge{Token: token, Amount: uint32(amount)})
	default:
		// As in the Space-Saving algorithm, the token takes over the smallest charge, so a large user is always tracked.
		smallest := slices.MinFunc(next, func(first, second wire.Charge) int { return cmp.Compare(first.Amount, second.Amount) })
		next[slices.Index(next, smallest)] = wire.Charge{Token: token, Amount: smallest.Amount + uint32(amount)}
	}
	return next
}

// getRecentLimit returns the size of recent at which the shard refuses writes.
func (s *State) getRecentLimit() int { return cmp.Or(int(s.Metadata.RecentLimit), MaxRecentSize) }

// chargeToken charges token, unless it is zero, with the growth from oldResultCount and oldRecentSize.
func (s *State) chargeToken(token wire.TokenTag, oldResultCount, oldRecentSize int) {
	if token == 0 {
		return
	}
	s.results.ChargeToken(token, oldResultCount)
	s.recentQuota = s.recentQuota.addCharge(token, oldRecentSize, s.recent.GetSize(), s.getRecentLimit())
}

// IsFull reports whether the shard has no room for a write of some token.
func (s *State) IsFull() bool {
	// The zero charge stands for the tokens without one.
	return s.Shard != wire.SystemShard && slices.ContainsFunc(slices.Concat(s.results.GetCharges(), s.recentQuota, quota{{}}), func(charge wire.Charge) bool {
		return !s.results.HasRoom(charge.Token) || !s.recentQuota.hasRoom(charge.Token, s.recent.GetSize(), s.getRecentLimit())
	})
}
