package hedging

import (
	"math/rand/v2"
	"time"
)

// These constants mirror those of the coordinator's overloadDetector.
const (
	localOverloadDuration, refusalRateWindow             = time.Second, 500 * millisecond
	minRefusalRate, initialRefusalFactor                 = 10, 2
	surveySize, minOverloadedCount                       = 24, 18
	minOverloadSurveyInterval, maxOverloadSurveyInterval = 250 * millisecond, 4 * time.Second
	overloadSurveyLifetime                               = maxOverloadSurveyInterval + 3*time.Second
)

// overloadState models that detector, with surveys that take no time. It omits minAnsweredShare, because no key is blocked.
type overloadState struct {
	recentRefusals, recentAnswers Rate
	localUntil, confirmedUntil    time.Duration
	nextSurveyAt, surveyInterval  time.Duration
}

func (r *modelRun) refuseForCongestion(node *modelNode) outcome {
	threshold := node.recentAnswers.Add(r.now, 0)
	if r.now >= node.confirmedUntil {
		threshold *= initialRefusalFactor
	}
	if node.recentRefusals.Add(r.now, 1) <= max(threshold, minRefusalRate) {
		return outcomeOverloaded
	}
	if r.now >= node.localUntil+maxOverloadSurveyInterval {
		node.surveyInterval = 0
	}
	if node.localUntil = r.now + localOverloadDuration; r.now >= node.nextSurveyAt {
		node.surveyInterval = min(max(2*node.surveyInterval, minOverloadSurveyInterval), maxOverloadSurveyInterval)
		if node.nextSurveyAt = r.now + node.surveyInterval; r.countOverloadedPeers() >= minOverloadedCount {
			node.confirmedUntil, node.nextSurveyAt, node.surveyInterval = r.now+overloadSurveyLifetime, r.now+maxOverloadSurveyInterval, 0
		}
	}
	if r.now < node.confirmedUntil {
		return outcomeClusterOverloaded
	}
	return outcomeOverloaded
}

// countOverloadedPeers counts flooded nodes too. It leaves r.random unchanged, so surveys do not alter the workload.
func (r *modelRun) countOverloadedPeers() (count int) {
	for _, index := range rand.New(rand.NewPCG(uint64(r.now), 0)).Perm(r.nodeCount)[:surveySize] {
		peer := r.nodes[r.names[index]]
		isAttacked := r.hasFault() && peer.rank < r.unresponsiveShare+r.refusingShare
		if isAttacked && peer.rank >= r.unresponsiveShare || !isAttacked && r.now < peer.localUntil {
			count++
		}
	}
	return count
}
