package rpc

import "time"

const (
	// A round trip below minDistance is within one site, and one above maxDistance is longer than any cable explains.
	minDistance = 10 * time.Millisecond
	maxDistance = 400 * time.Millisecond
	// A first distance needs firstMatchCount samples that agree, and a greater one raisedMatchCount in a row. Their
	// requests are matchInterval apart, so that one stall gives one sample.
	firstMatchCount, raisedMatchCount = 3, 6
	matchInterval                     = 200 * time.Millisecond
	// A rise that nearly all peers share is congestion, unless it stays constant for routeChangeDuration.
	routeChangeDuration = 30 * time.Second
	// A distance that is doubtful is checked after minRecheckDelay, and then whenever its age has grown recheckFactor times.
	minRecheckDelay = 4 * time.Second
	recheckFactor   = 4
)

// peerDistance separates the distance of one peer from queueing. A short round trip proves that the distance is no
// greater. A long one proves nothing, so it is only a candidate until further samples agree, which queueing rarely does.
type peerDistance struct {
	// distance is valid if isMeasured is set. It has been about the same since measuredAt.
	distance              time.Duration
	measuredAt, recheckAt time.Duration
	// candidate is the least of matchCount samples that agree, from candidateSince on. A further one counts if its
	// request is sent at nextMatchAt or later.
	candidate                   time.Duration
	candidateSince, nextMatchAt time.Duration
	// lastSample is replaced from nextComparisonAt on, which is zero before the first sample.
	lastSample, nextComparisonAt time.Duration
	matchCount                   int32
	isMeasured                   bool
}

// isSameDistance reports that two round trips differ by no more than jitter.
func isSameDistance(first, second time.Duration) bool {
	return (first - second).Abs() <= 2*time.Millisecond+min(first, second)/8
}

// hasDistance may be called on nil.
func (p *peerDistance) hasDistance() bool { return p != nil && p.isMeasured }

// needsConfirmation reports that further samples would soon decide on the candidate. One slow reply of a measured peer
// is too common for that.
func (p *peerDistance) needsConfirmation() bool { return !p.isMeasured || p.matchCount > 1 }

// compareWithLastSample ignores a fall, which may only mean that the last request needed a handshake.
func (p *peerDistance) compareWithLastSample(now, sample time.Duration) (rise time.Duration, isRise bool) {
	if now < p.nextComparisonAt {
		return 0, false
	}
	rise, isRise = sample-p.lastSample, p.nextComparisonAt != 0 && sample >= p.lastSample
	p.lastSample, p.nextComparisonAt = sample, now+matchInterval
	return rise, isRise
}

func (p *peerDistance) addSample(now, sample time.Duration, isQueueingCommon bool) {
	switch {
	case sample < minDistance:
		p.setDistance(now, sample)
	case p.isMeasured && (sample < p.distance || isSameDistance(sample, p.distance)):
		p.setDistance(now, min(sample, p.distance))
	case p.isMeasured && sample > maxDistance:
		p.matchCount = 0
	case now-sample >= p.nextMatchAt:
		p.addCandidate(now, min(sample, maxDistance))
		if p.isCandidateConfirmed(now, isQueueingCommon) {
			p.setDistance(now, p.candidate)
		}
	}
}

func (p *peerDistance) addCandidate(now, sample time.Duration) {
	p.nextMatchAt = now + matchInterval
	switch {
	case p.matchCount > 0 && isSameDistance(sample, p.candidate):
		p.candidate = min(p.candidate, sample)
		p.matchCount++
	case p.matchCount == 0 || sample < p.candidate || p.isMeasured:
		p.candidate, p.candidateSince, p.matchCount = sample, now, 1
	}
}

func (p *peerDistance) isCandidateConfirmed(now time.Duration, isQueueingCommon bool) bool {
	if isQueueingCommon && now-p.candidateSince < routeChangeDuration {
		return false
	}
	return p.matchCount >= raisedMatchCount || !p.isMeasured && p.matchCount >= firstMatchCount
}

func (p *peerDistance) setDistance(now, roundTrip time.Duration) {
	if roundTrip < minDistance {
		roundTrip = 0
	}
	if !p.isMeasured || !isSameDistance(roundTrip, p.distance) {
		p.measuredAt = now
	}
	p.distance, p.isMeasured, p.matchCount = roundTrip, true, 0
	p.postponeRecheck(now)
}

func (p *peerDistance) postponeRecheck(now time.Duration) {
	p.recheckAt = now + max(minRecheckDelay, (recheckFactor-1)*(now-p.measuredAt))
}
