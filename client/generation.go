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

// GetGeneration returns the high 24 bits of a shard's version counter. It needs the role backup or admin.
func (client *Client) GetGeneration(ctx context.Context, shard int) (uint64, error) {
	return client.sendGenerationRequest(ctx, http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}})
}

// StartGeneration makes every later version of a shard greater than generation<<40, and expires the write
// IDs that were created before the call. It is the first step of a restore, and needs the roles admin and write.
func (client *Client) StartGeneration(ctx context.Context, shard int, generation uint64) error {
	_, err := client.sendGenerationRequest(ctx, http.MethodPost, url.Values{
		"shard":      {strconv.Itoa(shard)},
		"generation": {strconv.FormatUint(generation, 10)},
		"time":       {strconv.FormatInt(time.Now().UnixMilli(), 10)},
	})
	return err
}

func (client *Client) sendGenerationRequest(ctx context.Context, method string, query url.Values) (uint64, error) {
	var document publicapi.GenerationResponse
	err := client.sendQuery(ctx, method, publicapi.GenerationPath, query, func(body []byte) bool {
		return json.Unmarshal(body, &document) == nil && document.Generation != nil
	})
	if err != nil {
		return 0, err
	}
	return *document.Generation, nil
}
