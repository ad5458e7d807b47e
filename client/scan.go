package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// ListRequest asks for the keys that start with Prefix and are greater than After.
type ListRequest struct {
	Prefix, After string
	// Limit is the greatest number of keys in the page. The default and the maximum are 1,000.
	Limit int
}

// ListPage may be shorter than the limit, or empty, before the end.
type ListPage struct {
	Keys []KeyMetadata
	// NextAfter is ListRequest.After of the next page. It is empty on the last page.
	NextAfter string
}

// KeyMetadata describes a key that exists.
type KeyMetadata struct {
	Key string
	Metadata
}

// List returns one page of the keys within the token's prefix, in ascending byte order. A page asks every
// shard, so Scan is cheaper for all keys.
func (client *Client) List(ctx context.Context, list ListRequest) (ListPage, error) {
	query := url.Values{"prefix": {list.Prefix}, "after": {list.After}}
	if list.Limit != 0 {
		query.Set("limit", strconv.Itoa(list.Limit))
	}
	var page ListPage
	err := client.sendQuery(ctx, http.MethodGet, publicapi.KeysPath, query, func(body []byte) bool {
		var document publicapi.KeysResponse
		if json.Unmarshal(body, &document) != nil || document.Keys == nil {
			return false
		}
		for _, key := range document.Keys {
			page.Keys = append(page.Keys, KeyMetadata{Key: key.GetKey(), Metadata: Metadata{Version: key.Version, Size: key.Size}})
		}
		if document.NextAfter != nil {
			page.NextAfter = document.NextAfter.GetKey()
		}
		return true
	})
	return page, err
}

// scanPageDuration is the transfer time to which Scan adapts the length of pages. A node ends a response after 15 s.
const scanPageDuration = 5 * time.Second

// ScanRequest asks for the keys of Shard that start with Prefix and are not less than Start.
type ScanRequest struct {
	// Shard is from 1 to Sharding.ShardCount.
	Shard         int
	Prefix, Start string
	IncludeValues bool
	// IsForRestore accepts a shard that is being restored, and so may lack keys.
	IsForRestore bool
	// RequestTimeout bounds the request with its retries, but not its wait for other scans on a slow link. The default
	// is the context's deadline, or 2 minutes.
	RequestTimeout time.Duration
}

// ScanPage may be empty before the end. Its NextStart is ScanRequest.Start of the next page, or empty on the last.
type ScanPage = publicapi.ScanResponse

// Scan returns one page of a shard's keys within the token's prefix, in ascending byte order. Each value is
// at least as new as the start of the call.
func (client *Client) Scan(ctx context.Context, scan ScanRequest) (ScanPage, error) {
	timeout := defaultBulkTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	var page ScanPage
	err := client.runDownload(ctx, cmp.Or(scan.RequestTimeout, timeout), func(ctx context.Context, share *downloadShare) (err error) {
		if page, err = client.requestScanPage(ctx, scan, share); errors.Is(err, errWindowReduced) {
			client.scanLimit.Store(1)
		}
		return err
	})
	return page, err
}

func (client *Client) requestScanPage(ctx context.Context, scan ScanRequest, share *downloadShare) (ScanPage, error) {
	query := url.Values{
		"shard": {strconv.Itoa(scan.Shard)}, "prefix": {scan.Prefix}, "start": {scan.Start}, "values": {strconv.FormatBool(scan.IncludeValues)},
		"restore": {strconv.FormatBool(scan.IsForRestore)},
	}
	var page ScanPage
	startedAt, limit := time.Now(), cmp.Or(client.scanLimit.Load(), publicapi.MaxPageLength)
	err := client.sendBulk(ctx, bulkRequest{
		hedgeDelay: bulkHedgeDelay,
		buildAttempt: func(*reply) (*request, error) {
			if time.Since(startedAt) > 2*scanPageDuration {
				limit = 1
			}
			query.Set("limit", strconv.FormatInt(limit, 10))
			return &request{method: http.MethodGet, target: publicapi.ScanPath + "?" + query.Encode(), needsToken: true}, nil
		},
		decode: func(body []byte) bool {
			decoded, err := publicapi.DecodeScanResponse(body)
			if err == nil {
				page = decoded
			}
			return err == nil
		},
		share: share,
	})
	if len(page.Entries) > 0 && page.NextStart != "" {
		entryCount := int64(len(page.Entries)) * int64(scanPageDuration) / int64(max(time.Since(startedAt), time.Millisecond))
		client.scanLimit.Store(min(max(entryCount, 1), publicapi.MaxPageLength))
	}
	return page, err
}

// GetShardVersion returns a version that is less than that of every later write in shard.
func (client *Client) GetShardVersion(ctx context.Context, shard int) (uint64, error) {
	var document publicapi.VersionResponse
	err := client.sendQuery(ctx, http.MethodGet, publicapi.VersionPath, url.Values{"shard": {strconv.Itoa(shard)}}, func(body []byte) bool {
		return json.Unmarshal(body, &document) == nil && document.Version != 0
	})
	return document.Version, err
}

// ConfirmShardVersion returns once the earlier changes of shard survive the loss of a zone, as a saved write does. Unlike
// GetShardVersion, it prepares no import, except on a node of an earlier release.
func (client *Client) ConfirmShardVersion(ctx context.Context, shard int) error {
	err := client.sendQuery(ctx, http.MethodGet, publicapi.VersionPath, url.Values{"shard": {strconv.Itoa(shard)}, "confirm_only": {"true"}}, json.Valid)
	if errors.Is(err, publicapi.ErrMalformedRequest) {
		_, err = client.GetShardVersion(ctx, shard)
	}
	return err
}
