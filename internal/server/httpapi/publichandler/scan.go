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
	prefixes := query.getPrefixes(token)
	scan := api.ScanRequest{
		Shard: handler.getShardParameter(query), Start: query.getKey("start"),
		Limit: query.getLimit(), IncludeValues: query.getBoolean("values"), IsForRestore: query.getBoolean("restore"),
	}
	return handler.runAdmittedScan(token, query, func() listener.Response {
		result, err := handler.newShardScan(request.Origin, prefixes)(scan)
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
	shard, command := handler.getShardParameter(query), wire.ImportCommand{Action: wire.ImportRetainTombstones}
	if query.getBoolean("confirm_only") {
		// A suspension without a run changes nothing, but its result needs a zone confirmation too.
		command.Action = wire.ImportSuspend
	}
	return handler.runAdmittedScan(token, query, func() listener.Response {
		result, err := handler.updateImportRun(api.ImportRunRequest{Shards: []wire.ShardID{shard}, Command: command, TokenHash: token.Hash})
		return nodeaccess.NewResultResponse(publicapi.VersionResponse{Version: uint64(result.StartVersions[shard])}, err)
	})
}

// runAdmittedScan calls serve if query is valid, and holds an admission until its response is sent.
func (handler *Handler) runAdmittedScan(token wire.Token, query *queryParameters, serve func() listener.Response) listener.Response {
	switch {
	case query.problem != nil:
		return listener.NewProblemResponse(query.problem)
	case !handler.requestRates.allowRequests(token, time.Now(), 1):
		return listener.NewProblemResponse(newRequestRateProblem(token))
	case !handler.scans.Acquire(token.Hash, 1):
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	result := serve()
	result.OnSent = func() { handler.scans.Release(token.Hash, 1) }
	return result
}

// scanFunction runs one step of a scan.
type scanFunction func(api.ScanRequest) (api.ScanResult, error)

func (handler *Handler) newShardScan(origin listener.Origin, prefixes []string) scanFunction {
	return chainPrefixes(prefixes, func(scan api.ScanRequest) (api.ScanResult, error) {
		return nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.ScanResult, error)) {
			scan.Origin = origin.GetAPIOrigin()
			operations.Scan(scan, done)
		})
	})
}

// chainPrefixes returns a scan of all prefixes, which have the form of wire.Token.GetPrefixes. It sets ScanRequest.Prefix.
func chainPrefixes(prefixes []string, scanPrefix scanFunction) scanFunction {
	return func(scan api.ScanRequest) (api.ScanResult, error) {
		remaining := prefixes
		for len(remaining) > 1 && scan.Start > remaining[0] && !strings.HasPrefix(scan.Start, remaining[0]) {
			remaining = remaining[1:]
		}
		scan.Prefix = remaining[0]
		result, err := scanPrefix(scan)
		if result.NextStart == "" && len(remaining) > 1 {
			result.NextStart = remaining[1]
		}
		return result, err
	}
}

// getPrefixes returns the intersection of the parameter "prefix" and the token's prefixes.
func (query *queryParameters) getPrefixes(token wire.Token) []string {
	prefixes := token.IntersectPrefix(query.getKey("prefix"))
	if len(prefixes) == 0 {
		query.recordProblem(publicapi.ErrForbidden)
	}
	return prefixes
}
