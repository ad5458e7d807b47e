package publichandler

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// runShardsPerWrite is the number of shards in a request to publicapi.RunPath that count as one further write.
const runShardsPerWrite = 16

var (
	runParameters = []string{"run", "fence", "shards", "max_version", "part", "parts", "input", "head", "earlier_input", "resend", "reimport", "rejected"}
	runActions    = map[string]wire.ImportAction{
		publicapi.RunSuspend: wire.ImportSuspend, publicapi.RunAbort: wire.ImportAbort, publicapi.RunComplete: wire.ImportComplete,
		publicapi.RunPrepare: wire.ImportPrepare, publicapi.RunAbandon: wire.ImportAbandon,
	}
	earlierInputs = map[string]wire.EarlierInput{publicapi.EarlierInputSame: wire.EarlierInputSame, publicapi.EarlierInputOther: wire.EarlierInputOther}
)

// serveRun handles GET and POST /v1/shards/run.
func (handler *Handler) serveRun(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	command := wire.ImportCommand{Run: query.getRunID(), MaxVersion: query.getMaxVersion(), HeadDigest: query.getUnsignedInteger("head", 64)}
	if command.Run.ID == (wire.WriteID{}) {
		query.recordMalformed("run must be a UUIDv7")
	}
	if query.values.Has("parts") || query.values.Has("part") || query.values.Has("input") {
		partCount := query.getPositiveInteger("parts", math.MaxUint16)
		command.Parts = wire.ImportParts{Count: uint16(partCount), Scope: wire.HashKey(token.Prefix), InputDigest: query.getUnsignedInteger("input", 64)}
		command.PartNumber = uint16(query.getPositiveInteger("part", partCount))
	}
	if command.EarlierInput = earlierInputs[query.values.Get("earlier_input")]; command.EarlierInput == wire.EarlierInputUnknown && query.values.Has("earlier_input") {
		query.recordMalformed("earlier_input must be %s or %s", publicapi.EarlierInputSame, publicapi.EarlierInputOther)
	}
	command.ResendsEntries = query.getBoolean("resend")
	command.ReimportID, command.HasRejectedLines = query.getUnsignedInteger("reimport", 64), query.getBoolean("rejected")
	if request.Method == http.MethodPost {
		var isKnown bool
		if command.Action, isKnown = runActions[query.values.Get("action")]; !isKnown {
			query.recordMalformed("action must be one of %s", strings.Join(slices.Sorted(maps.Keys(runActions)), ", "))
		}
		if request.IsBodyWithheld {
			return listener.Response{Status: http.StatusContinue}
		}
		if _, problem := request.ReadBody(maxIgnoredBodySize); problem != nil {
			return listener.NewProblemResponse(problem)
		}
		// A client can withhold the body until after its revocation.
		if err := handler.confirmBulkToken(token, wire.RoleWrite); err != nil {
			return listener.NewProblemResponse(nodeaccess.GetProblem(err))
		}
	}
	shards := handler.getShardsParameter(query)
	return handler.runAdmittedScan(token, query, func() listener.Response {
		handler.tokenRates.chargeWrites(token, time.Now(), len(shards)/runShardsPerWrite)
		result, err := handler.updateImportRun(api.ImportRunRequest{Shards: shards, Command: command, TokenHash: token.Hash})
		if errors.Is(err, api.ErrImportPartUndecided) {
			if command.Action != wire.ImportOpen {
				err = fmt.Errorf("%w; %w", err, api.ErrImportUnconfirmed)
			}
			return listener.NewProblemResponse(publicapi.ErrUnavailable.WithDetail("%v", err))
		}
		if errors.Is(err, api.ErrImportUnconfirmed) || errors.Is(err, api.ErrImportPrepared) {
			return listener.NewProblemResponse(publicapi.ErrImportEnded.WithDetail("%v", err))
		}
		document := publicapi.RunResponse{
			StartVersions: map[int]string{},
			StoredCount:   result.Counts.StoredCount, CreatedCount: result.Counts.CreatedCount, OverwrittenCount: result.Counts.OverwrittenCount,
		}
		for shard, version := range result.StartVersions {
			document.StartVersions[int(shard)] = strconv.FormatUint(uint64(version), 10)
		}
		return nodeaccess.NewResultResponse(document, err)
	})
}

func (handler *Handler) updateImportRun(request api.ImportRunRequest) (api.ImportRunResult, error) {
	return nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.ImportRunResult, error)) {
		operations.UpdateImportRun(request, done)
	})
}

// newAttemptRun returns the request that opens the run of an attempt that names none.
func newAttemptRun(attempt api.ImportRequest, maxVersion wire.Version, entries []entrycodec.Entry, shardCount int) api.ImportRunRequest {
	shards := make([]wire.ShardID, len(entries))
	for index, entry := range entries {
		shards[index] = wire.GetShard(entry.Key, shardCount)
	}
	slices.Sort(shards)
	// A retry starts with the same entry, also if it has fewer or more.
	digest := xxhash.Sum64(entrycodec.Append(attempt.TokenHash[:], entries[0]))
	return api.ImportRunRequest{
		Shards: slices.Compact(shards), TokenHash: attempt.TokenHash,
		Command: wire.ImportCommand{Run: wire.ImportRunID{ID: attempt.ID}, MaxVersion: maxVersion, PreviousIDs: attempt.CancelIDs, AttemptDigest: digest},
	}
}

func (handler *Handler) getShardsParameter(query *queryParameters) (shards []wire.ShardID) {
	status, err := handler.node.GetCachedStatus()
	if err != nil {
		query.recordProblem(nodeaccess.GetProblem(err))
	}
	for text := range strings.SplitSeq(query.values.Get("shards"), ",") {
		shard, err := strconv.Atoi(text)
		if err != nil || shard < 1 || shard > status.ShardCount || len(shards) == publicapi.MaxRunShards || slices.Contains(shards, wire.ShardID(shard)) {
			query.recordMalformed("shards must list up to %d distinct integers from 1 to %d, separated by commas", publicapi.MaxRunShards, status.ShardCount)
			return nil
		}
		shards = append(shards, wire.ShardID(shard))
	}
	return shards
}

// getUnsignedInteger returns zero for an absent parameter.
func (query *queryParameters) getUnsignedInteger(name string, bitSize int) uint64 {
	value, err := strconv.ParseUint(query.values.Get(name), 10, bitSize)
	if err != nil && query.values.Has(name) {
		query.recordMalformed("%s must be an unsigned integer of %d bits", name, bitSize)
	}
	return value
}

func (query *queryParameters) getMaxVersion() wire.Version {
	version := query.getUnsignedInteger("max_version", 64)
	if version == 0 && query.values.Has("max_version") {
		query.recordMalformed("max_version must be a version")
	}
	return wire.Version(version)
}

func (query *queryParameters) getRunID() wire.ImportRunID {
	if !query.values.Has("run") && !query.values.Has("fence") {
		return wire.ImportRunID{}
	}
	id, problem := parseWriteID(query.values.Get("run"))
	query.recordProblem(problem)
	return wire.ImportRunID{ID: id, Fence: uint32(query.getUnsignedInteger("fence", 32))}
}
