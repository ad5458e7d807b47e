// Package api defines the operations that a node offers to its HTTP listeners and to the simulator.
package api

import (
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Operations is the asynchronous interface of a node's protocol code. Its methods and callbacks run on
// the node's event loop. Every operation has its own timeout and calls done exactly once, possibly before
// it returns. Slices in a result are shared with caches, and must not be modified.
type Operations interface {
	// Read returns the current value of a key, or proves that it is absent, or fails with ErrUnavailable.
	Read(request ReadRequest, done func(ReadResult, error))
	// Watch passes the changes of some keys to request.Follower, until it ends the watch or stop is called. stop may be
	// called at any time on the event loop. Watch fails with ErrOverloaded at a limit.
	Watch(request WatchRequest) (stop func(), err error)
	// CountFreeReadSlots returns how many more reads the caller should start, which is math.MaxInt unless peers have
	// lately been congested. It changes when a read starts or ends. Read does not enforce it.
	CountFreeReadSlots() int
	// CheckClusterOverload reports whether this node and most others refuse most reads for congestion. newRefusalCount is
	// the number of reads that the caller has refused for lack of a slot since its last call.
	CheckClusterOverload(newRefusalCount int) bool
	// ShouldDeclineHedge reports whether requests to peers have lately waited in queues.
	ShouldDeclineHedge() bool
	// Write stores or deletes a key. Its error is nil if and only if the outcome is OutcomeSaved.
	Write(request WriteRequest, done func(WriteResult, error))
	// Resolve settles a write ID as OutcomeSaved, OutcomeFailed or OutcomeExpired. Its error is not nil if
	// and only if it could not.
	Resolve(request ResolveRequest, done func(WriteResult, error))
	// Authorize returns the token with the given hash, if it is valid and has one of roles. A token that
	// this node does not know yet is looked up in the system shard. A stale catalog may admit a revoked token:
	// Write, Resolve and Import check it again, and every other use needs ConfirmToken.
	Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error))
	// ConfirmToken checks a token against an answer that source gives after the call. It fails with
	// ErrUnavailable if there is none.
	ConfirmToken(hash wire.Digest, source TokenSource, done func(wire.Token, error))
	// IsTokenKnown reports whether Authorize would answer without a lookup.
	IsTokenKnown(hash wire.Digest) bool
	// TakePermits returns up to request.Count permits of a token whose RateLimit is not zero. It fails with ErrUnavailable
	// if no node that counts them answers.
	TakePermits(request PermitRequest, done func(int, error))
	// Scan returns one shard's next keys in order. Each key is at least as new as the start of the call.
	Scan(request ScanRequest, done func(ScanResult, error))
	// ReadChanges continues each cursor of the change feed, and returns the results in their order. The caller authorizes it.
	ReadChanges(request ChangesRequest, done func([]ShardChanges, error))
	// Import stores many keys by rewriting whole pages. After an error, any subset may have been stored.
	Import(request ImportRequest, done func(ImportResult, error))
	// UpdateImportRun starts, continues or ends the run that an Import names. The caller authorizes it.
	UpdateImportRun(request ImportRunRequest, done func(ImportRunResult, error))
	// ListOpenImports returns the open runs and the finished jobs of shards, oldest first. The caller authorizes it.
	ListOpenImports(shards []wire.ShardID, done func([]OpenImport, error))
	// ProbeDiskSpace stores and deletes one object, and reports whether too few disks had space for it.
	ProbeDiskSpace(done func(isFull bool, err error))
	// GetShardStatus asks a member of the shard's group, behind a read barrier.
	GetShardStatus(shard wire.ShardID, done func(ShardStatus, error))
	// GetCatalog returns this node's copy of the catalog. With isLinearizable, it first catches up with
	// the system shard.
	GetCatalog(isLinearizable bool, done func(Catalog, error))
	// ObserveSuccession passes Catalog.Succession to observe, now and after each change. It replaces any earlier observer.
	ObserveSuccession(observe func(wire.Succession))
	// UpdateCatalog commits update atomically, and returns the new catalog version.
	UpdateCatalog(update CatalogUpdate, done func(wire.Version, error))
	// UpdateMetadata commits update in one data shard.
	UpdateMetadata(shard wire.ShardID, update wire.MetadataUpdate, done func(error))
	// ConfirmZones succeeds once everything that shard has committed is as durable as a saved write.
	ConfirmZones(shard wire.ShardID, done func(error))
	// ResetShard starts a new group from the newest surviving state of a data shard, or an empty one. It fails with
	// ErrMembersRemain while the roster has a majority of the old group. The shard then accepts only an
	// administrator's imports, until a wire.RestoreEnd has the returned generation.
	ResetShard(request ResetRequest, done func(wire.Generation, error))
	// SalvagePage runs one step that prepares a page for the imports of a restore. It drops a page that has no copy left.
	// In a state that a reset has kept, it also drops such values, and renews the others. The caller authorizes it.
	SalvagePage(request SalvageRequest, done func(SalvageResult, error))
	// ScanSurvivors returns one shard's next keys without a quorum or a lease, so they may be stale. The caller authorizes it.
	ScanSurvivors(request SurvivorScanRequest, done func(SurvivorScanResult, error))
	// FenceShard returns the time until no group from before the last reset of shard can answer. The shard must
	// not be opened earlier. It fails with ErrNoFenceQuorum, as does ResetShard.
	FenceShard(shard wire.ShardID, done func(remaining time.Duration, err error))
	// DiagnoseShard asks each member of a shard's group why it does not serve. It needs no quorum.
	DiagnoseShard(request DiagnosisRequest, done func(wire.Diagnosis, error))
	// AcknowledgeDivergence stops a shard from reporting the divergences up to epoch.
	AcknowledgeDivergence(shard wire.ShardID, epoch wire.Epoch, done func(error))
	// MeasureClusterTime returns the time of a majority of the nodes' clocks, or fails with ErrNoClusterTime.
	MeasureClusterTime(done func(wire.Timestamp, error))
	// CollectNodeReports makes every node of the roster probe its disk and its streams, and report. It needs no shard to
	// be available. It is for an administrator's decisions, and not for periodic requests.
	CollectNodeReports(done func([]ReportedNode, error))
	// CollectRecentNodeReports is CollectNodeReports, except that the nodes of a large cluster report their last periodic probe.
	CollectRecentNodeReports(done func([]ReportedNode, error))
	// CollectTrafficReports asks every node of the roster for its traffic. It needs no shard. Callers share the result, and must not change it.
	CollectTrafficReports(done func([]NodeTraffic, error))
	// CheckOwnStreams returns wire.NodeReport.AreStreamsBlocked for this node.
	CheckOwnStreams(done func(areBlocked bool, err error))
	// GetNodeStatus describes this node, without contacting any other.
	GetNodeStatus() NodeStatus
}

// The errors of Operations. None of them reveals placement.
var (
	ErrUnavailable        = errors.New("the shard or the copies did not answer before the timeout")
	ErrNoClusterTime      = fmt.Errorf("no majority of the nodes reported the same time: %w", ErrUnavailable)
	ErrRestoring          = fmt.Errorf("a restore is not complete: %w", ErrUnavailable)
	ErrRestoreEnded       = errors.New("the shard is not being restored in this generation: another command has ended or replaced the restore")
	ErrOverloaded         = errors.New("the node has too many requests in progress")
	ErrShardFull          = errors.New("the shard's write buffer is full")
	ErrDiskFull           = errors.New("too few nodes have free disk space")
	ErrUnknownShard       = errors.New("the cluster has no such shard")
	ErrMembersRemain      = errors.New("a majority of the shard's group is still in the roster")
	ErrNoFenceQuorum      = errors.New("fewer than majority + k of the nodes answer, counting removed nodes in the total, so the others could still be serving the shard")
	ErrUnauthenticated    = errors.New("the token is unknown, revoked or expired")
	ErrForbidden          = errors.New("the token's roles or key prefix do not allow this request")
	ErrPreconditionFailed = errors.New("the current version does not satisfy the precondition")
	ErrWriteCancelled     = errors.New("the write ID was resolved as failed before the write took effect")
	ErrWriteIDReused      = errors.New("the write ID was used for a different request on this key")
	ErrWriteIDExpired     = errors.New("the write ID is older than the results that the shard keeps")
	ErrWriteIDInFuture    = errors.New("the write ID's timestamp is more than 5 minutes in the future")
)

// ReadRequest asks for the current value of Key.
type ReadRequest struct {
	Key string
	// OmitValue asks only for the version and the size.
	OmitValue bool
	// KnownVersion omits the value if it is still the current version.
	KnownVersion wire.Version
	// DeferLargeValue sets ReadResult.FetchValue instead of fetching a value that has not arrived with its version.
	DeferLargeValue bool
	Origin          Origin
}

// MaxAttachedValueSize is the largest value that arrives together with its version. The coordinator fetches a
// larger one from a holder, so that it crosses the network once.
const MaxAttachedValueSize = 16 << 10

// ReadResult is the state of a key. Version is zero if the key is absent.
type ReadResult struct {
	Version wire.Version
	Size    int
	Value   []byte
	// FetchValue, unless nil, completes a read whose Value was deferred. It is an operation like Read, and age is
	// Origin.Age. If the value was collected meanwhile, done receives a newer result, which may be deferred too.
	FetchValue func(age time.Duration, done func(ReadResult, error))
}

// WriteRequest stores Value under Key, or deletes Key.
type WriteRequest struct {
	// ID is zero if the client sent none. It is never a derived ID.
	ID       wire.WriteID
	Key      string
	Value    []byte
	IsDelete bool
	// AllowsRecreation lets a deletion remove a key that a create-only token covers.
	AllowsRecreation bool
	Condition        wire.Condition
	TokenHash        wire.Digest
	Origin           Origin
}

// CreatesOnly reports that the shard commits the write only if the key is absent then.
func (request *WriteRequest) CreatesOnly() bool {
	return !request.IsDelete && request.Condition.IfNoneMatch.IsWildcard
}

// ResolveRequest asks for the final outcome of the write of Key with the given ID.
type ResolveRequest struct {
	ID        wire.WriteID
	Key       string
	TokenHash wire.Digest
	Origin    Origin
}

// Outcome says whether a write took effect.
type Outcome string

// The outcomes of a write.
const (
	// OutcomeSaved means that the write is durable and visible.
	OutcomeSaved Outcome = "saved"
	// OutcomeFailed means that no attempt of this request has taken effect or ever will.
	OutcomeFailed Outcome = "failed"
	// OutcomeUnknown means that the write may or may not take effect.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeNotAttempted means that this attempt has no effect. An earlier one may have succeeded.
	OutcomeNotAttempted Outcome = "not_attempted"
	// OutcomeExpired means that the write can no longer take effect. Whether it once did is not known.
	OutcomeExpired Outcome = "expired"
)

// WriteResult is the outcome of a write. Version is set if the outcome is OutcomeSaved.
type WriteResult struct {
	Outcome Outcome
	Version wire.Version
	// IsConflict is set by Resolve for a write whose precondition was false.
	IsConflict bool
	// MayPredecessorSave is set by Write for a false precondition, if a predecessor cluster may have saved the same ID.
	MayPredecessorSave bool
}
