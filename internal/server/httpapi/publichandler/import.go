package publichandler

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// An import costs one page rewrite for a whole run of consecutive keys, but also one for each scattered key.
// So a request is divided into steps, each sized by the speed of the one before.
const (
	firstImportStepSize = 256
	importStepDuration  = time.Second
	// importDuration is the time after which a request starts no further step.
	importDuration = 4 * time.Second
)

// serveImport handles POST /v1/import.
func (handler *Handler) serveImport(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	template := api.ImportRequest{
		ID: wire.WriteID(publicapi.NewWriteID()), CancelIDs: query.getWriteIDs("cancel", publicapi.MaxCancelIDs),
		IfAbsent: query.getBoolean("if_absent"), IsDelete: query.getBoolean("delete"), Fence: query.getFence(), TokenHash: token.Hash,
	}
	ids := query.getWriteIDs("id", 1)
	if len(ids) == 1 {
		template.ID = ids[0]
	}
	if query.values.Has("restore") || template.IsDelete {
		template.RestoreGeneration = wire.Generation(query.getPositiveInteger("restore", publicapi.MaxGeneration))
	}
	maxVersion := query.getMaxVersion()
	if query.values.Has("run") {
		if template.Run = query.getRunID(); maxVersion != 0 || template.RestoreGeneration != 0 {
			query.recordMalformed("run excludes max_version and restore")
		}
	}
	key := query.getKey("key")
	switch {
	case query.problem != nil:
		return listener.NewProblemResponse(query.problem)
	case token.IsCreateOnly && !template.CreatesOnly():
		return listener.NewProblemResponse(publicapi.ErrForbidden.WithDetail("the token is create-only, so an import needs --if-absent, or if_absent=true"))
	case request.ContentLength > publicapi.MaxImportBodySize:
		return listener.NewProblemResponse(listener.NewBodyTooLargeProblem(publicapi.MaxImportBodySize))
	case request.IsBodyWithheld:
		return listener.Response{Status: http.StatusContinue}
	case !handler.imports.Acquire(token.Hash, 1):
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	defer handler.imports.Release(token.Hash, 1)
	entries, problem := readImportEntries(request, token, key)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	// No shard commits a run for entries that the rate limit refuses.
	if entries, problem = handler.admitImportEntries(request, token, publicapi.ResolveRepeatedKeys(entries)); problem != nil {
		return listener.NewProblemResponse(problem)
	}
	var result publicapi.ImportResponse
	switch {
	case query.values.Has("run") || template.RestoreGeneration != 0 || len(entries) == 0:
		result, problem = handler.importEntries(request.Origin, entries, template, token)
	case len(ids) == 0:
		problem = publicapi.ErrInvalidWriteID.WithDetail("an import needs a new UUIDv7 as id, or a run, so that a resent request cannot undo a later write")
	default:
		result, problem = handler.importInOwnRun(request.Origin, entries, template, maxVersion, token)
	}
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	return listener.NewJSONResponse(result)
}

// readImportEntries takes the body as the value of key, unless key is empty.
func readImportEntries(request *listener.Request, token wire.Token, key string) ([]entrycodec.Entry, *publicapi.Problem) {
	if contentType, _ := request.Headers.GetHeader("Content-Type"); string(contentType) != publicapi.EntriesContentType {
		return nil, publicapi.ErrMalformedRequest.WithDetail("Content-Type must be %s", publicapi.EntriesContentType)
	}
	body, problem := request.ReadBody(publicapi.MaxImportBodySize)
	if problem != nil {
		return nil, problem
	}
	entries := []entrycodec.Entry{{Key: key, Value: body}}
	err := entries[0].Validate()
	if key == "" {
		entries, err = entrycodec.Decode(body, publicapi.MaxImportEntries)
	}
	if err != nil {
		return nil, publicapi.ErrMalformedRequest.WithDetail("%v", err)
	}
	prefixes := token.GetPrefixes()
	if index := slices.IndexFunc(entries, func(entry entrycodec.Entry) bool { return !wire.HasAnyPrefix(entry.Key, prefixes) }); index >= 0 {
		return nil, publicapi.ErrForbidden.WithDetail("the key %q is outside the token's prefix", entries[index].Key)
	}
	return entries, nil
}

// importInOwnRun starts a run with the ID of attempt, and ends it before it returns. So a copy of the request that a
// proxy has resent either shares the run's start version, or is refused.
func (handler *Handler) importInOwnRun(
	origin listener.Origin, entries []entrycodec.Entry, attempt api.ImportRequest, maxVersion wire.Version, token wire.Token,
) (result publicapi.ImportResponse, problem *publicapi.Problem) {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return result, nodeaccess.GetProblem(err)
	}
	run := newAttemptRun(attempt, maxVersion, entries, status.ShardCount)
	attempt.Run, run.Command.Scope = run.Command.ID, token.GetImportScope()
	if _, err := handler.updateImportRun(run); err != nil {
		problem = getImportProblem(err)
	} else {
		result, problem = handler.importEntries(origin, entries, attempt, token)
	}
	run.Command = wire.ImportCommand{Action: wire.ImportAbort, ID: attempt.Run}
	if _, err := handler.updateImportRun(run); err != nil && problem == nil {
		problem = getImportProblem(err)
	}
	return result, problem
}

// importEntries stores a prefix of entries that is not empty, unless entries is. It sets step.Entries.
func (handler *Handler) importEntries(origin listener.Origin, entries []entrycodec.Entry, step api.ImportRequest, token wire.Token) (publicapi.ImportResponse, *publicapi.Problem) {
	var total publicapi.ImportResponse
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		return total, nodeaccess.GetProblem(err)
	}
	deadline, isCharged := time.Now().Add(importDuration), map[wire.ShardID]bool{}
	for stepSize := firstImportStepSize; len(entries) > 0; {
		startedAt := time.Now()
		if stepSize = min(stepSize, len(entries)); total.ProcessedCount > 0 && startedAt.After(deadline) {
			break
		}
		step.Entries, step.IsShardCancelled = make([]api.ImportEntry, stepSize), maps.Clone(isCharged)
		for index, entry := range entries[:stepSize] {
			// A cached value would otherwise keep the whole body in memory.
			step.Entries[index] = api.ImportEntry{Key: entry.Key, Value: bytes.Clone(entry.Value)}
			// Each shard records a result for each cancelled ID, as it does for a write.
			if shard := wire.GetShard(entry.Key, status.ShardCount); !isCharged[shard] {
				isCharged[shard] = true
				handler.requestRates.chargeRequests(token, startedAt, len(step.CancelIDs))
			}
		}
		// There is no timeout here: the admission must last as long as the operation does.
		result, err := api.Call(handler.node.Lifetime, handler.node.Backend, func(operations api.Operations, done func(api.ImportResult, error)) {
			step.Origin = origin.GetAPIOrigin()
			operations.Import(step, done)
		})
		if err != nil {
			return total, getImportProblem(err)
		}
		total.ProcessedCount += stepSize
		total.StoredCount += result.StoredCount
		total.SkippedCount += result.SkippedCount
		total.CreatedCount += result.CreatedCount
		total.OverwrittenCount += result.OverwrittenCount
		entries = entries[stepSize:]
		stepSize = max(1, int(time.Duration(stepSize)*importStepDuration/max(time.Since(startedAt), time.Millisecond)))
	}
	return total, nil
}

// getImportProblem never reports a step that has started as refused for load: it may still commit a page.
func getImportProblem(err error) *publicapi.Problem {
	problem := nodeaccess.GetProblem(err)
	if problem.Status < http.StatusInternalServerError || errors.Is(err, api.ErrRestoring) || errors.Is(err, api.ErrFrozen) {
		return problem
	}
	return publicapi.ErrOutcomeUnknown.WithDetail("%s", problem.Title)
}
