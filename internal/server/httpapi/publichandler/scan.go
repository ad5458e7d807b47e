package publichandler

import (
	"net/http"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// serveScan handles GET /v1/shards/scan.
func (handler *Handler) serveScan(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	scan := api.ScanRequest{
		Shard: handler.getShardParameter(query), Prefix: query.getPrefix(token), Start: query.getKey("start"),
		Limit: query.getLimit(), IncludeValues: query.getBoolean("values"), IsForRestore: query.getBoolean("restore"),
	}
	return handler.runAdmittedScan(token, query, func() listener.Response {
		result, err := handler.scanShard(request.Origin, scan)
		if err != nil {
			return listener.NewProblemResponse(nodeaccess.GetProblem(err))
		}
		page := publicapi.ScanResponse{NextStart: result.NextStart, Entries: make([]entrycodec.Entry, len(result.Entries))}
		for index, entry := range result.Entries {
			page.Entries[index] = entrycodec.Entry{Key: entry.Key, Value: entry.Value}
		}
		return listener.Response{Status: http.StatusOK, ContentType: publicapi.ScanContentType, Body: page.Encode()}
	})
}

// serveVersion handles GET /v1/shards/version. The shard retains the later tombstones, so that the result is a valid max_version.
func (handler *Handler) serveVersion(_ *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	shard := handler.getShardParameter(query)
	return handler.runAdmittedScan(token, query, func() listener.Response {
		result, err := handler.updateImportRun(api.ImportRunRequest{
			Shards: []wire.ShardID{shard}, Command: wire.ImportCommand{Action: wire.ImportRetainTombstones}, TokenHash: token.Hash,
		})
		return nodeaccess.NewResultResponse(publicapi.VersionResponse{Version: uint64(result.StartVersions[shard])}, err)
	})
}

// runAdmittedScan calls serve if query is valid, and holds an admission until its response is sent.
func (handler *Handler) runAdmittedScan(token wire.Token, query *queryParameters, serve func() listener.Response) listener.Response {
	switch {
	case query.problem != nil:
		return listener.NewProblemResponse(query.problem)
	case !handler.tokenRates.allowWrites(token, time.Now(), 1):
		return listener.NewProblemResponse(newRateLimitProblem(token))
	case !handler.scans.Acquire(token.Hash, 1):
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	result := serve()
	result.OnSent = func() { handler.scans.Release(token.Hash, 1) }
	return result
}

func (handler *Handler) scanShard(origin listener.Origin, scan api.ScanRequest) (api.ScanResult, error) {
	return nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.ScanResult, error)) {
		scan.Origin = origin.GetAPIOrigin()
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
