package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/bug-overload-collapse.md has the measurements.
const (
	// A node is overloaded for localOverloadDuration after it has refused more reads for congestion than it has answered,
	// and over minRefusalRate a second. Until a survey confirms that, it takes initialRefusalFactor times as many, because
	// immediate retries still bring nearly every read through a brief congestion.
	initialRefusalFactor  = 2
	localOverloadDuration = time.Second
	refusalRateWindow     = 500 * time.Millisecond
	minRefusalRate        = 10
	// Reads that get an answer must also occupy minAnsweredShare of the read limit. In an overload they fill it.
	// Reads of blocked keys cause refusals too, but get no answer, and an immediate retry of any other read succeeds.
	// In the worst overload no read gets an answer, so round trips with saturatedQueueDelay suffice too.
	minAnsweredShare    = 0.5
	saturatedQueueDelay = 100 * time.Millisecond
	// The cluster is overloaded if minOverloadedShare of a survey is. A flood of 45% of the nodes passes 1 survey in 350.
	minOverloadedShare = 0.75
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
	d.refusals.Add(d.endpoint.Clock.Now(), float64(count))
}

func (d *overloadDetector) refusesMostReads(now time.Duration) bool {
	threshold := d.answers.Add(now, 0)
	if now >= d.confirmedUntil {
		threshold *= initialRefusalFactor
	}
	return d.refusals.Add(now, 0) > max(threshold, minRefusalRate)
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
	return d.answerSeconds.Add(now, 0) >= minAnsweredShare*limit || d.endpoint.GetQueueDelay() >= saturatedQueueDelay
}

// checkCluster reports whether this node and the cluster are overloaded. It starts a survey if one is due.
func (d *overloadDetector) checkCluster() bool {
	now := d.endpoint.Clock.Now()
	if !d.refusesMostReads(now) {
		return false
	}
	// A confirmed overload needs no further evidence, which is missing while clients abandon their handshakes.
	if !d.isSaturated(now) {
		return now < d.confirmedUntil
	}
	if now >= d.localUntil+maxOverloadSurveyInterval {
		d.surveyInterval = 0
	}
	d.localUntil = now + localOverloadDuration
	if d.answerSurveys(); now >= d.nextSurveyAt {
		d.surveyInterval = min(max(2*d.surveyInterval, minOverloadSurveyInterval), maxOverloadSurveyInterval)
		d.nextSurveyAt = now + d.surveyInterval
		d.startSurvey()
	}
	return now < d.confirmedUntil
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
	return c.endpoint.GetRosterSize() >= minSheddingNodeCount && c.overload.checkCluster()
}
