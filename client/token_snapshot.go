package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// TokenSnapshot has a cluster's tokens, without their secrets.
type TokenSnapshot = publicapi.TokenSnapshot

// GetTokenSnapshot needs the role backup or admin, and no prefix. If known is still current, the result has its Tokens,
// and a later ConfirmedAt. known may be zero.
func (client *Client) GetTokenSnapshot(ctx context.Context, known TokenSnapshot) (TokenSnapshot, error) {
	if known.ClusterID != "" {
		header, err := client.getTokenPage(ctx, "", true)
		if header.Tokens = known.Tokens; err != nil || header.ClusterID == known.ClusterID && header.CatalogVersion == known.CatalogVersion {
			return header, err
		}
	}
	snapshot, err := client.getTokenPage(ctx, "", false)
	for err == nil && snapshot.NextAfter != "" {
		var page TokenSnapshot
		page, err = client.getTokenPage(ctx, snapshot.NextAfter, false)
		// Another node may have an older catalog.
		if snapshot.CatalogVersion = min(snapshot.CatalogVersion, page.CatalogVersion); page.SuccessorID != snapshot.SuccessorID {
			snapshot.SuccessorID = ""
		}
		snapshot.Tokens, snapshot.NextAfter = append(snapshot.Tokens, page.Tokens...), page.NextAfter
	}
	return snapshot, err
}

// GetJobSnapshot returns a snapshot with the current Jobs and Restores, and without Tokens. It needs the rights of
// GetTokenSnapshot, and the first three data shards. A node of format 7 refuses it.
func (client *Client) GetJobSnapshot(ctx context.Context) (TokenSnapshot, error) {
	return client.sendSnapshotQuery(ctx, url.Values{"omit_tokens": {"true"}, "jobs": {"true"}})
}

func (client *Client) getTokenPage(ctx context.Context, after string, omitsTokens bool) (TokenSnapshot, error) {
	return client.sendSnapshotQuery(ctx, url.Values{"after": {after}, "omit_tokens": {strconv.FormatBool(omitsTokens)}})
}

func (client *Client) sendSnapshotQuery(ctx context.Context, query url.Values) (page TokenSnapshot, err error) {
	err = client.sendQuery(ctx, http.MethodGet, publicapi.TokenSnapshotPath, query, func(body []byte) bool {
		page = TokenSnapshot{}
		return json.Unmarshal(body, &page) == nil && page.ClusterID != ""
	})
	return page, err
}
