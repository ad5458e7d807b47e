// Package fakebackend is an in-memory api.Backend for tests of the HTTP server and of its clients.
package fakebackend

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

// The secrets of the tokens that every Backend knows.
const (
	// AdminSecret has every role.
	AdminSecret = "admin-secret"
	// NewsroomSecret may write the keys that start with "newsroom/", at 2 writes per second.
	NewsroomSecret = "newsroom-secret"
	// EditorSecret has the admin role for the keys that start with "newsroom/".
	EditorSecret = "editor-secret"
	// MetricsSecret has only the metrics role.
	MetricsSecret = "metrics-secret"
)

// Backend stores keys in a map. Set its exported fields only before its first use, or inside Submit.
type Backend struct {
	// Operations is nil, so an operation that the fake lacks panics.
	api.Operations
	// OnRead, OnWrite and OnWatch, unless nil, replace Read, Write and Watch. They may call ReadNow and WriteNow.
	OnRead  func(api.ReadRequest, func(api.ReadResult, error))
	OnWrite func(api.WriteRequest, func(api.WriteResult, error))
	OnWatch func(api.WatchRequest) (stop func(), err error)
	// OnReadChanges, unless nil, answers each cursor of ReadChanges.
	OnReadChanges func(api.ChangesRequest, wire.ShardCursor) api.ShardChanges
	Status        api.NodeStatus
	// OnUnknownToken, unless nil, replaces the lookup of a token that the backend does not know.
	OnUnknownToken func(done func(wire.Token, error))
	// FreeReadSlotCount is the result of CountFreeReadSlots.
	FreeReadSlotCount int
	// IsClusterOverloaded is the result of CheckClusterOverload, and RefusalCount the sum of its arguments.
	IsClusterOverloaded bool
	RefusalCount        int
	// IsCongested is the result of ShouldDeclineHedge.
	IsCongested bool
	// FetchCount counts the deferred values that were fetched.
	FetchCount int
	// Shards is indexed by shard. A nil element is an unavailable shard.
	Shards []*api.ShardStatus
	// ProbeCount counts the calls of CollectNodeReports.
	ProbeCount int
	// ConfirmationErrors has the error of ConfirmToken for each source.
	ConfirmationErrors map[api.TokenSource]error
	// Every shard waits for AwaitedNodes, and UnreachableNodes give no report.
	AwaitedNodes, UnreachableNodes []wire.NodeID
	// ProgramFormats has the newest format in each node's report. The default is wire.FormatVersion.
	ProgramFormats map[wire.NodeID]wire.Format
	// CommandError and HasState are those of every diagnosis.
	CommandError string
	HasState     bool
	// NewDiskNodes report a new disk. Those among AwaitedNodes are members, and so report IsRefilling.
	NewDiskNodes []wire.NodeID
	// AuditEntries is the replicated audit log. UpdateError, unless nil, fails every update of the catalog.
	AuditEntries [][]byte
	UpdateError  error
	// Imports and MetadataUpdates record requests. ImportError, unless nil, fails every import.
	Imports         []api.ImportRequest
	MetadataUpdates []wire.MetadataUpdate
	ImportError     error
	// MetadataError is the result of UpdateMetadata.
	MetadataError error
	// RunError and ResolveError, unless nil, fail every call of UpdateImportRun and Resolve.
	RunError, ResolveError error

	mutex   sync.Mutex
	permits *rate.Limiter
	tokens  map[wire.Digest]wire.Token
	version wire.Version
	items   map[string]api.ReadResult
	results map[resultKey]recordedResult
}

type resultKey struct {
	key string
	id  wire.WriteID
}

type recordedResult struct {
	request *api.WriteRequest
	result  api.WriteResult
	err     error
}

// New returns an empty, ready backend of three nodes and two data shards, whose oldest placement is an
// hour old.
func New() *Backend {
	backend := &Backend{
		Status: api.NodeStatus{ShardCount: 2, IsReady: true, Nodes: []wire.Node{
			{ID: 0, PublicURL: "http://127.0.0.1:7000"}, {ID: 1, PublicURL: "http://127.0.0.1:7004"}, {ID: 2, PublicURL: "http://127.0.0.1:7008"},
		}},
		FreeReadSlotCount: math.MaxInt,

		tokens:  make(map[wire.Digest]wire.Token),
		items:   make(map[string]api.ReadResult),
		results: make(map[resultKey]recordedResult),
	}
	for shard := range wire.ShardID(3) {
		members := []wire.NodeID{0, 1, 2}
		placedAt := wire.NewTimestamp(time.Now().Add(-time.Duration(shard) * 30 * time.Minute))
		backend.Shards = append(backend.Shards, &api.ShardStatus{Shard: shard, Epoch: 2, OldestEpoch: 2, Members: members, ActiveMembers: members, OldestPlacementAt: placedAt})
	}
	for secret, token := range map[string]wire.Token{
		AdminSecret:    {Roles: wire.AllRoles},
		NewsroomSecret: {Roles: wire.RoleWrite, Prefix: "newsroom/", RateLimit: 2},
		EditorSecret:   {Roles: wire.RoleAdmin, Prefix: "newsroom/"},
		MetricsSecret:  {Roles: wire.RoleMetrics},
	} {
		token.Hash = auth.HashSecret(secret)
		backend.tokens[token.Hash] = token
	}
	return backend
}

// Submit implements api.Backend.
func (backend *Backend) Submit(task func(api.Operations)) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	task(backend)
}

// CheckClusterOverload implements api.Operations.
func (backend *Backend) CheckClusterOverload(newRefusalCount int) bool {
	backend.RefusalCount += newRefusalCount
	return backend.IsClusterOverloaded
}

// CountFreeReadSlots implements api.Operations.
func (backend *Backend) CountFreeReadSlots() int { return backend.FreeReadSlotCount }

// ShouldDeclineHedge implements api.Operations.
func (backend *Backend) ShouldDeclineHedge() bool { return backend.IsCongested }

// Read implements api.Operations.
func (backend *Backend) Read(request api.ReadRequest, done func(api.ReadResult, error)) {
	if backend.OnRead != nil {
		backend.OnRead(request, done)
		return
	}
	done(backend.ReadNow(request), nil)
}

// ReadNow returns the result of a read. Call it only inside Submit.
func (backend *Backend) ReadNow(request api.ReadRequest) api.ReadResult {
	item := backend.items[request.Key]
	if request.OmitValue || request.KnownVersion == item.Version {
		item.Value = nil
	}
	if request.DeferLargeValue && len(item.Value) > api.MaxAttachedValueSize {
		return api.ReadResult{Version: item.Version, Size: item.Size, FetchValue: func(_ time.Duration, done func(api.ReadResult, error)) {
			backend.FetchCount++
			done(item, nil)
		}}
	}
	return item
}

// Write implements api.Operations.
func (backend *Backend) Write(request api.WriteRequest, done func(api.WriteResult, error)) {
	if backend.OnWrite != nil {
		backend.OnWrite(request, done)
		return
	}
	done(backend.WriteNow(request))
}

// WriteNow applies a write with an ID at most once. Call it only inside Submit.
func (backend *Backend) WriteNow(request api.WriteRequest) (api.WriteResult, error) {
	request.Origin = api.Origin{}
	key := resultKey{request.Key, request.ID}
	recorded, exists := backend.results[key]
	switch {
	case exists && recorded.request != nil && !reflect.DeepEqual(*recorded.request, request):
		return api.WriteResult{Outcome: api.OutcomeNotAttempted}, api.ErrWriteIDReused
	case exists:
		return recorded.result, recorded.err
	case !request.Condition.Accepts(backend.items[request.Key].Version):
		recorded = recordedResult{&request, api.WriteResult{Outcome: api.OutcomeFailed}, api.ErrPreconditionFailed}
	default:
		backend.version++
		backend.items[request.Key] = api.ReadResult{Version: backend.version, Size: len(request.Value), Value: request.Value}
		if request.IsDelete {
			delete(backend.items, request.Key)
		}
		recorded = recordedResult{&request, api.WriteResult{Outcome: api.OutcomeSaved, Version: backend.version}, nil}
	}
	if request.ID != (wire.WriteID{}) {
		backend.results[key] = recorded
	}
	return recorded.result, recorded.err
}

// Resolve implements api.Operations.
func (backend *Backend) Resolve(request api.ResolveRequest, done func(api.WriteResult, error)) {
	if backend.ResolveError != nil {
		done(api.WriteResult{}, backend.ResolveError)
		return
	}
	key := resultKey{request.Key, request.ID}
	if _, exists := backend.results[key]; !exists {
		backend.results[key] = recordedResult{result: api.WriteResult{Outcome: api.OutcomeFailed}, err: api.ErrWriteCancelled}
	}
	done(backend.results[key].result, nil)
}

// IsTokenKnown implements api.Operations.
func (backend *Backend) IsTokenKnown(hash wire.Digest) bool {
	_, exists := backend.tokens[hash]
	return exists
}

// Authorize implements api.Operations.
func (backend *Backend) Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	switch token, exists := backend.tokens[hash]; {
	case !exists && backend.OnUnknownToken != nil:
		backend.OnUnknownToken(done)
	case !exists:
		done(wire.Token{}, api.ErrUnauthenticated)
	case token.Roles&roles == 0:
		done(wire.Token{}, api.ErrForbidden)
	default:
		done(token, nil)
	}
}

// TakePermits implements api.Operations, with one bucket for all tokens.
func (backend *Backend) TakePermits(request api.PermitRequest, done func(int, error)) {
	if backend.permits == nil {
		backend.permits = rate.NewLimiter(rate.Limit(request.RateLimit), int(request.RateLimit))
	}
	count := min(request.Count, int(backend.permits.Tokens()))
	backend.permits.AllowN(time.Now(), count)
	done(count, nil)
}

// Scan implements api.Operations, as if every key were in every shard and held by nodes 1 and 2.
func (backend *Backend) Scan(request api.ScanRequest, done func(api.ScanResult, error)) {
	var result api.ScanResult
	for _, key := range slices.Sorted(maps.Keys(backend.items)) {
		if len(result.Entries) == request.Limit {
			result.NextStart = key
			break
		}
		if item := backend.items[key]; key >= request.Start {
			result.Entries = append(result.Entries, api.ScanEntry{Key: key, Version: item.Version, Size: item.Size, ValueHolders: []wire.NodeID{1, 2}})
		}
	}
	done(result, nil)
}

// GetShardStatus implements api.Operations.
func (backend *Backend) GetShardStatus(shard wire.ShardID, done func(api.ShardStatus, error)) {
	if backend.Shards[shard] == nil {
		done(api.ShardStatus{}, api.ErrUnavailable)
		return
	}
	done(*backend.Shards[shard], nil)
}

// GetNodeStatus implements api.Operations.
func (backend *Backend) GetNodeStatus() api.NodeStatus {
	status := backend.Status
	status.Time = wire.NewTimestamp(time.Now().Add(-status.ClockError))
	if status.TimeBounds == (api.TimeBounds{}) {
		status.TimeBounds, status.HasApproximateTime = api.TimeBounds{Lower: status.Time, Upper: status.Time}, true
	}
	return status
}

// MeasureClusterTime implements api.Operations.
func (backend *Backend) MeasureClusterTime(done func(wire.Timestamp, error)) {
	if status := backend.GetNodeStatus(); status.TimeBounds.GetWidth() > 0 {
		done(0, api.ErrNoClusterTime)
	} else {
		done(status.Time, nil)
	}
}

// CollectTrafficReports implements api.Operations, as if every node had reads of the key "busy/key".
func (backend *Backend) CollectTrafficReports(done func([]api.NodeTraffic, error)) {
	var nodes []api.NodeTraffic
	for _, node := range backend.Status.Nodes {
		nodes = append(nodes, api.NodeTraffic{Node: node, Report: &wire.TrafficReport{Keys: []wire.ItemRate{{Name: "busy/key", Rate: 1}}}})
	}
	done(nodes, nil)
}

// CollectNodeReports implements api.Operations.
func (backend *Backend) CollectNodeReports(done func([]api.ReportedNode, error)) {
	backend.ProbeCount++
	backend.CollectRecentNodeReports(done)
}

// CollectRecentNodeReports implements api.Operations, as if every node had the status of this one.
func (backend *Backend) CollectRecentNodeReports(done func([]api.ReportedNode, error)) {
	var nodes []api.ReportedNode
	for _, node := range backend.Status.Nodes {
		reported := api.ReportedNode{Node: node}
		if !slices.Contains(backend.UnreachableNodes, node.ID) {
			reported.Report = &wire.NodeReport{IsReady: backend.Status.IsReady, HasNewDisk: slices.Contains(backend.NewDiskNodes, node.ID)}
			reported.Report.Formats.Newest = cmp.Or(backend.ProgramFormats[node.ID], wire.FormatVersion)
			reported.Report.IsRefilling = reported.Report.HasNewDisk && slices.Contains(backend.AwaitedNodes, node.ID)
		}
		nodes = append(nodes, reported)
	}
	done(nodes, nil)
}
