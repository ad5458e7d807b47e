package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// survivorScanParallelism is half of the states that a node caches for scans.
const survivorScanParallelism = 8

// accessRenewalInterval is a quarter of the idle time after which a node requires a new proof of access.
const accessRenewalInterval = 15 * time.Second

// PageScanner sends one request of a scan of the survivors.
type PageScanner func(context.Context, adminapi.SurvivorScan) (adminapi.SurvivorPage, error)

// Survivors describes the remaining nodes of a cluster.
type Survivors struct {
	Sharding client.Sharding
	// Predecessors is Summary.Predecessors.
	Predecessors []string
	LostNodes    []wire.NodeID
	ScanPage     PageScanner
	// OnShardScanned, unless nil, runs after the last page of each shard.
	OnShardScanned func()
	// FallbackPath, unless empty, names an earlier backup that supplies the unreadable keys.
	FallbackPath string
	Preference   Preference
	// SigningKey signs the result, and FallbackKey verifies the fallback.
	SigningKey, FallbackKey *signing.Key
}

// salvagedShard is what the scan of one shard has found.
type salvagedShard struct {
	losses          []Loss
	undecidedWrites []adminapi.UndecidedWrite
	// The fallback supplies the keys of fallbackRanges, which is sorted and disjoint, except for those of isKeyKnown.
	fallbackRanges []wire.KeyRange
	isKeyKnown     map[string]bool
}

func (shard *salvagedShard) needsFallback(key string) bool {
	count := sort.Search(len(shard.fallbackRanges), func(index int) bool { return shard.fallbackRanges[index].Start > key })
	return count > 0 && shard.fallbackRanges[count-1].ContainsKey(key) && !shard.isKeyKnown[key]
}

type salvager struct {
	Survivors
	fallback Summary
	// shards is indexed by shard.
	shards []salvagedShard
	// mutex guards output during the scans.
	mutex  sync.Mutex
	output *writer
}

// CreateFromSurvivors writes a backup with a SalvageReport to path, atomically and durably. It replaces no file.
func CreateFromSurvivors(ctx context.Context, survivors Survivors, path string) (Summary, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return Summary{}, cmp.Or(err, fmt.Errorf("%q exists, and a salvaged backup replaces no file", path))
	}
	file, cleanUp, err := newPendingFile(path)
	if err != nil {
		return Summary{}, err
	}
	defer cleanUp()
	job := &salvager{Survivors: survivors, shards: make([]salvagedShard, survivors.Sharding.ShardCount+1)}
	if job.output, err = newVersionedWriter(file, salvagedFormatVersion); err != nil {
		return Summary{}, err
	}
	job.output.key = survivors.SigningKey
	if err := job.writeBackup(ctx, path); err != nil {
		return Summary{}, err
	}
	if report := job.output.summary.Salvage; report.FallbackKeyCount > 0 && slices.ContainsFunc(report.Losses, func(loss Loss) bool { return loss.Cause == causeRestoring }) {
		if job.output, err = removeOverwrittenEntries(ctx, file.File, survivors.SigningKey); err != nil {
			return Summary{}, err
		}
	}
	unlock, err := lockReplacement(path)
	if err != nil {
		return Summary{}, err
	}
	defer unlock()
	if _, err := os.Lstat(path); err == nil {
		return Summary{}, fmt.Errorf("another process has created %q", path)
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return Summary{}, err
	}
	return job.output.summary, config.SyncParentDirectory(path)
}

func (job *salvager) writeBackup(ctx context.Context, path string) (err error) {
	if job.fallback, err = job.verifyFallback(ctx); err != nil {
		return err
	}
	summary, report := &job.output.summary, &SalvageReport{LostNodes: job.LostNodes, FallbackStartedAt: job.fallback.StartedAt}
	*summary = Summary{ClusterID: job.Sharding.ClusterID, StartedAt: time.Now().UTC(), Generation: job.fallback.Generation, ShardVersions: map[int]uint64{}, Salvage: report}
	summary.Predecessors = job.Predecessors
	if err := (bulk.Cluster{Sharding: job.Sharding, Parallelism: survivorScanParallelism}).VisitShards(ctx, job.scanShard); err != nil {
		return err
	}
	if err := job.addFallbackEntries(ctx); err != nil {
		return err
	}
	var losses []Loss
	var undecidedWrites []adminapi.UndecidedWrite
	for _, shard := range job.shards {
		losses, undecidedWrites = append(losses, shard.losses...), append(undecidedWrites, shard.undecidedWrites...)
	}
	if report.UndecidedPath, err = saveUndecidedWrites(path, undecidedWrites); err != nil {
		return err
	}
	summary.FinishedAt = time.Now().UTC()
	return job.output.finishWithLosses(losses)
}

// verifyFallback scans a page periodically meanwhile, because a large fallback outlasts the proof of access.
func (job *salvager) verifyFallback(ctx context.Context) (Summary, error) {
	renewalContext, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	renewals.Go(func() {
		scan, ticks := newSurvivorScan(1, job.LostNodes), time.Tick(accessRenewalInterval)
		for {
			select {
			case <-ticks:
				_, _ = job.ScanPage(renewalContext, scan) // scanShard reports an error that lasts.
			case <-renewalContext.Done():
				return
			}
		}
	})
	return job.readFallback(ctx, func(entrycodec.Entry) error { return nil })
}

func newSurvivorScan(shard int, lostNodes []wire.NodeID) adminapi.SurvivorScan {
	return adminapi.SurvivorScan{ScanID: rand.Uint64() | 1, Shard: wire.ShardID(shard), LostNodes: lostNodes}
}

// readFallback returns a zero summary if there is no fallback.
func (job *salvager) readFallback(ctx context.Context, visit func(entrycodec.Entry) error) (Summary, error) {
	if job.FallbackPath == "" {
		return Summary{}, nil
	}
	if info, err := os.Stat(job.FallbackPath); err == nil && !info.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("the fallback %q is read twice, so it must be a regular file", job.FallbackPath)
	}
	file, err := os.Open(job.FallbackPath)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	summary, err := ReadSigned(file, job.FallbackKey, func(entry entrycodec.Entry) error { return cmp.Or(ctx.Err(), visit(entry)) })
	if err == nil && summary.Salvage != nil {
		err = errors.New("it is a salvaged backup, and must be a complete one")
	}
	if err = cmp.Or(err, summary.CheckCluster(job.Sharding.ClusterID)); err != nil {
		return Summary{}, fmt.Errorf("read the fallback %q: %w", job.FallbackPath, err)
	}
	return summary, nil
}

func (job *salvager) addFallbackEntries(ctx context.Context) error {
	if job.FallbackPath == "" || !slices.ContainsFunc(job.shards, func(shard salvagedShard) bool { return len(shard.fallbackRanges) > 0 }) {
		return nil
	}
	job.raiseNewestWriteTime(time.Now().Add(job.fallback.getWriteIDDelay(time.Now())))
	current, err := job.readFallback(ctx, func(entry entrycodec.Entry) error {
		if !job.shards[job.Sharding.GetShard(entry.Key)].needsFallback(entry.Key) {
			return nil
		}
		job.output.summary.Salvage.FallbackKeyCount++
		return job.output.addEntries([]entrycodec.Entry{entry})
	})
	if err == nil && !current.StartedAt.Equal(job.fallback.StartedAt) {
		err = fmt.Errorf("the fallback %q was replaced during the salvage", job.FallbackPath)
	}
	return err
}

func (job *salvager) raiseNewestWriteTime(instant time.Time) {
	if summary := &job.output.summary; instant.After(summary.NewestWriteAt) {
		summary.NewestWriteAt = instant.UTC()
	}
}

func (job *salvager) scanShard(ctx context.Context, shard int) (err error) {
	scan := newSurvivorScan(shard, job.LostNodes)
	if job.FallbackPath != "" {
		scan.BackupVersion, scan.BackupEndVersion = job.fallback.GetVersionBounds(shard, job.Preference)
	}
	job.shards[shard], err = job.ScanPage.scanShard(ctx, scan, func(page adminapi.SurvivorPage) error { return job.addPage(shard, page) })
	if err == nil && job.OnShardScanned != nil {
		job.OnShardScanned()
	}
	return err
}

// scanShard passes every page of scan to visit.
func (scanPage PageScanner) scanShard(ctx context.Context, scan adminapi.SurvivorScan, visit func(adminapi.SurvivorPage) error) (salvagedShard, error) {
	var total adminapi.SurvivorPage
	for {
		page, err := scanPage(ctx, scan)
		if err == nil && page.Version < total.Version {
			err = fmt.Errorf("the survivors' newest version fell from %d to %d during the scan", total.Version, page.Version)
		}
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return salvagedShard{}, err
		}
		total.Version, total.KnownKeys = page.Version, append(total.KnownKeys, page.KnownKeys...)
		total.LostRanges, total.UndecidedRanges = append(total.LostRanges, page.LostRanges...), append(total.UndecidedRanges, page.UndecidedRanges...)
		total.LacksRestoredKeys, total.IsDiverged = total.LacksRestoredKeys || page.LacksRestoredKeys, total.IsDiverged || page.IsDiverged
		total.UndecidedWrites, total.IsOfEarlierGroup = append(total.UndecidedWrites, page.UndecidedWrites...), total.IsOfEarlierGroup || page.IsOfEarlierGroup
		if scan.Start = page.NextStart; len(scan.Start) == 0 {
			return summarizeShard(int(scan.Shard), total), nil
		}
	}
}

func (job *salvager) addPage(shard int, page adminapi.SurvivorPage) error {
	entries, err := entrycodec.Decode(page.Entries, math.MaxInt)
	if err != nil {
		return err
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	summary := &job.output.summary
	summary.Generation, summary.ShardVersions[shard] = max(summary.Generation, uint64(page.Generation)), max(uint64(page.Version), job.fallback.ShardVersions[shard])
	if page.Version != 0 {
		job.raiseNewestWriteTime(page.NewestWriteTime.ToTime())
		if bound := page.CompleteBefore.ToTime().UTC(); summary.Salvage.CompleteBefore.IsZero() || bound.Before(summary.Salvage.CompleteBefore) {
			summary.Salvage.CompleteBefore = bound
		}
	}
	return job.output.addEntries(entries)
}

// summarizeShard takes the union of the shard's pages as total.
func summarizeShard(shard int, total adminapi.SurvivorPage) salvagedShard {
	result := salvagedShard{undecidedWrites: total.UndecidedWrites, isKeyKnown: map[string]bool{}}
	addLosses := func(cause string, ranges ...publicapi.KeyRange) {
		for _, keys := range ranges {
			result.losses = append(result.losses, Loss{Shard: shard, Keys: keys, Cause: cause})
		}
	}
	for _, keys := range total.LostRanges {
		result.fallbackRanges = append(result.fallbackRanges, wire.KeyRange{Start: string(keys.Start), End: string(keys.End)})
	}
	for _, key := range total.KnownKeys {
		result.isKeyKnown[string(key)] = true
	}
	if result.fallbackRanges = wire.MergeKeyRanges(result.fallbackRanges, math.MaxInt); total.Version == 0 {
		addLosses(causeNoState, total.LostRanges...)
	} else {
		addLosses(causeNoCopy, publicapi.DescribeKeyRanges(result.fallbackRanges)...)
	}
	addLosses(causeUndecided, total.UndecidedRanges...)
	if total.IsOfEarlierGroup {
		addLosses(causeEarlierGroup, publicapi.KeyRange{})
	}
	if total.IsDiverged {
		addLosses(causeDiverged, publicapi.KeyRange{})
	}
	if total.LacksRestoredKeys {
		addLosses(causeRestoring, publicapi.KeyRange{})
		// As in a reset, the backup overwrites such a state. The last entry of a key counts.
		result.fallbackRanges, result.isKeyKnown = []wire.KeyRange{{}}, nil
	}
	return result
}
