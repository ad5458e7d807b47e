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

// ImportCleanupTimeout bounds the time that a failed import spends on ending its run.
const ImportCleanupTimeout = 5 * time.Second

// ErrImportUnsettled means that a failed import could not end its run. Its delayed requests may still store keys,
// but never one that was written or deleted after the run was opened.
var ErrImportUnsettled = errors.New("the import could not end its run, so its delayed requests may still store keys that have not changed since it started")

// ImportRun is an import of several Import calls. It stores each key at most once, and skips the keys that were
// written or deleted after OpenImportRun returned. A run expires after 72 hours without use.
type ImportRun struct {
	ID string `json:"id"`
	// Fence must be raised to resume the run. OpenImportRun then stops every request with a lower one.
	Fence uint32 `json:"fence"`
	// Shards lists the shards of all keys of the run.
	Shards []int `json:"-"`
	// Runs with the same PartCount and a nonzero, equal InputDigest share the earliest start, until each PartNumber
	// from 1 to PartCount is complete. Open each in all shards, and again once InputDigest is known.
	PartNumber  int    `json:"-"`
	PartCount   int    `json:"-"`
	InputDigest uint64 `json:"input_digest,string"`
	// HeadDigest, unless zero, covers the first bytes of the input. It tells imports apart until InputDigest is known.
	HeadDigest uint64 `json:"-"`
	// EarlierInput, unless empty, says whether the earlier parts that have reported no InputDigest had the "same" input or an "other".
	EarlierInput string `json:"-"`
	// ResendsEntries says that a resumed part sends all of its entries again, so that its earlier skips do not count.
	ResendsEntries bool `json:"-"`
	// ReimportID, unless zero, replaces the import with that ID, whose parts are all prepared, but not all closed.
	// OpenImportRun otherwise fails, with the ID in its error.
	ReimportID uint64 `json:"-"`
	// HasRejectedLines makes the next import of this input need ReimportID, although CloseImportRun completes this part.
	HasRejectedLines bool `json:"-"`

	maxVersion uint64
}

// ImportRunStatus has a run's start versions, and counts what all of its requests have stored.
type ImportRunStatus = publicapi.RunResponse

// NewImportRun returns a run with a new ID, which must be opened within 15 minutes.
func NewImportRun(shards []int) *ImportRun {
	return &ImportRun{ID: publicapi.NewWriteID().String(), Shards: shards}
}

// OpenImportRun starts or resumes run. It fails with ErrWriteCancelled if the run cannot continue safely.
func (client *Client) OpenImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunRequests(ctx, run, "")
}

// SuspendImportRun stops every request of run, until it is opened with a greater Fence.
func (client *Client) SuspendImportRun(ctx context.Context, run *ImportRun) (ImportRunStatus, error) {
	return client.sendRunRequests(ctx, run, publicapi.RunSuspend)
}

// PrepareImportRun decides the result of a part that has processed all of its entries. After an error, the part may be
// repeated. After a success, only CloseImportRun may be. It fails with ErrWriteCancelled if the part has skipped a key only
// because of the start of an earlier part that does not report the same InputDigest. It waits while that part is reading.
func (client *Client) PrepareImportRun(ctx context.Context, run *ImportRun) error {
	// One request prepares every shard.
	single := *run
	single.Shards = run.Shards[:min(1, len(run.Shards))]
	_, err := client.sendRunRequests(ctx, &single, publicapi.RunPrepare)
	return err
}

// AbandonImportRun permanently stops a part that has no InputDigest. Unlike CloseImportRun, it keeps its start for the other parts.
func (client *Client) AbandonImportRun(ctx context.Context, run *ImportRun) error {
	_, err := client.sendRunRequests(ctx, run, publicapi.RunAbandon)
	return err
}

// CloseImportRun stops every request of run permanently. isComplete says that all of its entries were processed.
// For a part, that includes PrepareImportRun, and may end the import even if it returns an error.
func (client *Client) CloseImportRun(ctx context.Context, run *ImportRun, isComplete bool) error {
	action := publicapi.RunAbort
	if isComplete {
		action = publicapi.RunComplete
	}
	_, err := client.sendRunRequests(ctx, run, action)
	return err
}

func (run *ImportRun) getQuery() url.Values {
	return url.Values{"run": {run.ID}, "fence": {strconv.FormatUint(uint64(run.Fence), 10)}}
}

// sendRunRequests opens run if action is empty.
func (client *Client) sendRunRequests(ctx context.Context, run *ImportRun, action string) (ImportRunStatus, error) {
	if len(run.Shards) == 0 {
		return ImportRunStatus{}, fmt.Errorf("import run %q has no Shards, which its JSON encoding omits", run.ID)
	}
	total, method, query := ImportRunStatus{StartVersions: map[int]string{}}, http.MethodGet, run.getQuery()
	if action != "" {
		method = http.MethodPost
		query.Set("action", action)
	}
	if run.maxVersion != 0 {
		query.Set("max_version", strconv.FormatUint(run.maxVersion, 10))
	}
	if run.PartCount > 1 {
		query.Set("part", strconv.Itoa(run.PartNumber))
		query.Set("parts", strconv.Itoa(run.PartCount))
		query.Set("head", strconv.FormatUint(run.HeadDigest, 10))
		query.Set("input", strconv.FormatUint(run.InputDigest, 10))
		query.Set("resend", strconv.FormatBool(run.ResendsEntries))
		query.Set("reimport", strconv.FormatUint(run.ReimportID, 10))
		query.Set("rejected", strconv.FormatBool(run.HasRejectedLines))
		if run.EarlierInput != "" {
			query.Set("earlier_input", run.EarlierInput)
		}
	}
	var refusal error
	for shards := range slices.Chunk(run.Shards, publicapi.MaxRunShards) {
		numbers := make([]string, len(shards))
		for index, shard := range shards {
			numbers[index] = strconv.Itoa(shard)
		}
		query.Set("shards", strings.Join(numbers, ","))
		var status ImportRunStatus
		err := client.sendQuery(ctx, method, publicapi.RunPath, query, func(body []byte) bool {
			return json.Unmarshal(body, &status) == nil && status.StartVersions != nil
		})
		if action != "" && errors.Is(err, ErrWriteCancelled) {
			// The run must end in the other shards too.
			refusal = err
		} else if err != nil {
			return total, err
		}
		maps.Copy(total.StartVersions, status.StartVersions)
		total.StoredCount += status.StoredCount
		total.CreatedCount += status.CreatedCount
		total.OverwrittenCount += status.OverwrittenCount
	}
	return total, refusal
}

// importInOwnRun opens a run in the shards of entries, imports them, and closes the run.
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
	run.maxVersion, options.Run = options.MaxVersion, run
	_, err = client.OpenImportRun(openContext, run)
	isOpen := err == nil
	if isOpen {
		total, err = client.sendEntries(ctx, entries, options)
	}
	if err != nil {
		timeout = min(timeout, ImportCleanupTimeout)
	}
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(ImportCleanupTimeout, cancel) })()
	missingShardCount, closeError := client.closeOwnRun(closeContext, run, &total, err == nil)
	if err == nil && missingShardCount != 0 {
		err = fmt.Errorf("%d shards no longer have the run, as after a restore that has lost its keys: %w", missingShardCount, publicapi.ErrImportEnded)
	}
	if closeError != nil && isOpen {
		err = errors.Join(err, fmt.Errorf("%w: %w", ErrImportUnsettled, closeError))
	}
	return total, err
}

// closeOwnRun corrects total with the shards' counts, which include the attempts whose response was lost. It takes
// them from a suspension, because a repeated request to close the run would find none. missingShardCount counts
// the shards that lacked the run before that.
func (client *Client) closeOwnRun(ctx context.Context, run *ImportRun, total *ImportResult, isComplete bool) (missingShardCount int, _ error) {
	status, err := client.SuspendImportRun(ctx, run)
	if err != nil {
		return 0, err
	}
	total.CreatedCount, total.OverwrittenCount = max(total.CreatedCount, status.CreatedCount), max(total.OverwrittenCount, status.OverwrittenCount)
	if unreportedCount := status.StoredCount - total.StoredCount; isComplete && unreportedCount > 0 {
		total.StoredCount, total.SkippedCount = status.StoredCount, total.SkippedCount-unreportedCount
	}
	return len(run.Shards) - len(status.StartVersions), client.CloseImportRun(ctx, run, isComplete)
}
