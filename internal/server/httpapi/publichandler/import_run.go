package publichandler

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// runShardsPerRequest is the number of shards in a request to publicapi.RunPath that count as one further request.
const runShardsPerRequest = 16

var runActions = map[string]wire.ImportAction{
	publicapi.RunResume: wire.ImportResume, publicapi.RunRenew: wire.ImportRenew, publicapi.RunAbort: wire.ImportAbort,
	publicapi.RunComplete: wire.ImportFinish, publicapi.RunSuspend: wire.ImportSuspend,
}

// errUnnamedImport answers a request that relies on the shards to infer the import of a part.
var errUnnamedImport = publicapi.ErrImportEnded.WithDetail(
	`this part is from an earlier release, and the upgrade has ended its import: upgrade the program, and see "shiftkv import start --help"`)

// serveRun handles GET /v1/shards/run, which starts a run or with a fence resumes it, and POST, which never starts one.
func (handler *Handler) serveRun(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	command := wire.ImportCommand{
		Action: wire.ImportStart, ID: query.getRunID(), Fence: query.getFence(), MaxVersion: query.getMaxVersion(), IsTransient: query.getBoolean("transient"),
		WritesKeys: query.getBoolean("writes"),
	}
	if command.Job = query.values.Get("job"); len(command.Job) > publicapi.MaxJobSize {
		query.recordMalformed("job must have at most %d bytes", publicapi.MaxJobSize)
	}
	if command.Job != "" || request.Method != http.MethodPost {
		command.Scope = token.GetImportScope()
	}
	if command.Fence != 0 {
		command.Action = wire.ImportResume
	}
	if request.Method == http.MethodPost {
		var isKnown bool
		if command.Action, isKnown = runActions[query.values.Get("action")]; !isKnown {
			query.recordMalformed("action must be one of %s", strings.Join(slices.Sorted(maps.Keys(runActions)), ", "))
		}
		// The undo and the restore of a prefix of format 7 end a run without a job just before their ordinary writes.
		if announcement, _ := request.Headers.GetHeader(publicapi.AnnouncesWritesHeader); string(announcement) != "true" && command.Job == "" {
			command.WritesKeys = command.WritesKeys || command.Action == wire.ImportAbort || command.Action == wire.ImportFinish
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
	return handler.runAdmittedShardRequest(token, query, func(shards []wire.ShardID) (any, error) {
		result, err := handler.updateImportRun(api.ImportRunRequest{Shards: shards, Command: command, TokenHash: token.Hash})
		document := publicapi.RunResponse{StartVersions: map[int]string{}, RunCounts: publicapi.RunCounts(result.Counts)}
		for shard, version := range result.StartVersions {
			document.StartVersions[int(shard)] = strconv.FormatUint(uint64(version), 10)
		}
		return document, err
	})
}

// serveOpenRuns handles GET /v1/shards/runs. Any writer that knows an ID can end its run, so only an administrator
// without a prefix sees the IDs of other tokens' runs. Every token also sees the runs that may change its keys.
func (handler *Handler) serveOpenRuns(_ *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	seesAllRuns := token.Roles&wire.RoleAdmin != 0 && token.Prefix == ""
	scope, tag := token.GetImportScope(), wire.GetTokenTag(token.Hash)
	return handler.runAdmittedShardRequest(token, query, func(shards []wire.ShardID) (any, error) {
		imports, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func([]api.OpenImport, error)) {
			operations.ListOpenImports(shards, done)
		})
		if err != nil {
			return nil, err
		}
		// Only after the listing is the node sure to know the format of the shards.
		status, err := handler.node.GetStatus()
		document := publicapi.OpenRunsResponse{Runs: []publicapi.OpenRun{}, RecordsJobs: status.Formats.Active >= wire.SafetyFormat}
		isOwn := map[wire.WriteID]bool{}
		for _, open := range imports {
			isOwn[open.ID] = open.Token == tag
		}
		formatID := func(id wire.WriteID) string {
			if seesAllRuns || isOwn[id] {
				return uuid.UUID(id).String()
			}
			return publicapi.GetRunAlias(uuid.UUID(id).String())
		}
		for _, open := range imports {
			run := publicapi.OpenRun{
				ID: formatID(open.ID), StartedAt: open.ID.GetTimestamp().ToTime().UTC(), IsOwn: isOwn[open.ID],
				ShardCount: open.ShardCount, RunCounts: publicapi.RunCounts(open.Counts), Job: open.Job, JobShardCount: open.JobShardCount, Fence: uint32(open.Fence),
				LaterChanges: open.LaterChanges,
			}
			for _, id := range open.OverlappingRuns {
				run.OverlappingRuns = append(run.OverlappingRuns, formatID(id))
			}
			if open.Refusal != nil {
				run.Refusal = open.Refusal.Error()
			}
			switch run.IsFinished = open.IsFinished; {
			case open.IsFinished && run.IsOwn:
				document.FinishedJobs = append(document.FinishedJobs, run)
			case open.ShardCount > 0 && (run.IsOwn || seesAllRuns):
				document.Runs = append(document.Runs, run)
			case open.Scope.SharesKey(scope):
				document.SharedJobs = append(document.SharedJobs, run)
			}
		}
		return document, err
	})
}

// runAdmittedShardRequest is runAdmittedScan for a request to each shard in the parameter "shards".
func (handler *Handler) runAdmittedShardRequest(token wire.Token, query *queryParameters, serve func([]wire.ShardID) (any, error)) listener.Response {
	shards := handler.getShardsParameter(query)
	return handler.runAdmittedScan(token, query, func() listener.Response {
		handler.requestRates.chargeRequests(token, time.Now(), len(shards)/runShardsPerRequest)
		return nodeaccess.NewResultResponse(serve(shards))
	})
}

func (handler *Handler) updateImportRun(request api.ImportRunRequest) (api.ImportRunResult, error) {
	return nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.ImportRunResult, error)) {
		operations.UpdateImportRun(request, done)
	})
}

// newAttemptRun returns the request that starts the run of an attempt that names none.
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
		Command: wire.ImportCommand{Action: wire.ImportStart, ID: attempt.ID, IsTransient: true, MaxVersion: maxVersion, PreviousIDs: attempt.CancelIDs, AttemptDigest: digest},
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

// getMaxVersion returns zero for an absent parameter.
func (query *queryParameters) getMaxVersion() wire.Version {
	version, err := strconv.ParseUint(query.values.Get("max_version"), 10, 64)
	if (err != nil || version == 0) && query.values.Has("max_version") {
		query.recordMalformed("max_version must be a version")
	}
	return wire.Version(version)
}

func (query *queryParameters) getRunID() wire.WriteID {
	id, problem := parseWriteID(query.values.Get("run"))
	query.recordProblem(problem)
	return id
}

// getFence returns zero for an absent parameter. The maximum leaves room for the increment of a suspension.
func (query *queryParameters) getFence() wire.ImportFence {
	if !query.values.Has("fence") || query.values.Get("fence") == "0" {
		return 0
	}
	return wire.ImportFence(query.getPositiveInteger("fence", math.MaxInt32))
}
