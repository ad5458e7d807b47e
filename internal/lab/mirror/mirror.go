// Package mirror runs "shiftkv backup follow" beside a scenario, kills it at random, and checks its archive against the
// recorded history for the promises C1 and C2.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/supervisor"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// sampleInterval is the resolution of the lag, which it only overstates.
	sampleInterval = 20 * time.Millisecond
	// randomStream keeps the draws of the kills apart from those of the fault plan.
	randomStream = 0x6d697272
)

// Config describes a mirror.
type Config struct {
	Scenario scenario.Scenario
	// Command runs "shiftkv", given further arguments.
	Command            []string
	Endpoints          []string
	Token              string
	Directory, LogPath string
	ReportProblem      func(error)
}

// sample is one observation of the archive's committed state.
type sample struct {
	time, completeUntil history.Time
	changeCount         int64
}

// Mirror is a follower process, and the record of its progress.
type Mirror struct {
	config  Config
	process *supervisor.Process

	mutex     sync.Mutex
	samples   []sample
	status    archive.Status
	killCount int
}

// New returns a mirror that is down until Run.
func New(config Config) *Mirror {
	baseInterval := config.Scenario.Mirror.BaseInterval
	if baseInterval == 0 {
		baseInterval = 24 * time.Hour
	}
	return &Mirror{config: config, process: supervisor.New(supervisor.Config{
		Command:     slices.Concat(config.Command, []string{"backup", "follow", config.Directory, "--signing-key", config.Directory + ".key", "--base-interval", fmt.Sprintf("%.3fs", baseInterval.Seconds())}),
		Environment: []string{"SHIFTKV_TOKEN=" + config.Token, "SHIFTKV_ENDPOINTS=" + strings.Join(config.Endpoints, ",")}, LogPath: config.LogPath,
		OnUnexpectedExit: func(err error) { config.ReportProblem(fmt.Errorf("the mirror exited: %w", err)) },
	})}
}

// Run keeps the follower running, and samples its progress, until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	m.config.ReportProblem(m.process.Start())
	defer func() { m.config.ReportProblem(m.process.Kill()) }()
	for timing.SleepUntil(ctx, time.Now().Add(sampleInterval)) {
		// The archive does not exist at first, and Evaluate reports a lasting error.
		if status, err := archive.ReadStatus(m.config.Directory); err == nil && !status.CompleteUntil.IsZero() {
			m.mutex.Lock()
			m.status, m.samples = status, append(m.samples, sample{timing.GetHistoryTime(), timing.ToHistoryTime(status.CompleteUntil), status.ArchivedCount})
			m.mutex.Unlock()
		}
	}
}

// WaitUntilComplete returns once the archive can restore the time of the call.
func (m *Mirror) WaitUntilComplete(ctx context.Context) error {
	for calledAt := time.Now().Add(maxClockError); ; {
		m.mutex.Lock()
		status := m.status
		m.mutex.Unlock()
		if status.IsRestorable && status.CompleteUntil.After(calledAt) {
			return nil
		}
		if !timing.SleepUntil(ctx, time.Now().Add(sampleInterval)) {
			return fmt.Errorf("the mirror has not caught up, with the status %+v; see %s", status, m.config.LogPath)
		}
	}
}

// RunKills applies the scenario's faults of the mirror during the attack phase.
func (m *Mirror) RunKills(ctx context.Context, attackStart time.Time) {
	s := m.config.Scenario
	random, attackEnd, outage := rand.New(rand.NewPCG(s.Seed, randomStream)), attackStart.Add(s.Duration), s.Mirror.Outage
	for killAt := attackStart; ; killAt = time.Now() {
		killAt = killAt.Add(time.Duration(random.ExpFloat64() * float64(s.Mirror.KillInterval)))
		if !killAt.Before(attackEnd) || !timing.SleepUntil(ctx, killAt) {
			return
		}
		downtime := max(outage, time.Duration(random.Float64()*float64(s.Mirror.MaxDowntime)))
		m.config.ReportProblem(m.process.Kill())
		m.mutex.Lock()
		m.killCount, outage = m.killCount+1, 0
		m.mutex.Unlock()
		timing.SleepUntil(ctx, time.Now().Add(downtime))
		m.config.ReportProblem(m.process.Start())
	}
}

// Evaluate follows the last write. operations is the whole history.
func (m *Mirror) Evaluate(ctx context.Context, operations []history.Operation) ([]report.Gate, error) {
	expected, err := m.scanCluster(ctx)
	if err = errors.Join(err, m.WaitUntilComplete(ctx)); err != nil {
		return nil, err
	}
	opened, err := archive.Open(m.config.Directory, "")
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	actual := valueHashes{}
	_, readError := opened.ReadState(ctx, time.Time{}, "", actual)
	_, verifyError := opened.Verify(ctx, func(int) {})
	m.mutex.Lock()
	samples, result := slices.Clone(m.samples), outcome{killCount: m.killCount, keyCount: len(expected), differentKeyCount: expected.countDifferences(actual)}
	m.mutex.Unlock()
	changes, err := m.readChanges(ctx, opened, samples)
	if err = errors.Join(err, readError, verifyError); err != nil {
		return nil, err
	}
	for _, gap := range opened.GetStatus().Gaps {
		result.gaps = append(result.gaps, Gap{timing.ToHistoryTime(gap.From), timing.ToHistoryTime(gap.Until)})
	}
	result.Result, result.changeCount = Check(operations, changes, result.gaps), len(changes)
	return result.buildGates(m.config.Scenario.Mirror.Outage > 0), nil
}

func (m *Mirror) readChanges(ctx context.Context, opened *archive.Archive, samples []sample) (changes []Change, _ error) {
	keys := keyspace.Keyspace{Seed: m.config.Scenario.Seed}
	err := opened.VisitChanges(ctx, func(archived archive.Change) error {
		key, isValid := keys.ParseName(archived.Key)
		if !isValid {
			return fmt.Errorf("the mirror has the key %q, which the run does not use", archived.Key)
		}
		change := Change{Key: key, Version: wire.Version(archived.Version), IsDeleted: archived.IsDeleted, IsOverwritten: archived.IsOverwritten, ArchivedAt: timing.GetHistoryTime()}
		change.Value, _ = history.VerifyValue(key, archived.Value)
		first := sort.Search(len(samples), func(index int) bool { return samples[index].changeCount > int64(len(changes)) })
		if first < len(samples) {
			change.ArchivedAt = samples[first].time
		}
		if first > 0 {
			change.ClaimedUntil = samples[first-1].completeUntil
		}
		changes = append(changes, change)
		return nil
	})
	return changes, err
}

// valueHashes is indexed by key.
type valueHashes map[string]uint64

func (hashes valueHashes) AddEntry(entry client.Entry) error {
	hashes[entry.Key] = xxhash.Sum64(entry.Value)
	return nil
}

func (hashes valueHashes) DeleteKey(key string) error {
	delete(hashes, key)
	return nil
}

func (hashes valueHashes) countDifferences(other valueHashes) int {
	count := len(other)
	for key, hash := range hashes {
		if otherHash, exists := other[key]; !exists {
			count++
		} else if otherHash == hash {
			count--
		}
	}
	return count
}

func (m *Mirror) scanCluster(ctx context.Context) (_ valueHashes, err error) {
	cluster := bulk.Cluster{Parallelism: 16, RequestTimeout: time.Minute}
	if cluster.Client, err = client.New(client.Config{Endpoints: m.config.Endpoints, Token: m.config.Token}); err != nil {
		return nil, err
	}
	defer cluster.Client.Close()
	if cluster.Sharding, err = cluster.Client.GetSharding(ctx); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	hashes := valueHashes{}
	return hashes, cluster.ScanValues(ctx, "", func(entries []client.Entry) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			err = errors.Join(err, hashes.AddEntry(entry))
		}
		return err
	})
}
