package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/forwarding-budget.md derives these constants.
const (
	// minReadRate and minFetchRate are the floors of the two budgets, in keys and in bytes a second.
	minReadRate  = 100
	minFetchRate = 16 << 20
	// demandFactor times the typical demand at a tenth of the nodes adds a fifth to the peer work of reads.
	demandFactor = 2
	// typicalQuantile is just below the median, which a flood of 45% of the nodes would move in a quarter of the surveys.
	typicalQuantile = 3.0 / 8
	demandWindow    = 250 * time.Millisecond

	// A node whose demand is above the floor starts a survey when that demand has grown by surgeFactor, and otherwise
	// after an interval, which is short while the budget is half spent.
	surgeFactor         = 1.5
	minSurveyInterval   = 20 * time.Millisecond
	shortSurveyInterval = 500 * time.Millisecond
	longSurveyInterval  = 4 * time.Second
	surveyLifetime      = 10 * time.Second

	// Each reply adds shareIncrease to shareCount, and each busy node in a survey multiplies it by shareDecrease. It thus
	// settles below a tenth of the nodes divided by the busy ones. A node is busy above busyShare of its base rate.
	shareIncrease = 1.0 / 40
	shareDecrease = 2.0 / 3
	maxShareCount = 32
	busyShare     = 0.8
	// With widespreadShare of the nodes busy, every node that a client tries might refuse it.
	widespreadShare = 0.33

	// Below minLimitedNodeCount nodes, one node is over a tenth of the cluster. Up to maxSmallNodeCount, a cluster whose
	// typical node has under idleReadRate reads a second is idle. Neither has a limit.
	minLimitedNodeCount = 10
	maxSmallNodeCount   = 64
	idleReadRate        = 10
)

// forwardingRate decides how much of one resource this node's clients may request from peers each second. It follows the
// demand at a typical node, which a flood of a minority cannot move. Below the floor it sends no message.
type forwardingRate struct {
	endpoint     *rpc.Endpoint
	getNodeCount func() int
	floor        float64
	selectRates  rateSelector

	// firstDemand omits hedges and retries, which a flood causes at every node, and so sets the typical demand. Whether a
	// node is busy follows from demand, because a flood may claim to consist of retries.
	demand, firstDemand hedging.Rate
	// baseRate is one share. Where few nodes are busy, as behind one proxy, each takes shareCount shares.
	baseRate, shareCount float64
	validUntil           time.Duration
	// widespreadUntil is zero unless the last survey has found widespreadShare of the nodes busy.
	widespreadUntil time.Duration

	// surveyedAt is the start of the last survey, and appliedSurveyAt that of the last complete one.
	surveyedAt, appliedSurveyAt time.Duration
	surveyedDemand              float64
	// surgeUntil is the time by which a survey has covered the last rise of the demand.
	surgeUntil time.Duration
}

type rateSelector func(*wire.Demand) (rate, firstRate uint64)

func selectReadRates(demand *wire.Demand) (rate, firstRate uint64) {
	return demand.ReadRate, demand.FirstReadRate
}

func selectFetchRates(demand *wire.Demand) (rate, firstRate uint64) {
	return demand.FetchRate, demand.FirstFetchRate
}

// getRate may return infinity.
func (f *forwardingRate) getRate(now time.Duration) float64 {
	switch {
	case f.getNodeCount() < minLimitedNodeCount:
		return math.Inf(1)
	case now >= f.validUntil:
		return f.floor
	default:
		return f.baseRate * f.shareCount
	}
}

// recordDemand counts a request, and starts a survey if one is due.
func (f *forwardingRate) recordDemand(now time.Duration, cost float64, isHalfSpent bool) {
	demand, interval := f.demand.Add(now, cost), longSurveyInterval
	switch {
	case demand <= f.floor && !isHalfSpent || f.getNodeCount() < minLimitedNodeCount:
		return
	case demand > surgeFactor*f.surveyedDemand || now-f.surveyedAt >= surveyLifetime:
		interval, f.surgeUntil = minSurveyInterval, now+shortSurveyInterval
	case isHalfSpent:
		interval = shortSurveyInterval
	}
	// During congestion, a rise consists of the clients' hedges.
	if age := now - f.surveyedAt; age >= longSurveyInterval || age >= interval && !f.endpoint.CheckCongestion() {
		f.surveyedAt, f.surveyedDemand = now, demand
		f.startSurvey()
	}
}

func (f *forwardingRate) startSurvey() {
	var replies []*wire.Demand
	startedAt, surveySize := f.surveyedAt, f.endpoint.GetSurveySize()
	f.endpoint.StartSurvey(&wire.DemandRequest{}, func(body wire.Value) {
		if reply, isDemand := body.(*wire.Demand); isDemand {
			replies = append(replies, reply)
		}
		// Missing replies count as no demand, so a surge does not wait for the peers that are down.
		if baseRate := f.computeBaseRate(replies, surveySize); baseRate > f.getRate(f.endpoint.Clock.Now()) {
			f.setRate(baseRate, 1)
		}
	}, func() {
		if 2*len(replies) >= surveySize && startedAt > f.appliedSurveyAt {
			f.appliedSurveyAt = startedAt
			f.applySurvey(replies)
		}
	})
}

// computeBaseRate returns the least base rate that a survey of surveySize peers with these replies can have.
func (f *forwardingRate) computeBaseRate(replies []*wire.Demand, surveySize int) float64 {
	rates, idleCount := make([]float64, surveySize), 0
	for index, reply := range replies {
		_, firstRate := f.selectRates(reply)
		if rates[index] = float64(firstRate); reply.ReadRate < idleReadRate {
			idleCount++
		}
	}
	typicalIndex := int(typicalQuantile * float64(surveySize))
	if idleCount > typicalIndex && f.getNodeCount() <= maxSmallNodeCount {
		return math.Inf(1)
	}
	slices.Sort(rates)
	return max(f.floor, demandFactor*rates[typicalIndex])
}

func (f *forwardingRate) applySurvey(replies []*wire.Demand) {
	baseRate, shareCount := f.computeBaseRate(replies, len(replies)), 1.0
	now, replyCount, busyCount := f.endpoint.Clock.Now(), float64(len(replies)), 0.0
	for _, reply := range replies {
		if rate, _ := f.selectRates(reply); float64(rate) > busyShare*baseRate {
			busyCount++
		}
	}
	if f.widespreadUntil = 0; busyCount >= widespreadShare*replyCount {
		f.widespreadUntil = now + surveyLifetime
	}
	if now < f.validUntil && f.surveyedDemand > busyShare*baseRate {
		// This node counts with its odds of being in a sample.
		busyCount += replyCount / float64(f.getNodeCount())
		shareCount = (f.shareCount + shareIncrease*replyCount) * math.Pow(shareDecrease, busyCount)
	}
	f.setRate(baseRate, min(max(shareCount, 1), maxShareCount))
}

func (f *forwardingRate) setRate(baseRate, shareCount float64) {
	f.baseRate, f.shareCount, f.validUntil = baseRate, shareCount, f.endpoint.Clock.Now()+surveyLifetime
}
