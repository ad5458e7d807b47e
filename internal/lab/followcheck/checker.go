package followcheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// The limits of W2 and W3.
const (
	MaxCurrentAge = 3 * time.Second
	PromptDelay   = time.Second
	MaxDelay      = 10 * time.Second
	// MinPromptShare of the deliveries must arrive within PromptDelay.
	MinPromptShare = 0.99
)

// minPopularFollowerCount followers are enough to apply MinPromptShare to one write.
const minPopularFollowerCount = 100

// Options describes a run. All of its times are on one clock.
type Options struct {
	// PreloadedKeyCount keys start with history.PreloadedValueID.
	PreloadedKeyCount int
	// A write that is acknowledged from MeasuredFrom on has a delay for each of its followers.
	MeasuredFrom, AttackStart, AttackEnd history.Time
}

// Result covers all followers.
type Result struct {
	FollowerCount     int `json:"follower_count"`
	NeverCurrentCount int `json:"never_current_count"`
	DeliveryCount     int `json:"delivery_count"`
	// CurrentCount counts the samples in which a follower was told "current".
	CurrentCount int        `json:"current_count"`
	WrongChanges Violations `json:"wrong_changes"`
	FalseCurrent Violations `json:"false_current"`
	// All has the delays of the whole run, and Attack those of the writes that were acknowledged during the attack.
	All    Delays `json:"all_delays"`
	Attack Delays `json:"attack_delays"`
	// PopularWriteCount writes during the attack had at least 100 followers. SlowWriteCount of them missed MinPromptShare.
	PopularWriteCount int `json:"popular_write_count"`
	SlowWriteCount    int `json:"slow_write_count"`
}

// Violations counts the violations of one promise.
type Violations struct {
	Count int    `json:"count"`
	First string `json:"first,omitempty"`
}

func (v *Violations) addViolation(follower int, format string, arguments ...any) {
	if v.Count++; v.Count == 1 {
		v.First = fmt.Sprintf("follower %d ", follower) + fmt.Sprintf(format, arguments...)
	}
}

// Delays describes the times from the acknowledgement of a write until a follower had it, or a later state. For a
// write that never arrived, it is the time until the follower ended.
type Delays struct {
	Count       int           `json:"count"`
	PromptCount int           `json:"prompt_count"`
	P50         time.Duration `json:"p50_ns"`
	P99         time.Duration `json:"p99_ns"`
	P999        time.Duration `json:"p999_ns"`
	Max         time.Duration `json:"max_ns"`
}

type delayHistogram struct {
	Delays
	histogram *hdrhistogram.Histogram
}

func newDelayHistogram() delayHistogram {
	return delayHistogram{histogram: hdrhistogram.New(int64(time.Microsecond), int64(time.Hour), 3)}
}

func (h *delayHistogram) addDelay(delay time.Duration) {
	_ = h.histogram.RecordValue(int64(min(delay, time.Hour))) // The value is in range.
	if h.Count, h.Max = h.Count+1, max(h.Max, delay); delay <= PromptDelay {
		h.PromptCount++
	}
}

func (h delayHistogram) summarizeDelays() Delays {
	getPercentile := func(percentile float64) time.Duration {
		return min(time.Duration(h.histogram.ValueAtPercentile(percentile)), h.Max)
	}
	h.P50, h.P99, h.P999 = getPercentile(50), getPercentile(99), getPercentile(99.9)
	return h.Delays
}

// Checker reports only certain violations. Its memory does not grow with the followers.
type Checker struct {
	options                 Options
	keys                    map[history.KeyIndex]*keyWrites
	result                  Result
	allDelays, attackDelays delayHistogram
}

// NewChecker retains operations, which must have every write of the run.
func NewChecker(operations []history.Operation, options Options) *Checker {
	c := &Checker{options: options, keys: map[history.KeyIndex]*keyWrites{}, allDelays: newDelayHistogram(), attackDelays: newDelayHistogram()}
	for index := range operations {
		if operation := &operations[index]; operation.IsWrite() {
			c.getKeyWrites(operation.Key).addWrite(operation)
		}
	}
	for _, writes := range c.keys {
		writes.sortWrites()
	}
	return c
}

func (c *Checker) getKeyWrites(key history.KeyIndex) *keyWrites {
	if c.keys[key] == nil {
		if c.keys[key] = new(keyWrites); int(key) < c.options.PreloadedKeyCount {
			c.keys[key].addWrite(&history.Operation{Kind: history.KindPut, Outcome: history.OutcomeSaved, Value: history.PreloadedValueID})
			c.keys[key].sortWrites()
		}
	}
	return c.keys[key]
}

// AddFollower checks follower, whose Keys must be distinct.
func (c *Checker) AddFollower(follower Follower) {
	deliveriesByKey := map[history.KeyIndex][]Delivery{}
	for _, delivery := range follower.Deliveries {
		if deliveriesByKey[delivery.Key] = append(deliveriesByKey[delivery.Key], delivery); !slices.Contains(follower.Keys, delivery.Key) {
			c.result.WrongChanges.addViolation(c.result.FollowerCount, "does not follow the key of %+v", delivery)
		}
	}
	for _, key := range follower.Keys {
		writes, deliveries := c.getKeyWrites(key), deliveriesByKey[key]
		c.checkChanges(follower, writes, deliveries)
		c.checkCurrentSamples(follower, key, writes, deliveries)
		c.measureDelays(follower, writes, deliveries)
	}
	if len(follower.CurrentAt) == 0 {
		c.result.NeverCurrentCount++
	}
	c.result.FollowerCount++
	c.result.DeliveryCount += len(follower.Deliveries)
	c.result.CurrentCount += len(follower.CurrentAt)
}

// checkChanges checks W1. A watch starts with a linearizable read, so no state may be older than its start.
func (c *Checker) checkChanges(follower Follower, writes *keyWrites, deliveries []Delivery) {
	minVersion := writes.findAcknowledgedVersion(follower.StartedAt)
	for _, delivery := range deliveries {
		put, problem := writes.puts[delivery.Value], ""
		switch {
		case delivery.isAbsence():
			if writes.findAbsenceTime(minVersion) > delivery.ReceivedAt {
				problem = "no delete explains"
			}
			minVersion = writes.findAbsenceVersion(minVersion)
		case put == nil || put.Call > delivery.ReceivedAt || put.Version != 0 && put.Version != delivery.Version:
			problem = "no saved write matches"
		case delivery.Version < minVersion:
			problem = "is older"
		}
		if problem != "" {
			c.result.WrongChanges.addViolation(c.result.FollowerCount, "got %+v after version %d, which %s", delivery, minVersion, problem)
		}
		minVersion = max(minVersion, delivery.Version)
	}
}

// checkCurrentSamples checks W2.
func (c *Checker) checkCurrentSamples(follower Follower, key history.KeyIndex, writes *keyWrites, deliveries []Delivery) {
	receivedCount := 0
	for _, instant := range follower.CurrentAt {
		for receivedCount < len(deliveries) && deliveries[receivedCount].ReceivedAt <= instant {
			receivedCount++
		}
		minVersion := writes.findAcknowledgedVersion(instant.Add(-MaxCurrentAge))
		if receivedCount == 0 || writes.findCoverageTime(deliveries[receivedCount-1], minVersion) > instant {
			c.result.FalseCurrent.addViolation(c.result.FollowerCount, "was current at %d without version %d of key %d", instant, minVersion, key)
		}
	}
}

// measureDelays measures W3.
func (c *Checker) measureDelays(follower Follower, writes *keyWrites, deliveries []Delivery) {
	for index := range writes.saved {
		write, receivedAt := &writes.saved[index], never
		if write.Return < max(follower.StartedAt, c.options.MeasuredFrom) || write.Return > follower.EndedAt.Add(-PromptDelay) {
			continue
		}
		for ; len(deliveries) > 0; deliveries = deliveries[1:] {
			receivedAt = writes.findCoverageTime(deliveries[0], write.version)
			if len(deliveries) == 1 || receivedAt <= deliveries[1].ReceivedAt {
				break
			}
		}
		delay := max(0, min(receivedAt, follower.EndedAt).Sub(write.Return))
		c.allDelays.addDelay(delay)
		if c.options.AttackStart <= write.Return && write.Return < c.options.AttackEnd {
			c.attackDelays.addDelay(delay)
			if write.followerCount++; delay <= PromptDelay {
				write.promptCount++
			}
		}
	}
}

// GetResult covers the followers so far.
func (c *Checker) GetResult() Result {
	result := c.result
	result.All, result.Attack = c.allDelays.summarizeDelays(), c.attackDelays.summarizeDelays()
	for _, writes := range c.keys {
		for _, write := range writes.saved {
			if write.followerCount >= minPopularFollowerCount {
				if result.PopularWriteCount++; float64(write.promptCount) < MinPromptShare*float64(write.followerCount) {
					result.SlowWriteCount++
				}
			}
		}
	}
	return result
}
