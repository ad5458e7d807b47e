package httpapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// serveScan handles GET /v1/shards/scan.
func (handler *publicHandler) serveScan(request *request, token wire.Token, query *queryParameters) response {
	scan := api.ScanRequest{
		Shard: handler.getShardParameter(query), Prefix: query.getPrefix(token), Start: query.getKey("start"),
		Limit: query.getLimit(), IncludeValues: query.getBoolean("values"), IsForRestore: query.getBoolean("restore"),
	}
	return handler.runAdmittedScan(token, query, func() response {
		result, err := handler.scanShard(request.origin, scan)
		if err != nil {
			return newProblemResponse(getProblem(err))
		}
		page := publicapi.ScanResponse{NextStart: result.NextStart, Entries: make([]entrycodec.Entry, len(result.Entries))}
		for index, entry := range result.Entries {
			page.Entries[index] = entrycodec.Entry{Key: entry.Key, Value: entry.Value}
		}
		return response{status: http.StatusOK, contentType: publicapi.ScanContentType, body: page.Encode()}
	})
}

// serveVersion handles GET /v1/shards/version. The shard retains the later tombstones, so that the result is a valid max_version.
func (handler *publicHandler) serveVersion(_ *request, token wire.Token, query *queryParameters) response {
	shard := handler.getShardParameter(query)
	return handler.runAdmittedScan(token, query, func() response {
		result, err := handler.updateImportRun(api.ImportRunRequest{
			Shards: []wire.ShardID{shard}, Command: wire.ImportCommand{Action: wire.ImportRetainTombstones}, TokenHash: token.Hash,
		})
		return newResultResponse(publicapi.VersionResponse{Version: uint64(result.StartVersions[shard])}, err)
	})
}

// runAdmittedScan calls serve if query is valid, and holds an admission until its response is sent.
func (handler *publicHandler) runAdmittedScan(token wire.Token, query *queryParameters, serve func() response) response {
	switch {
	case query.problem != nil:
		return newProblemResponse(query.problem)
	case !handler.tokenRates.allowWrites(token, time.Now(), 1):
		return newProblemResponse(newRateLimitProblem(token))
	case !handler.scans.Acquire(token.Hash, 1):
		return newProblemResponse(publicapi.ErrOverloaded)
	}
	result := serve()
	result.onSent = func() { handler.scans.Release(token.Hash, 1) }
	return result
}

func (handler *publicHandler) scanShard(origin origin, scan api.ScanRequest) (api.ScanResult, error) {
	return callWithTimeout(handler.node, func(operations api.Operations, done func(api.ScanResult, error)) {
		scan.Origin = origin.getAPIOrigin()
		operations.Scan(scan, done)
	})
}

// getPrefix returns the intersection of the parameter "prefix" and the token's prefix.
func (query *queryParameters) getPrefix(token wire.Token) string {
	prefix := query.getKey("prefix")
	if !strings.HasPrefix(prefix, token.Prefix) && !strings.HasPrefix(token.Prefix, prefix) {
		query.recordProblem(publicapi.ErrForbidden)
	}
	return max(prefix, token.Prefix)
}
