// Package traffic estimates the rates of a listener's busiest keys, prefixes, tokens and clients, in a fixed amount of memory.
package traffic

import (
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A report covers the current period and the one before it.
	periodDuration = 5 * time.Second
	// samplesPerLevel is the number of samples after which a period halves its sampling probability. So the samples of
	// a period grow with the logarithm of its requests.
	samplesPerLevel = 512
	// reportedItemCount bounds each list of a report, and thus what one node receives from all others.
	reportedItemCount = 8
)

// Monitor samples the requests and the dropped connections of one listener. It is safe for concurrent use.
// See journal/traffic-sketches.md.
type Monitor struct {
	createdAt time.Time
	seed      maphash.Seed
	// periodIndex counts periods from createdAt, and the sampling probability is 1 / 2^level. Both change only under mutex.
	periodIndex atomic.Int64
	level       atomic.Uint32
	// refusalCount belongs to the current period, and is exact.
	refusalCount atomic.Uint64

	mutex                sync.Mutex
	current, previous    period
	previousRefusalCount uint64
}

type period struct {
	sampleCount                          int
	requestCount, droppedConnectionCount uint64
	keys, prefixes, tokens, clients      sketch
}

// Sample is one request or one dropped connection.
type Sample struct {
	// Weight is the result of DrawWeight.
	Weight uint64
	// TokenID is empty for a request without a token.
	Client, TokenID     string
	Keys                []string
	IsDroppedConnection bool
}

// NewMonitor returns a Monitor whose first period starts at now.
func NewMonitor(now time.Time) *Monitor { return &Monitor{createdAt: now, seed: maphash.MakeSeed()} }

// DrawWeight returns zero if the event at now is not sampled. Otherwise the caller must pass the result, which is the
// number of events that the sample represents, to AddSample. It takes a lock only at the start of a period.
func (m *Monitor) DrawWeight(now time.Time) uint64 {
	if index := m.getPeriodIndex(now); index > m.periodIndex.Load() {
		m.mutex.Lock()
		m.advancePeriod(index)
		m.mutex.Unlock()
	}
	// The draw is random, because a client could evade a fixed stride.
	if weight := uint64(1) << m.level.Load(); rand.Uint64()&(weight-1) == 0 {
		return weight
	}
	return 0
}

// AddSample counts sample as one request for each of its keys, and at least as one.
func (m *Monitor) AddSample(sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current, totalWeight := &m.current, sample.Weight*uint64(max(len(sample.Keys), 1))
	if sample.IsDroppedConnection {
		current.droppedConnectionCount += totalWeight
	} else {
		current.requestCount += totalWeight
	}
	current.clients.addItem(m.seed, sample.Client, totalWeight)
	if sample.TokenID != "" {
		current.tokens.addItem(m.seed, sample.TokenID, totalWeight)
	}
	for _, key := range sample.Keys {
		current.keys.addItem(m.seed, key, sample.Weight)
		current.prefixes.addItem(m.seed, getPrefix(key), sample.Weight)
	}
	if current.sampleCount++; current.sampleCount%samplesPerLevel == 0 {
		m.level.Add(1)
	}
}

// CountRefusals adds count refused requests, sampled or not.
func (m *Monitor) CountRefusals(count int) { m.refusalCount.Add(uint64(count)) }

// GetReport returns the mean rates of the last one to two periods before now.
func (m *Monitor) GetReport(now time.Time) wire.TrafficReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advancePeriod(m.getPeriodIndex(now))
	startOffset := time.Duration(max(m.periodIndex.Load()-1, 0)) * periodDuration
	duration := max(now.Sub(m.createdAt)-startOffset, time.Second)
	current, previous := &m.current, &m.previous
	refusalCount := m.refusalCount.Load() + m.previousRefusalCount
	return wire.TrafficReport{
		// The estimate of the requests may be below the exact count of the refusals.
		RequestRate:           wire.NewRate(max(current.requestCount+previous.requestCount, refusalCount), duration),
		RefusalRate:           wire.NewRate(refusalCount, duration),
		DroppedConnectionRate: wire.NewRate(current.droppedConnectionCount+previous.droppedConnectionCount, duration),
		Keys:                  listTopItems(reportedItemCount, duration, &current.keys, &previous.keys),
		Prefixes:              listTopItems(reportedItemCount, duration, &current.prefixes, &previous.prefixes),
		Tokens:                listTopItems(reportedItemCount, duration, &current.tokens, &previous.tokens),
		Clients:               listTopItems(reportedItemCount, duration, &current.clients, &previous.clients),
	}
}

func (m *Monitor) getPeriodIndex(now time.Time) int64 {
	return int64(now.Sub(m.createdAt) / periodDuration)
}

// advancePeriod needs the mutex, and ignores an index that is not after the current one.
func (m *Monitor) advancePeriod(index int64) {
	// After two steps, both periods are empty.
	for range min(index-m.periodIndex.Load(), 2) {
		m.previous, m.previousRefusalCount = m.current, m.refusalCount.Swap(0)
		m.current = period{}
		m.level.Store(0)
		m.periodIndex.Store(index)
	}
}

// getPrefix returns key up to its first slash, or to the one after the host of a URL. It is empty if there is no such slash.
func getPrefix(key string) string {
	size := strings.IndexByte(key, '/') + 1
	if strings.HasSuffix(key[:size], ":/") && strings.HasPrefix(key[size:], "/") {
		size += 1 + strings.IndexByte(key[size+1:], '/') + 1
	}
	return key[:size]
}
