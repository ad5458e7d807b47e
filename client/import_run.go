package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// ImportCleanupTimeout bounds the time that a failed import spends on ending its run.
	ImportCleanupTimeout = 5 * time.Second
	// runRenewalInterval lets several renewals fail before a transient run expires.
	runRenewalInterval = 10 * time.Minute
)

// ErrImportUnsettled means that a failed import could not end its run. Its delayed requests may still store keys,
// but never one that was written or deleted after the run was opened.
var ErrImportUnsettled = errors.New("the import could not end its run, so its delayed requests may still store keys that have not changed since it started")

// ImportRun is an import of several Import calls, which any number of processes may share by its ID. It stores each key
// at most once, and skips the keys that were written or deleted after OpenImportRun returned.
//
// Each method that takes a run may be repeated. It fails with ErrWriteCancelled if a shard refuses the run.
type ImportRun struct {
	ID string `json:"id"`
	// Fence must be raised to resume the run after SuspendImportRun. The resumption stops every request with a lower one.
	Fence uint32 `json:"fence"`
	// Shards lists the shards of all keys of the run.
	Shards []int `json:"-"`
	// IsTransient says that the run ends with its process. It then expires after one hour without use instead of 72,
	// and a repetition of FinishImportRun fails.
	IsTransient bool `json:"-"`
	// Job, unless empty, is a record of up to 128 bytes that the shards keep with the run, for ListImports. It needs
	// ImportList.RecordsJobs. A later request may append to it, and one that differs otherwise is refused.
	Job string `json:"-"`
	// WritesKeys makes RenewImportRun tell the other jobs that this run's process changes keys by ordinary writes. It needs ImportList.RecordsJobs.
	WritesKeys bool `json:"-"`

	maxVersion uint64
}

// ImportRunStatus has a run's start versions, and counts what all of its requests have stored.
type ImportRunStatus = publicapi.RunResponse

// OpenImport describes a run that has not ended.
type OpenImport = publicapi.OpenRun

// NewImportRun returns a run with a new ID, which must be opened within 15 minutes.
func NewImportRun(shards []int) *ImportRun {
	return &ImportRun{ID: publicapi.NewWriteID().String(), Shards: shards}
}

// OpenImportRun starts run. No other request does, and a repetition neither moves its start nor reopens it. If the token
// has too many open runs, a transient one waits for one of them to end, and any other fails with ErrTooManyImports.
// With a Fence, it is ResumeImportRun.
func (client *Client) OpenImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	query := url.Values{"transient": {strconv.FormatBool(run.IsTransient)}}
	if run.maxVersion != 0 {
		query.Set("max_version", strconv.FormatUint(run.maxVersion, 10))
	}
	return client.sendRunRequests(ctx, run, http.MethodGet, query)
}

// ResumeImportRun checks that every shard accepts the keys of run, and lets it continue after a restore that changed none.
func (client *Client) ResumeImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunAction(ctx, run, publicapi.RunResume)
}

// SuspendImportRun stops every request of run, until it is resumed with a greater Fence. The status covers the shards
// that have run.
func (client *Client) SuspendImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunAction(ctx, run, publicapi.RunSuspend)
}

// RenewImportRun postpones the expiry of run. It fails if a shard may have lost keys that run has stored.
func (client *Client) RenewImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunAction(ctx, run, publicapi.RunRenew)
}

// KeepImportRunOpen renews run until ctx ends, because it would expire in a shard that gets no keys for a long time.
func (client *Client) KeepImportRunOpen(ctx context.Context, run *ImportRun) {
	for ticks := time.Tick(runRenewalInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_, _ = client.RenewImportRun(ctx, run) // The next request for keys, or FinishImportRun, reports a lost run.
		}
	}
}

// FinishImportRun stops every request of run permanently. It fails if a shard may have lost keys that run has stored.
func (client *Client) FinishImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	if !run.IsTransient {
		return client.sendRunAction(ctx, run, publicapi.RunComplete)
	}
	// A shard remembers few finished runs, and many short imports must not displace those whose end may be repeated.
	status, err := client.RenewImportRun(ctx, run)
	if err == nil {
		_, err = client.AbortImportRun(ctx, run)
	}
	return status, err
}

// AbortImportRun stops every request of run permanently, and keeps the keys that it has stored. The status covers the
// shards in which run was still open.
func (client *Client) AbortImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunAction(ctx, run, publicapi.RunAbort)
}

// CloseImportRun is FinishImportRun if isComplete, and otherwise AbortImportRun.
func (client *Client) CloseImportRun(ctx context.Context, run *ImportRun, isComplete bool) (err error) {
	if isComplete {
		_, err = client.FinishImportRun(ctx, run)
	} else {
		_, err = client.AbortImportRun(ctx, run)
	}
	return err
}

// ListOpenImports returns the token's runs that are open in any of shards, oldest first. An administrator without a
// prefix gets those of all tokens.
func (client *Client) ListOpenImports(ctx context.Context, shards []int) ([]OpenImport, error) {
	list, err := client.ListImports(ctx, shards)
	for _, run := range list.FinishedJobs {
		if run.IsAborted() && run.ShardCount > 0 {
			list.Runs = append(list.Runs, run)
		}
	}
	slices.SortFunc(list.Runs, func(first, second OpenImport) int { return strings.Compare(first.ID, second.ID) })
	return list.Runs, err
}

// ImportList has the open runs, the token's finished or aborted runs that have a Job, and the jobs of other tokens with shared prefixes.
type ImportList = publicapi.OpenRunsResponse

// ListImports returns the runs that any of shards knows.
func (client *Client) ListImports(ctx context.Context, shards []int) (ImportList, error) {
	list, imports, isShared := ImportList{}, map[string]OpenImport{}, map[string]bool{}
	for chunk := range slices.Chunk(shards, publicapi.MaxRunShards) {
		var document ImportList
		err := client.sendQuery(ctx, http.MethodGet, publicapi.OpenRunsPath, url.Values{"shards": {formatShards(chunk)}}, func(body []byte) bool {
			return json.Unmarshal(body, &document) == nil && document.Runs != nil
		})
		if err != nil {
			return ImportList{}, err
		}
		list.RecordsJobs = list.RecordsJobs || document.RecordsJobs
		for index, run := range slices.Concat(document.Runs, document.FinishedJobs, document.SharedJobs) {
			isListedAsShared := index >= len(document.Runs)+len(document.FinishedJobs)
			earlier, exists := imports[run.ID]
			imports[run.ID], isShared[run.ID] = mergeImports(earlier, run), isListedAsShared && (!exists || isShared[run.ID])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(imports)) {
		switch run := imports[id]; {
		case isShared[id]:
			list.SharedJobs = append(list.SharedJobs, run)
		case run.IsFinished && run.IsOwn:
			list.FinishedJobs = append(list.FinishedJobs, run)
		default:
			list.Runs = append(list.Runs, run)
		}
	}
	return list, nil
}

// mergeImports takes the descriptions of one run in distinct shards. earlier may be zero.
func mergeImports(earlier, run OpenImport) OpenImport {
	run.ShardCount, run.RunCounts, run.Refusal = run.ShardCount+earlier.ShardCount, run.Add(earlier.RunCounts), cmp.Or(earlier.Refusal, run.Refusal)
	run.IsFinished, run.LaterChanges = run.IsFinished || earlier.IsFinished, run.LaterChanges|earlier.LaterChanges
	run.Fence, run.OverlappingRuns = max(run.Fence, earlier.Fence), append(run.OverlappingRuns, earlier.OverlappingRuns...)
	if earlier.Job > run.Job {
		run.Job, run.JobShardCount = earlier.Job, earlier.JobShardCount
	} else if earlier.Job == run.Job {
		run.JobShardCount += earlier.JobShardCount
	}
	return run
}

func formatShards(shards []int) string {
	numbers := make([]string, len(shards))
	for index, shard := range shards {
		numbers[index] = strconv.Itoa(shard)
	}
	return strings.Join(numbers, ",")
}

func (client *Client) sendRunAction(ctx context.Context, run *ImportRun, action string) (ImportRunStatus, error) {
	query := url.Values{"action": {action}}
	if run.WritesKeys {
		query.Set("writes", "true")
	}
	return client.sendRunRequests(ctx, run, http.MethodPost, query)
}

func (run *ImportRun) addParameters(query url.Values) {
	query.Set("run", run.ID)
	query.Set("fence", strconv.FormatUint(uint64(run.Fence), 10))
}

// sendRunRequests continues after a refusal, so that a run also ends in the other shards.
func (client *Client) sendRunRequests(ctx context.Context, run *ImportRun, method string, query url.Values) (ImportRunStatus, error) {
	if len(run.Shards) == 0 {
		return ImportRunStatus{}, fmt.Errorf("import run %q has no Shards, which its JSON encoding omits", run.ID)
	}
	total := ImportRunStatus{StartVersions: map[int]string{}}
	var refusal error
	if run.addParameters(query); run.Job != "" {
		query.Set("job", run.Job)
	}
	for shards := range slices.Chunk(run.Shards, publicapi.MaxRunShards) {
		query.Set("shards", formatShards(shards))
		var status ImportRunStatus
		bulk := newQueryRequest(method, publicapi.RunPath, bulkHedgeDelay, query.Encode, func(body []byte) bool {
			return json.Unmarshal(body, &status) == nil && status.StartVersions != nil
		})
		if !run.IsTransient {
			bulk.finalProblem = publicapi.ErrTooManyImports
		}
		if err := client.sendBoundedBulk(ctx, bulk); errors.Is(err, ErrWriteCancelled) {
			refusal = cmp.Or(refusal, err)
		} else if err != nil {
			return total, err
		}
		maps.Copy(total.StartVersions, status.StartVersions)
		total.RunCounts = total.Add(status.RunCounts)
	}
	return total, refusal
}

// importInOwnRun starts a run in the shards of entries, imports them, and ends the run.
func (client *Client) importInOwnRun(ctx context.Context, entries []Entry, options ImportOptions) (total ImportResult, err error) {
	timeout := cmp.Or(options.RequestTimeout, defaultBulkTimeout)
	openContext, cancelOpen := context.WithTimeout(ctx, timeout)
	defer cancelOpen()
	sharding, err := client.GetSharding(openContext)
	if err != nil {
		return total, err
	}
	shards := map[int]bool{}
	for _, entry := range entries {
		shards[sharding.GetShard(entry.Key)] = true
	}
	run := NewImportRun(slices.Sorted(maps.Keys(shards)))
	run.IsTransient, run.maxVersion, options.Run = true, options.MaxVersion, run
	_, err = client.OpenImportRun(openContext, run)
	isOpen := err == nil
	if isOpen {
		renewalContext, stopRenewal := context.WithCancel(ctx)
		go client.KeepImportRunOpen(renewalContext, run)
		total, err = client.sendEntries(ctx, entries, options)
		stopRenewal()
	}
	// Both ways to end the run share the ImportCleanupTimeout that follows the end of ctx.
	endContext, cancelEnd := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelEnd()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(ImportCleanupTimeout, cancelEnd) })()
	if err == nil {
		finishContext, cancel := context.WithTimeout(endContext, timeout)
		defer cancel()
		var status ImportRunStatus
		if status, err = client.FinishImportRun(finishContext, run); err == nil {
			total.correctCounts(status.RunCounts, true)
			return total, nil
		}
	}
	abortContext, cancel := context.WithTimeout(endContext, min(timeout, ImportCleanupTimeout))
	defer cancel()
	status, abortError := client.AbortImportRun(abortContext, run)
	if total.correctCounts(status.RunCounts, false); abortError != nil && isOpen {
		err = errors.Join(err, fmt.Errorf("%w: %w", ErrImportUnsettled, abortError))
	}
	return total, err
}

// correctCounts takes the shards' counts, which include the attempts whose response was lost. The retry of such an
// attempt has skipped the keys that were written in between.
func (result *ImportResult) correctCounts(counts publicapi.RunCounts, isComplete bool) {
	result.CreatedCount, result.OverwrittenCount = max(result.CreatedCount, counts.CreatedCount), max(result.OverwrittenCount, counts.OverwrittenCount)
	if unreportedCount := counts.StoredCount - result.StoredCount; isComplete && unreportedCount > 0 {
		result.StoredCount, result.SkippedCount = counts.StoredCount, result.SkippedCount-unreportedCount
	}
}
