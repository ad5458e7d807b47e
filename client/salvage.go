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
// lost page. With generation zero it only reports a lost page. It needs the role admin.
func (client *Client) SalvagePage(ctx context.Context, shard int, start string, generation uint64) (step SalvageStep, err error) {
	method, query := http.MethodGet, url.Values{"shard": {strconv.Itoa(shard)}, "start": {start}}
	hedgeDelay := bulkHedgeDelay
	if generation != 0 {
		// A concurrent attempt would write all copies again, and only one can commit.
		method, hedgeDelay = http.MethodPost, 0
		query.Set("generation", strconv.FormatUint(generation, 10))
		query.Set("time", strconv.FormatInt(time.Now().UnixMilli(), 10))
	}
	err = client.sendHedgedQuery(ctx, method, publicapi.SalvagePath, hedgeDelay, query.Encode, func(body []byte) bool {
		return json.Unmarshal(body, &step) == nil && step.Salvage != nil
	})
	return step, err
}
