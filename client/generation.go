package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// RestoreState describes the last restore of a shard.
type RestoreState struct {
	// Generation is the high 24 bits of the shard's version counter.
	Generation uint64
	// IsRestoring reports that the shard is closed to clients. IsReset adds that it is being restored alone.
	IsRestoring, IsReset bool
	// WriteIDFloor is the time before which all write IDs have expired.
	WriteIDFloor time.Time
	// Version is the shard's version counter, which each change of a key raises.
	Version uint64
}

// GetRestoreState needs the role backup or admin. This client's later imports with a RestoreGeneration have write IDs
// above the WriteIDFloor of a closed shard, also if the local clock is behind.
func (client *Client) GetRestoreState(ctx context.Context, shard int) (RestoreState, error) {
	document, err := client.sendGenerationRequest(ctx, http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}})
	if err != nil {
		return RestoreState{}, err
	}
	if document.IsRestoring {
		client.restoreClock.recordFloor(document.WriteIDFloor.ToTime())
	}
	return RestoreState{
		Generation: *document.Generation, IsRestoring: document.IsRestoring, IsReset: document.IsReset, WriteIDFloor: document.WriteIDFloor.ToTime(), Version: document.Version,
	}, nil
}

// GetNewestWriteTime returns a time that the ID of no saved write of a shard exceeds. It needs the role backup or admin.
func (client *Client) GetNewestWriteTime(ctx context.Context, shard int) (time.Time, error) {
	document, err := client.sendGenerationRequest(ctx, http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}})
	return document.NewestWriteTime.ToTime(), err
}

// GetGeneration returns the Generation of GetRestoreState.
func (client *Client) GetGeneration(ctx context.Context, shard int) (uint64, error) {
	state, err := client.GetRestoreState(ctx, shard)
	return state.Generation, err
}

// StartGeneration makes every later version of a shard greater than generation<<40, and expires the write
// IDs that were created before the call. It needs the roles admin and write.
func (client *Client) StartGeneration(ctx context.Context, shard int, generation uint64) error {
	return client.postGeneration(ctx, shard, generation, "")
}

// StartRestore is StartGeneration, and also closes the shard: until FinishRestore, it serves only scans with
// IsForRestore, and imports with this RestoreGeneration.
func (client *Client) StartRestore(ctx context.Context, shard int, generation uint64) error {
	if err := client.postGeneration(ctx, shard, generation, publicapi.RestoreStart); err != nil {
		return err
	}
	_, err := client.GetRestoreState(ctx, shard) // The imports need the new write ID floor.
	return err
}

// FinishRestore opens a shard whose last restore started in generation.
func (client *Client) FinishRestore(ctx context.Context, shard int, generation uint64) error {
	return client.postGeneration(ctx, shard, generation, publicapi.RestoreFinish)
}

func (client *Client) postGeneration(ctx context.Context, shard int, generation uint64, restoreStep string) error {
	_, err := client.sendGenerationRequest(ctx, http.MethodPost, url.Values{
		"shard":      {strconv.Itoa(shard)},
		"generation": {strconv.FormatUint(generation, 10)},
		"time":       {strconv.FormatInt(time.Now().UnixMilli(), 10)},
		"restore":    {restoreStep},
	})
	return err
}

func (client *Client) sendGenerationRequest(ctx context.Context, method string, query url.Values) (document publicapi.GenerationResponse, err error) {
	err = client.sendQuery(ctx, method, publicapi.GenerationPath, query, func(body []byte) bool {
		return json.Unmarshal(body, &document) == nil && document.Generation != nil
	})
	return document, err
}

// RestoreRun describes one run of a restore of all shards.
type RestoreRun = publicapi.RestoreRun

// RestoreRecord holds the cluster's last RestoreRun.
type RestoreRecord = publicapi.RestoreResponse

// GetRestoreRecord needs the role admin.
func (client *Client) GetRestoreRecord(ctx context.Context) (RestoreRecord, error) {
	return client.sendRestoreRequest(ctx, http.MethodGet, nil)
}

// UpdateRestoreRun starts run, or advances its phase. It needs the roles admin and write.
func (client *Client) UpdateRestoreRun(ctx context.Context, run RestoreRun) error {
	_, err := client.sendRestoreRequest(ctx, http.MethodPost, url.Values{
		"generation": {strconv.FormatUint(run.Generation, 10)}, "time": {strconv.FormatInt(time.Now().UnixMilli(), 10)},
		"id": {run.ID}, "previous": {run.Previous}, "job": {run.Job}, "phase": {strconv.Itoa(int(run.Phase))},
		"delete_extra_keys": {strconv.FormatBool(run.DeletesExtraKeys)}, "source": {run.SourceIDs},
		"source_change_count": {strconv.FormatUint(uint64(run.SourceChangeCount), 10)},
	})
	return err
}

func (client *Client) sendRestoreRequest(ctx context.Context, method string, query url.Values) (record RestoreRecord, err error) {
	err = client.sendQuery(ctx, method, publicapi.RestorePath, query, func(body []byte) bool {
		return json.Unmarshal(body, &record) == nil && record.ClusterTime != 0
	})
	return record, err
}
