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

// SalvageStep is the result of SalvagePage.
type SalvageStep = publicapi.SalvageResponse

// SalvagePage prepares the index page that covers start for the imports of the restore in generation, which drops a
// lost page. With generation zero it only reports a lost page. It needs the roles admin and write.
func (client *Client) SalvagePage(ctx context.Context, shard int, start string, generation uint64) (step SalvageStep, err error) {
	method, query := http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}, "start": {start}}
	if generation != 0 {
		method = http.MethodPost
		query.Set("generation", strconv.FormatUint(generation, 10))
		query.Set("time", strconv.FormatInt(time.Now().UnixMilli(), 10))
	}
	err = client.sendQuery(ctx, method, publicapi.SalvagePath, query, func(body []byte) bool {
		return json.Unmarshal(body, &step) == nil && step.Salvage != nil
	})
	return step, err
}
