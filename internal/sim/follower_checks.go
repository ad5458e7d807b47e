package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxProofAge is that of W2.
	maxProofAge = 3 * time.Second
	// A DelayHistogram has buckets of delayResolution up to maxCountedDelay.
	delayResolution, maxCountedDelay = 10 * time.Millisecond, 2 * time.Minute
)

// keyTimeline has the acknowledged writes of a followed key, in the order of their acknowledgements.
type keyTimeline struct {
	key    history.KeyIndex
	name   string
	writes []timelineWrite
}

type timelineWrite struct {
	version  wire.Version
	at       time.Duration
	isDelete bool
}

// followedKey is what one follower has of a key.
type followedKey struct {
	// lastStream has sent the last change.
	lastStream *followerStream
	timeline   *keyTimeline
	// maxVersion outlasts a deletion. valueID is that of version in the history.
	version, maxVersion wire.Version
	valueID             history.ValueID
	// coveredCount is the number of the timeline's writes that the follower is known to have, or to have replaced.
	coveredCount int32
	hasVersion   bool
}

func (s *FollowerSet) getTimeline(key history.KeyIndex) *keyTimeline {
	if s.timelines[key] == nil {
		s.timelines[key] = &keyTimeline{key: key, name: GetKeyName(key)}
	}
	return s.timelines[key]
}

// recordSavedWrite does nothing on a nil set.
func (s *FollowerSet) recordSavedWrite(operation *history.Operation) {
	if s != nil {
		timeline := s.getTimeline(operation.Key)
		timeline.writes = append(timeline.writes, timelineWrite{operation.Version, s.cluster.Now(), operation.Kind == history.KindDelete})
	}
}

// checkChange checks W1 for a state that must have been current at some time from notBefore on.
func (f *Follower) checkChange(key *followedKey, state *api.KeyState, notBefore time.Duration) {
	c := f.set.cluster
	// Only a stream's first change of a key may repeat an absence.
	isRepeated := key.hasVersion && state.Version == key.version && (key.version != 0 || key.lastStream == f.stream)
	if key.lastStream = f.stream; state.Key != key.timeline.name || isRepeated || state.Version != 0 && state.Version <= key.maxVersion {
		c.Fail(fmt.Errorf("W1: a follower of %s at version %d, and earlier %d, got version %d of %s", key.timeline.name, key.version, key.maxVersion, state.Version, state.Key))
	}
	// A write whose acknowledgement came after its delivery has no delay.
	f.coverWrites(key, func(time.Duration) time.Duration { return 0 })
	key.version, key.maxVersion, key.hasVersion = state.Version, max(key.maxVersion, state.Version), true
	f.coverWrites(key, func(acknowledgedAt time.Duration) time.Duration { return c.Now() - acknowledgedAt })
	if f.RecordsHistory {
		read := history.Operation{Kind: history.KindGet, Key: key.timeline.key}
		c.setReadResult(&read, api.ReadResult{Version: state.Version, Size: len(state.Value), Value: state.Value}, false)
		key.valueID = read.Value
		f.recordRead(read, notBefore)
	}
}

// coverWrites counts the delays of the next writes that the follower's state includes, once it has had a first proof.
// An absent key has no version, so it includes the writes up to the last delete.
func (f *Follower) coverWrites(key *followedKey, getDelay func(acknowledgedAt time.Duration) time.Duration) {
	writes, coveredVersion := key.timeline.writes[key.coveredCount:], key.maxVersion
	for _, write := range writes {
		if write.isDelete && key.hasVersion && key.version == 0 {
			coveredVersion = max(coveredVersion, write.version)
		}
	}
	for _, write := range writes {
		if write.version > coveredVersion {
			return
		}
		if key.coveredCount++; f.ProofCount > 0 {
			f.set.Delays.addDelay(getDelay(write.at))
		}
	}
}

// checkProof checks W2 for a proof that names asOf.
func (f *Follower) checkProof(asOf time.Duration) {
	c := f.set.cluster
	if age := c.Now() - asOf; age > maxProofAge || age < 0 {
		c.Fail(fmt.Errorf("W2: a follower got a proof with an age of %v", age))
	}
	for index := range f.keys {
		key := &f.keys[index]
		f.coverWrites(key, func(time.Duration) time.Duration { return 0 })
		missing := key.timeline.writes[key.coveredCount:]
		// Only the history knows the deletions that nobody has acknowledged.
		isJudged := key.version != 0 || !f.RecordsHistory
		if position := slices.IndexFunc(missing, func(write timelineWrite) bool { return write.at < asOf && write.version > key.maxVersion }); !key.hasVersion {
			c.Fail(fmt.Errorf("W2: a follower got a proof before any state of %s", key.timeline.name))
		} else if position >= 0 && isJudged {
			c.Fail(fmt.Errorf("W2: a follower of %s at version %d got a proof as of %v, after the acknowledgement %+v", key.timeline.name, key.version, asOf, missing[position]))
		}
		if read := (history.Operation{Kind: history.KindGet, Key: key.timeline.key, Outcome: history.OutcomeNotFound}); f.RecordsHistory {
			if key.version != 0 {
				read.Outcome, read.Value, read.Version = history.OutcomeOK, key.valueID, key.version
			}
			f.recordRead(read, asOf)
		}
	}
}

func (f *Follower) recordRead(read history.Operation, startedAt time.Duration) {
	c := f.set.cluster
	read.Scheduled, read.Call, read.Phase = history.Time(startedAt), history.Time(startedAt), c.log.phase
	c.recordRead(f.stream.via, read, nil)
}

// CountUndelivered returns the number of changes that a follower with a first proof lacks, over minAge after their acknowledgement.
func (s *FollowerSet) CountUndelivered(minAge time.Duration) (count int) {
	for _, f := range s.followers {
		for index := range f.keys {
			key := &f.keys[index]
			f.coverWrites(key, func(time.Duration) time.Duration { return 0 })
			for _, write := range key.timeline.writes[key.coveredCount:] {
				if f.ProofCount > 0 && s.cluster.Now()-write.at > minAge {
					count++
				}
			}
		}
	}
	return count
}

// CheckDelays returns the violation of W3 since Delays was last cleared, or nil.
func (s *FollowerSet) CheckDelays() error {
	const maxTypicalDelay, maxDelay = time.Second, 10 * time.Second
	if lateCount := s.CountUndelivered(maxDelay); lateCount > 0 || s.Delays.GetQuantile(1) > maxDelay || s.Delays.GetQuantile(0.99) > maxTypicalDelay {
		return fmt.Errorf("W3: %v, and %d deliveries are missing after %v", &s.Delays, lateCount, maxDelay)
	}
	return nil
}

// DelayHistogram counts delays. The zero value is empty.
type DelayHistogram struct {
	Count   int
	buckets []int
}

func (h *DelayHistogram) addDelay(delay time.Duration) {
	bucket := int((min(delay, maxCountedDelay) + delayResolution - 1) / delayResolution)
	for len(h.buckets) <= bucket {
		h.buckets = append(h.buckets, 0)
	}
	h.buckets[bucket]++
	h.Count++
}

// GetQuantile rounds up to delayResolution.
func (h *DelayHistogram) GetQuantile(quantile float64) time.Duration {
	sum := 0
	for bucket, count := range h.buckets {
		if sum += count; float64(sum) >= quantile*float64(h.Count) {
			return time.Duration(bucket) * delayResolution
		}
	}
	return 0
}

func (h *DelayHistogram) String() string {
	return fmt.Sprintf("%d deliveries, median %v, p90 %v, p99 %v, p99.9 %v, maximum %v",
		h.Count, h.GetQuantile(0.5), h.GetQuantile(0.9), h.GetQuantile(0.99), h.GetQuantile(0.999), h.GetQuantile(1))
}
