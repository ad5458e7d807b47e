// Package workload sends reads and writes through the Go client, and records each one in the history.
package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/loadshare"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// readTimeout is the promised deadline of a read.
const readTimeout = 2 * time.Second

// knownVersionCount is the size of the direct-mapped cache of versions. A collision only makes a
// conditional write conflict.
const knownVersionCount = 1 << 20

// Config describes one machine's part of the load.
type Config struct {
	Scenario  scenario.Scenario
	ClusterID string
	Endpoints []string
	// LocalEndpoints are those of this machine, if it has nodes.
	LocalEndpoints []string
	// EndpointMachines has the machine index of each of Endpoints. It may be nil.
	EndpointMachines []int
	Token            string
	// TLSConfig is nil if the nodes serve plain HTTP.
	TLSConfig *tls.Config
	// Each connection comes from a random one of these addresses, or from the default if there are none.
	// ClientAddresses has a list for each zone.
	ClientAddresses   [][]netip.Addr
	AttackerAddresses []netip.Addr
	// This generator is number Index of Count. RestartCount counts its earlier processes in this run.
	Index, Count, RestartCount int
	Recorder                   *history.Recorder
	// WrittenKeys were written by the earlier processes.
	WrittenKeys []history.KeyIndex

	// NewGenerator sets zones.
	zones []dialing.Zone
}

// Generator is safe for concurrent use.
type Generator struct {
	// Weights decides which part of the open-loop load this generator sends.
	Weights *loadshare.Table

	config   Config
	workload scenario.Workload
	keys     keyspace.Keyspace
	ranking  keyspace.Zipf
	// readers is indexed by zone.
	readers []*readerApps
	writers *writerClients
	lag     lagHistogram
	readLog *readLog
	// scheduledReadCount counts the reads of the open loop that have started, without the apps' retries.
	scheduledReadCount atomic.Int64
	// These count the reads that have ended.
	readCount, failedReadCount atomic.Int64

	// attackStart is nil until it is known.
	attackStart    atomic.Pointer[time.Time]
	replyLossShare atomic.Uint64 // The bits of a float64.
	lastValueID    atomic.Uint64
	knownVersions  []atomic.Uint64

	mutex         sync.Mutex
	writtenKeys   map[history.KeyIndex]struct{}
	unknownWrites []unknownWrite
}

type unknownWrite struct {
	operation history.Operation
	handle    history.WriteHandle
	writeID   string
}

// NewGenerator returns an idle generator.
func NewGenerator(config Config) (*Generator, error) {
	config.zones = make([]dialing.Zone, config.getZoneCount())
	writers, err := newWriterClients(config)
	if err != nil {
		return nil, err
	}
	s := config.Scenario
	g := &Generator{
		Weights: loadshare.NewTable(config.Index, config.Count),
		config:  config, workload: s.Workload, writers: writers, readLog: newReadLog(config),
		keys:          keyspace.Keyspace{Seed: s.Seed, PreloadedCount: s.Keys.Count},
		ranking:       keyspace.NewZipf(s.Keys.Count, s.Workload.ZipfExponent),
		knownVersions: make([]atomic.Uint64, min(s.Keys.Count+1, knownVersionCount)),
		writtenKeys:   map[history.KeyIndex]struct{}{},
	}
	for zone := range config.getZoneCount() {
		g.readers = append(g.readers, newReaderApps(config, zone))
	}
	g.lastValueID.Store(g.getProcessID() << 36)
	for _, key := range config.WrittenKeys {
		g.writtenKeys[key] = struct{}{}
	}
	return g, nil
}

// Close closes all connections.
func (g *Generator) Close() {
	for _, readers := range g.readers {
		readers.close()
	}
	g.writers.close()
}

// SetAttackStart sets the origin of the scenario's windows.
func (g *Generator) SetAttackStart(start time.Time) { g.attackStart.Store(&start) }

// SetReplyLossShare sets the share of the writes whose replies are lost.
func (g *Generator) SetReplyLossShare(share float64) { g.replyLossShare.Store(math.Float64bits(share)) }

// SetIsolatedZones must follow the firewall. Until report.ReconnectionTime after their return, TakeStep leaves out the
// clients of isolatedZones, as the gates do.
func (g *Generator) SetIsolatedZones(isolatedZones []int) {
	for zone, readers := range g.readers {
		var unreachablePrefixes []netip.Prefix
		isIsolated := slices.Contains(isolatedZones, zone)
		for other := range g.readers {
			if other != zone && (isIsolated || slices.Contains(isolatedZones, other)) {
				unreachablePrefixes = append(unreachablePrefixes, topology.GetZonePrefix(other))
			}
		}
		if isIsolated {
			readers.isolatedUntil.Store(math.MaxInt64)
		} else {
			readers.isolatedUntil.CompareAndSwap(math.MaxInt64, int64(timing.GetHistoryTime().Add(report.ReconnectionTime)))
		}
		g.config.zones[zone].SetUnreachablePrefixes(unreachablePrefixes)
	}
}

// GetCounts returns figures of the legitimate clients, by name.
func (g *Generator) GetCounts() map[string]int {
	madeCount, preventedCount := g.GetReadAttemptCounts()
	counts := map[string]int{
		"read attempts": int(madeCount),
		"read attempts that the generator's descriptor limit prevented": int(preventedCount),
	}
	members := g.writers.reliable
	for _, readers := range g.readers {
		members = slices.Concat(members, readers.pooled, readers.reconnecting)
	}
	for _, member := range members {
		counters := member.GetCounters()
		counts["client hedges"] += int(counters.Hedges)
		counts["client retries"] += int(counters.Retries)
	}
	return counts
}

// GetReadAttemptCounts counts the HTTP attempts that the legitimate readers have made, and those that the descriptor
// limit of this process prevented.
func (g *Generator) GetReadAttemptCounts() (madeCount, preventedCount int64) {
	for _, readers := range g.readers {
		madeCount += readers.dialer.AttemptCount.Load()
		preventedCount += readers.dialer.FileLimitCount.Load()
	}
	return madeCount, preventedCount
}

// TakeStep returns the counts of the legitimate readers since its last call, and describes a few of their missed reads.
func (g *Generator) TakeStep() (counts series.Counts, notes []string) {
	counts, notes = g.readLog.counter.TakeCounts(), g.readLog.takeNotes()
	for _, readers := range g.readers {
		redialCount, preventedCount := readers.takeDialCounts()
		if !readers.isIsolatedAt(timing.GetHistoryTime()) {
			counts["dial.shared_pool"] += float64(redialCount)
			counts["dial.without_descriptor"] += float64(preventedCount)
		}
	}
	return counts, notes
}

// GetScheduledReadCount returns the reads of the open loop that have started.
func (g *Generator) GetScheduledReadCount() int64 { return g.scheduledReadCount.Load() }

// GetReadCounts returns the reads that have ended, and those of them that got no answer.
func (g *Generator) GetReadCounts() (readCount, failedCount int64) {
	return g.readCount.Load(), g.failedReadCount.Load()
}

// getProcessID returns 28 bits that no other generator process of the run has.
func (g *Generator) getProcessID() uint64 {
	return uint64(g.config.Index)<<12 | uint64(g.config.RestartCount)
}

// newRandom returns the random sequence of one stream of operations.
func (g *Generator) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(g.config.Scenario.Seed, g.getProcessID()<<34^stream))
}

func (g *Generator) getKnownVersion(key history.KeyIndex) *atomic.Uint64 {
	return &g.knownVersions[int(key)%len(g.knownVersions)]
}

// readKey reads and records one key, and returns an error unless the store gave an answer.
func (g *Generator) readKey(ctx context.Context, reader zonedClient, key history.KeyIndex, phase history.Phase, scheduled time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, scheduled.Add(readTimeout))
	defer cancel()
	operation := history.Operation{
		Kind: history.KindGet, Key: key, Phase: phase, ClientZone: reader.zone, Scheduled: timing.ToHistoryTime(scheduled), Call: timing.GetHistoryTime(),
	}
	g.lag.recordCall(&operation)
	var trace calltrace.Trace
	item, err := reader.Get(calltrace.WithTrace(ctx, &trace), g.keys.GetName(key))
	operation.Return = timing.GetHistoryTime()
	switch {
	case err == nil:
		operation.SetReadValue(item.Value)
		operation.Version = wire.Version(item.Version)
	case errors.Is(err, client.ErrNotFound):
		operation.Outcome, err = history.OutcomeNotFound, nil
	default:
		operation.Outcome = history.OutcomeError
		g.failedReadCount.Add(1)
	}
	g.readCount.Add(1)
	if !g.readers[reader.zone].isIsolatedAt(operation.Scheduled) {
		g.readLog.recordRead(&operation, &trace)
	}
	g.config.Recorder.Record(operation)
	if err == nil && key <= g.keys.GetHotKey() {
		g.getKnownVersion(key).Store(item.Version)
	}
	return err
}

// newPut returns a put of a new value, and its size. Sizes are uniform around the scenario's mean.
func (g *Generator) newPut(key history.KeyIndex, phase history.Phase, random *rand.Rand) (history.Operation, int) {
	minSize, maxSize := history.GetValueSizeRange(g.config.Scenario.Keys.MeanValueSize)
	operation := history.Operation{Kind: history.KindPut, Key: key, Phase: phase, Value: history.ValueID(g.lastValueID.Add(1))}
	if g.config.Scenario.Keys.IsLarge(int(key)) {
		return operation, wire.MaxValueSize
	}
	return operation, minSize + random.IntN(maxSize-minSize+1)
}

// writeKey sends and records operation, and returns an error unless it was saved.
func (g *Generator) writeKey(ctx context.Context, writer zonedClient, operation history.Operation, size int, scheduled time.Time) error {
	operation.ClientZone, operation.Scheduled, operation.Call = writer.zone, timing.ToHistoryTime(scheduled), timing.GetHistoryTime()
	g.lag.recordCall(&operation)
	handle, err := g.config.Recorder.StartWrite(operation)
	if err = errors.Join(err, g.syncHistory(operation.Phase)); err != nil {
		return err
	}
	result, err := g.sendWrite(ctx, writer.Client, operation, size)
	operation = completeWrite(operation, result)
	if operation.Outcome == history.OutcomeFailed && errors.Is(err, client.ErrConflict) {
		operation.Outcome = history.OutcomeConflict
	}
	g.config.Recorder.CompleteWrite(handle, operation)
	if operation.Outcome == history.OutcomeSaved && operation.Kind == history.KindPut {
		g.getKnownVersion(operation.Key).Store(result.Version)
	}
	g.mutex.Lock()
	if operation.Phase != history.PhasePreload {
		g.writtenKeys[operation.Key] = struct{}{}
	}
	if operation.Outcome == history.OutcomeUnknown {
		g.unknownWrites = append(g.unknownWrites, unknownWrite{operation, handle, result.WriteID})
	}
	g.mutex.Unlock()
	return errors.Join(err, g.syncHistory(operation.Phase))
}

func (g *Generator) syncHistory(phase history.Phase) error {
	if !g.workload.SyncHistory || phase == history.PhasePreload {
		return nil
	}
	return g.config.Recorder.Sync()
}

func (g *Generator) sendWrite(ctx context.Context, writer *client.Client, operation history.Operation, size int) (client.WriteResult, error) {
	ctx, cancel := context.WithTimeout(ctx, g.workload.WriteTimeout)
	defer cancel()
	var options []client.WriteOption
	switch operation.Condition {
	case history.ConditionIfVersion:
		options = append(options, client.IfVersion(uint64(operation.ExpectedVersion)))
	case history.ConditionIfAbsent:
		options = append(options, client.IfAbsent())
	}
	name := g.keys.GetName(operation.Key)
	if operation.Kind == history.KindDelete {
		return writer.Delete(ctx, name, options...)
	}
	return writer.Put(ctx, name, history.GenerateValue(operation.Key, operation.Value, size), options...)
}

func completeWrite(operation history.Operation, result client.WriteResult) history.Operation {
	operation.Return = timing.GetHistoryTime()
	switch result.Outcome {
	case client.OutcomeSaved:
		operation.Outcome, operation.Version = history.OutcomeSaved, wire.Version(result.Version)
	case client.OutcomeFailed:
		operation.Outcome = history.OutcomeFailed
	default:
		operation.Outcome = history.OutcomeUnknown
	}
	return operation
}
