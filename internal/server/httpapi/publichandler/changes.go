package publichandler

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// serveChanges handles POST /v1/changes. Each request has confirmed its token, so a revocation ends the feed.
func (handler *Handler) serveChanges(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	if request.IsBodyWithheld {
		return listener.Response{Status: http.StatusContinue}
	}
	return handler.runAdmittedScan(token, query, func() listener.Response {
		response, problem := handler.readChanges(request, token)
		if problem != nil {
			return listener.NewProblemResponse(problem)
		}
		body, err := json.Marshal(response)
		if err != nil {
			return listener.NewProblemResponse(publicapi.ErrInternal)
		}
		return listener.Response{Status: http.StatusOK, ContentType: "application/json", Body: append(body, '\n')}
	})
}

func (handler *Handler) readChanges(request *listener.Request, token wire.Token) (*publicapi.ChangesResponse, *publicapi.Problem) {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return nil, nodeaccess.GetProblem(err)
	}
	body, problem := request.ReadBody(publicapi.GetMaxChangesRequestSize(status.ShardCount))
	if problem != nil {
		return nil, problem
	}
	// A client can withhold the body until after its revocation.
	if err := handler.node.ConfirmToken(token, api.SourceAnyShard); err != nil {
		return nil, nodeaccess.GetProblem(err)
	}
	document, problem := parseChangesRequest(body)
	if problem != nil {
		return nil, problem
	}
	prefixes := token.IntersectPrefix(document.Prefix)
	if len(prefixes) == 0 {
		return nil, publicapi.ErrForbidden
	}
	cursor, problem := openCursor(&status, document, prefixes)
	if problem != nil {
		return nil, problem
	}
	results, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func([]api.ShardChanges, error)) {
		operations.ReadChanges(api.ChangesRequest{
			Cursors: cursor.Shards, Prefixes: prefixes, IncludesOverwritten: document.IncludesOverwritten,
			MaxSize: cmp.Or(document.MaxBytes, publicapi.DefaultChangesSize), Origin: request.GetAPIOrigin(),
		}, done)
	})
	if err != nil {
		return nil, nodeaccess.GetProblem(err)
	}
	return newChangesResponse(cursor, results)
}

// parseChangesRequest returns a request whose prefix is in Prefix. It refuses unknown names, because a misspelled cursor would start a new one.
func parseChangesRequest(body []byte) (document publicapi.ChangesRequest, _ *publicapi.Problem) {
	if len(body) == 0 {
		return document, nil
	}
	if err := json.Unmarshal(body, &document, json.RejectUnknownMembers(true)); err != nil {
		return document, publicapi.ErrMalformedRequest.WithDetail(`the body must be empty, or a JSON object such as {"cursor": "..."}: %.200s`, err)
	}
	if document.Prefix != "" && len(document.PrefixBase64) > 0 {
		return document, publicapi.ErrMalformedRequest.WithDetail(`the body has both "prefix" and "prefix_base64"`)
	}
	if document.Prefix += string(document.PrefixBase64); len(document.Prefix) > wire.MaxKeySize {
		return document, publicapi.ErrMalformedRequest.WithDetail("the prefix has %d bytes, expected at most %d", len(document.Prefix), wire.MaxKeySize)
	}
	if document.MaxBytes < 0 || document.MaxBytes > publicapi.MaxChangesSize {
		return document, publicapi.ErrMalformedRequest.WithDetail("max_bytes is %d, expected 1 to %d", document.MaxBytes, publicapi.MaxChangesSize)
	}
	return document, nil
}

// openCursor returns the cursor of request, or a new one. With other prefixes, a cursor would lack the earlier changes of some keys.
func openCursor(status *api.NodeStatus, request publicapi.ChangesRequest, prefixes []string) (wire.FeedCursor, *publicapi.Problem) {
	fresh := wire.FeedCursor{ClusterID: status.ClusterID, PrefixHash: wire.HashKey(string(wire.NewPrefixList(prefixes)))}
	if request.Cursor == "" {
		for shard := range status.ShardCount {
			fresh.Shards = append(fresh.Shards, wire.ShardCursor{Shard: wire.ShardID(shard + 1), IsScanning: !request.SkipsCurrentKeys})
		}
		return fresh, nil
	}
	cursor, problem := publicapi.DecodeCursor(request.Cursor)
	switch {
	case problem != nil:
	case cursor.ClusterID != fresh.ClusterID || int(cursor.Shards[len(cursor.Shards)-1].Shard) > status.ShardCount:
		problem = publicapi.ErrInvalidCursor.WithDetail("it belongs to the cluster %x, and this is %x", cursor.ClusterID, fresh.ClusterID)
	case cursor.PrefixHash != fresh.PrefixHash:
		problem = publicapi.ErrInvalidCursor.WithDetail("it was created for another prefix, or with a token of other prefixes")
	}
	return cursor, problem
}

// newChangesResponse succeeds if any shard has answered, every shard has a position, and no cursor has expired.
func newChangesResponse(cursor wire.FeedCursor, results []api.ShardChanges) (*publicapi.ChangesResponse, *publicapi.Problem) {
	response := &publicapi.ChangesResponse{IsCaughtUp: true}
	for index, result := range results {
		if result.Err != nil {
			response.UnavailableShards = append(response.UnavailableShards, int(result.Cursor.Shard))
		}
		lacksPosition := result.Err != nil && result.Cursor.Position.Generation == 0
		if lacksPosition || errors.Is(result.Err, api.ErrCursorExpired) || len(response.UnavailableShards) == len(results) {
			return nil, nodeaccess.GetProblem(result.Err)
		}
		cursor.Shards[index], response.IsCaughtUp = result.Cursor, response.IsCaughtUp && result.IsCaughtUp
		if steppedAt := result.ClockSteppedBackAt; steppedAt != 0 && steppedAt.ToTime().After(response.ClockSteppedBackAt) {
			response.ClockSteppedBackAt = steppedAt.ToTime()
		}
		for _, change := range result.Changes {
			response.Changes = append(response.Changes, describeChange(change))
		}
	}
	response.Cursor, response.CompleteUntil = publicapi.EncodeCursor(&cursor), publicapi.GetCompleteUntil(cursor.Shards...)
	return response, nil
}

func describeChange(change api.Change) publicapi.Change {
	described := publicapi.Change{
		JSONKey: publicapi.NewJSONKey(change.Key), Version: uint64(change.Version),
		IsDeleted: change.IsDeleted, IsCurrentKey: change.IsCurrentKey, IsOverwritten: change.IsOverwritten,
	}
	if !change.IsDeleted && !change.IsOverwritten {
		described.SetValue(change.Value)
	}
	if !change.IsCurrentKey {
		described.TokenID, described.Time = change.Token.GetTokenID(), change.Time.ToTime()
	}
	return described
}
