package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/overload-report.md has the measurements.
const (
	// A node is overloaded for localOverloadDuration after it has had no slot for a read while it was saturated. Until a survey
	// confirms that, it must also refuse initialRefusalFactor times as many reads as it answers, and over minRefusalRate a second,
	// because immediate retries still bring nearly every read through a brief congestion.
	initialRefusalFactor  = 2
	minRefusalRate        = 10
	localOverloadDuration = time.Second
	refusalRateWindow     = 500 * time.Millisecond
	// Reads of blocked keys fill the limit too, but get no answer, and an immediate retry of any other read succeeds. So a node is
	// saturated only if reads that get an answer occupy minAnsweredShare of the limit, or round trips have saturatedQueueDelay.
	minAnsweredShare    = 0.5
	saturatedQueueDelay = 100 * time.Millisecond
	// It is also saturated, and congested, for saturationDuration after a request has waited saturatedProcessorWait for its processor.
	// That needs no reply of a peer, so it is the only evidence that precedes the clients' retries.
	saturatedProcessorWait, saturationDuration = 50 * time.Millisecond, 500 * time.Millisecond
	// The cluster is overloaded if minOverloadedShare of a survey is. A flood of a quarter of the nodes passes 1 survey in 9,000.
	minOverloadedShare = 0.6
	// A peer replies only if it is overloaded within maxReplyDelay of the request. Nodes notice an overload at different
	// times, and an immediate reply would fail the first surveys while the clients' retries are at their peak.
	maxReplyDelay = time.Second
	// The interval between surveys doubles while a node stays overloaded.
	minOverloadSurveyInterval, maxOverloadSurveyInterval = maxReplyDelay, 4 * time.Second
	// In the worst overload a reply takes seconds, so a confirmation lasts until that of the next survey can have arrived.
	overloadSurveyTimeout  = 3 * time.Second
	overloadSurveyLifetime = maxOverloadSurveyInterval + overloadSurveyTimeout
	// The read limit's target falls by reductionPerShare times the share of the reads that are refused, and by maxReduction
	// at most. A steeper or deeper fall would keep refusing reads that are slow at any load.
	reductionPerShare, maxReduction = 600 * time.Millisecond, 400 * time.Millisecond
)

// overloadDetector distinguishes an overload of the whole cluster, which retries worsen, from a flood of this node, which
// they evade. A client cannot do that, because it would have to be refused by a dozen nodes first.
type overloadDetector struct {
	endpoint                     *rpc.Endpoint
	refusals, answers            hedging.Rate
	localUntil, confirmedUntil   time.Duration
	nextSurveyAt, surveyInterval time.Duration
	saturatedUntil               time.Duration
	// answerSeconds sums the latencies of answers. By Little's law, its rate is the mean number of those reads in progress.
	answerSeconds hedging.Rate
	// waitingSurveys holds the peers' requests since this node was last overloaded, oldest first.
	waitingSurveys []waitingSurvey
}

type waitingSurvey struct {
	caller    rpc.Caller
	expiresAt time.Duration
}

func newOverloadDetector(endpoint *rpc.Endpoint) *overloadDetector {
	emptyRate := hedging.Rate{Window: refusalRateWindow}
	d := &overloadDetector{endpoint: endpoint, refusals: emptyRate, answers: emptyRate, answerSeconds: emptyRate}
	rpc.Handle(endpoint, func(caller rpc.Caller, _ *wire.OverloadRequest) {
		d.waitingSurveys = append(d.waitingSurveys, waitingSurvey{caller, endpoint.Clock.Now() + maxReplyDelay})
		d.answerSurveys()
	})
	return d
}

// answerSurveys drops the expired requests, and answers the others if this node is overloaded.
func (d *overloadDetector) answerSurveys() {
	for now := d.endpoint.Clock.Now(); len(d.waitingSurveys) > 0; d.waitingSurveys = d.waitingSurveys[1:] {
		switch oldest := d.waitingSurveys[0]; {
		case now >= oldest.expiresAt:
		case now < d.localUntil:
			oldest.caller.Reply(&wire.OverloadReply{IsOverloaded: true})
		default:
			return
		}
	}
}

func (d *overloadDetector) recordAnswer(latency time.Duration) {
	now := d.endpoint.Clock.Now()
	d.answers.Add(now, 1)
	d.answerSeconds.Add(now, latency.Seconds())
}

func (d *overloadDetector) recordRefusals(count int) {
	if d.refusals.Add(d.endpoint.Clock.Now(), float64(count)); count > 0 {
		d.recordFullLimit()
	}
}

func (d *overloadDetector) recordProcessorWait(wait time.Duration) {
	if wait >= saturatedProcessorWait {
		d.saturatedUntil = d.endpoint.Clock.Now() + saturationDuration
	}
}

func (d *overloadDetector) isProcessorSaturated() bool {
	return d.endpoint.Clock.Now() < d.saturatedUntil
}

// checkCongestion reports that reads wait in queues, of peers or for this node's processor.
func (d *overloadDetector) checkCongestion() bool {
	return d.endpoint.CheckCongestion() || d.isProcessorSaturated()
}

// getTargetLatency returns the latency that the read limit admits. Under a lasting excess, the admitted reads take that long.
// At the target of readClass, clients would then repeat most of them.
func (d *overloadDetector) getTargetLatency() time.Duration {
	now := d.endpoint.Clock.Now()
	refusalRate := d.refusals.Add(now, 0)
	refusedShare := refusalRate / (refusalRate + d.answers.Add(now, 0) + 1)
	return readClass.getTargetLatency(d.endpoint.RoundTrip.GetBase()) - min(time.Duration(refusedShare*float64(reductionPerShare)), maxReduction)
}

func (d *overloadDetector) isSaturated(now time.Duration) bool {
	limit := minReadLimit + d.answers.Add(now, 0)*d.getTargetLatency().Seconds()
	return d.isProcessorSaturated() || d.answerSeconds.Add(now, 0) >= minAnsweredShare*limit || d.endpoint.GetQueueDelay() >= saturatedQueueDelay
}

// recordFullLimit follows each sign that this node has no slot for a read. It starts a survey if one is due, so that
// the request already waits at each peer when that becomes overloaded.
func (d *overloadDetector) recordFullLimit() {
	now := d.endpoint.Clock.Now()
	if d.endpoint.GetRosterSize() < minSheddingNodeCount || !d.isSaturated(now) {
		return
	}
	if d.isClusterOverloaded() || d.refusals.Add(now, 0) > max(initialRefusalFactor*d.answers.Add(now, 0), minRefusalRate) {
		d.localUntil = now + localOverloadDuration
		d.answerSurveys()
	}
	if now >= d.nextSurveyAt+maxOverloadSurveyInterval {
		d.surveyInterval = 0
	}
	if now >= d.nextSurveyAt {
		d.surveyInterval = min(max(2*d.surveyInterval, minOverloadSurveyInterval), maxOverloadSurveyInterval)
		d.nextSurveyAt = now + d.surveyInterval
		d.startSurvey()
	}
}

// isClusterOverloaded does not depend on this node's own refusals. Clients that back off lower those, and would then retry at once again.
func (d *overloadDetector) isClusterOverloaded() bool {
	return d.endpoint.Clock.Now() < d.confirmedUntil
}

func (d *overloadDetector) startSurvey() {
	startedAt, requiredCount, overloadedCount := d.endpoint.Clock.Now(), minOverloadedShare*float64(d.endpoint.GetSurveySize()), 0.0
	d.endpoint.StartSurveyWithTimeout(&wire.OverloadRequest{}, overloadSurveyTimeout, func(body wire.Value) {
		if reply, isReply := body.(*wire.OverloadReply); isReply && reply.IsOverloaded {
			overloadedCount++
		}
		if overloadedCount >= requiredCount {
			d.confirmedUntil, d.nextSurveyAt, d.surveyInterval = startedAt+overloadSurveyLifetime, startedAt+maxOverloadSurveyInterval, 0
		}
	}, func() {})
}

// CheckClusterOverload implements api.Operations.
func (c *Coordinator) CheckClusterOverload(newRefusalCount int) bool {
	c.endpoint.Counters.ListenerRefusals += uint64(newRefusalCount)
	c.overload.recordRefusals(newRefusalCount)
	return c.overload.isClusterOverloaded()
}
