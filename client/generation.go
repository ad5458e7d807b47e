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
}

// GetRestoreState needs the role backup or admin.
func (client *Client) GetRestoreState(ctx context.Context, shard int) (RestoreState, error) {
	return client.sendGenerationRequest(ctx, http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}})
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
	return client.postGeneration(ctx, shard, generation, publicapi.RestoreStart)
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

func (client *Client) sendGenerationRequest(ctx context.Context, method string, query url.Values) (RestoreState, error) {
	var document publicapi.GenerationResponse
	err := client.sendQuery(ctx, method, publicapi.GenerationPath, query, func(body []byte) bool {
		return json.Unmarshal(body, &document) == nil && document.Generation != nil
	})
	if err != nil {
		return RestoreState{}, err
	}
	return RestoreState{Generation: *document.Generation, IsRestoring: document.IsRestoring, IsReset: document.IsReset}, nil
}
