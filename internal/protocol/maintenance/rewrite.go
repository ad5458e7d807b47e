// Package maintenance rewrites index pages. One operation, "write new pages under fresh seeds, swap them in
// conditionally, delete the old objects later", serves flush, relocation, repair and bulk import.
package maintenance

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// stepTimeout bounds each get, put and proposal of a rewrite.
	stepTimeout = 3 * time.Second
	// maxRunningRewrites bounds the jobs that one node runs for leaders.
	maxRunningRewrites = 8
	// copyParallelism bounds the pages or batches of values that one flush or relocation moves at a time, so that it yields to
	// reads. An import, which an operator is waiting for, uses importParallelism.
	copyParallelism   = 4
	importParallelism = 64
)

// MaxRewriteDuration is how long a leader waits for the commit of a rewrite.
const MaxRewriteDuration = relocateTimeout

// errSwapRejected means that the pages or the imported keys changed after the view was taken.
var errSwapRejected = errors.New("the swap was rejected")

// Config tunes a Maintainer.
type Config struct {
	PageSize        int
	InlineValueSize int
	// ImportSegmentSize is the size of a swap's imported records from which a segment replaces them.
	ImportSegmentSize int
	// RecentBudget, unless zero, replaces the size of recent at which a leader flushes.
	RecentBudget int
	// FreshBudget is the size of the fresh values in recent at which a leader settles the oldest.
	FreshBudget int
}

// Maintainer schedules the rewrites of the shards that this node leads, and runs rewrites for any leader.
type Maintainer struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	store     *tstore.Store
	groups    *groupclient.Client
	config    Config

	schedules    map[wire.ShardID]*schedule
	runningCount int
	// unconfirmedSwapCount counts the instances of unconfirmedSwap that are being watched.
	unconfirmedSwapCount int
	fullPeers            fullPeerSearch
	deletionQueues       map[wire.ShardID]*deletionQueue
	// unconfirmedDeletionCount counts the objects of every deletionQueue.
	unconfirmedDeletionCount int
}

// New registers the handlers.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, store *tstore.Store, groups *groupclient.Client, config Config) *Maintainer {
	m := &Maintainer{
		endpoint: endpoint, directory: shards, objects: objects, store: store, groups: groups, config: config,
		schedules: map[wire.ShardID]*schedule{}, deletionQueues: map[wire.ShardID]*deletionQueue{},
	}
	rpc.Handle(endpoint, m.handleRewrite)
	rpc.Handle(endpoint, m.handleValueOffload)
	rpc.Handle(endpoint, m.handleRepair)
	rpc.Handle(endpoint, m.handleAdmission)
	rpc.Handle(endpoint, m.handleReleaseValue)
	return m
}

func (m *Maintainer) newOperation(shard wire.ShardID) pstore.Operation {
	return pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: m.endpoint.Clock.Now() + stepTimeout}
}

// rewrite turns the records of a view into new pages, and commits the swap.
type rewrite struct {
	maintainer *Maintainer
	view       *wire.View
	records    []wire.Record
	// superseded holds the objects that are garbage if, and only if, this swap commits.
	superseded  []*wire.Reference
	swap        wire.Swap
	parallelism int
	// collector is the node that deletes superseded.
	collector wire.NodeID
	// token is set for an import.
	token wire.TokenTag
	// freesSpace reports that the swap deletes more than it adds.
	freesSpace bool
	// copyFailureCount counts the failed gets and puts of a relocation.
	copyFailureCount int
	copies           newCopies
}

// getRosterVersion returns the catalog version for a command whose copies are placed from now on. A drain raises the
// catalog floor of each shard, which then rejects copies that may be on the draining nodes.
func (m *Maintainer) getRosterVersion() wire.Version { return max(1, m.directory.Catalog.Version) }

func (m *Maintainer) loadRewrite(view *wire.View, done func(*rewrite, error)) {
	m.objects.LoadView(m.newOperation(view.Shard), view, func(records []wire.Record, replaced []*wire.Reference, err error) {
		r := &rewrite{maintainer: m, view: view, records: records, superseded: replaced, swap: wire.Swap{OldRevisionSum: index.SumRevisions(view.Pages), Version: view.Version}, parallelism: copyParallelism}
		r.swap.CatalogVersion = m.getRosterVersion()
		r.freesSpace, r.collector = isSpaceFreed(view, replaced), m.endpoint.Self
		listsInlineVersions := m.directory.GetDescriptor(view.Shard).GetFormat() >= wire.SafetyFormat
		for _, record := range view.Records {
			if index.GetFreshValueSize(&record) > 0 {
				r.swap.FreshVersions = append(r.swap.FreshVersions, record.Version)
			} else if record.Value != nil {
				r.swap.MergedSeedPrefixes = append(r.swap.MergedSeedPrefixes, index.GetSeedPrefix(record.Value))
			} else if !record.IsTombstone && listsInlineVersions {
				r.swap.InlineVersions = append(r.swap.InlineVersions, record.Version)
			}
		}
		slices.Sort(r.swap.InlineVersions)
		slices.Sort(r.swap.MergedSeedPrefixes)
		for index := range view.Pages {
			r.swap.OldSeeds = append(r.swap.OldSeeds, view.Pages[index].Object.Seed)
			r.superseded = append(r.superseded, &view.Pages[index].Object)
		}
		done(r, err)
	})
}

// serveJob runs work for the leader of shard, and sends reply if it succeeds.
func (m *Maintainer) serveJob(caller rpc.Caller, shard wire.ShardID, catalogFloor wire.Version, reply wire.Value, work func(done func(error))) {
	if m.runningCount >= maxRunningRewrites || !m.directory.HasShard(shard) || m.directory.Catalog.Version < catalogFloor {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	m.runningCount++
	work(func(err error) {
		if m.runningCount--; errors.Is(err, api.ErrDiskFull) {
			caller.Refuse(wire.RefusalDiskFull)
		} else if err != nil {
			caller.Refuse(wire.RefusalUnavailable)
		} else {
			caller.Reply(reply)
		}
	})
}

// getJobError takes the answer of serveJob with a wire.Acknowledgement, or nil.
func getJobError(reply wire.Value) error {
	if _, isDone := reply.(*wire.Acknowledgement); isDone {
		return nil
	}
	if refusal, isRefusal := reply.(*wire.Refusal); isRefusal && refusal.Reason == wire.RefusalDiskFull {
		return api.ErrDiskFull
	}
	return api.ErrUnavailable
}

// serveRewrite is serveJob for work on the records of view.
func (m *Maintainer) serveRewrite(caller rpc.Caller, view *wire.View, reply wire.Value, work func(r *rewrite, done func(error))) {
	if len(view.Pages) == 0 {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	m.serveJob(caller, view.Shard, view.CatalogFloor, reply, func(done func(error)) {
		m.loadRewrite(view, func(r *rewrite, err error) {
			if err != nil {
				done(err)
			} else {
				work(r, done)
			}
		})
	})
}

func (m *Maintainer) handleRewrite(caller rpc.Caller, request *wire.RewriteRequest) {
	m.serveRewrite(caller, &request.View, &wire.Acknowledgement{}, func(r *rewrite, done func(error)) {
		// The deletions of a flush share notices only with those of other jobs, and so do those of a relocation in a large cluster.
		if request.Relocation.IsZero() || request.IsDeferrable {
			r.collector = caller.Node
		}
		r.relocateValues(request.Relocation, request.IsDeferrable, func(isComplete bool) {
			r.commitPages(func(err error) {
				switch {
				case err != nil:
				case !isComplete && !request.Relocation.IsZero():
					err = api.ErrUnavailable
				case request.Relocation.IsZero():
					m.endpoint.Counters.Flushes++
				default:
					m.endpoint.Counters.Relocations++
				}
				done(err)
			})
		})
	})
}

func (r *rewrite) newPutOperation() pstore.Operation {
	operation := r.maintainer.newOperation(r.view.Shard)
	if len(r.swap.ImportedKeys) > 0 || r.swap.IsSalvage {
		operation = r.maintainer.newImportOperation(r.view.Shard)
	}
	operation.FreesSpace = len(r.copies.values) > 0 || r.freesSpace
	return operation
}

// commitPages stores the fresh values of the records, and then calls swapPages.
func (r *rewrite) commitPages(done func(error)) {
	if len(r.swap.ImportedKeys) > 0 {
		r.freesSpace = r.importsOnlyDeletions()
	}
	r.maintainer.storeInlineValues(r.newPutOperation, r.records, &r.copies, func(err error) {
		if err != nil {
			r.maintainer.objects.DeleteLater(r.view.Shard, r.copies.values...)
			done(err)
		} else {
			r.swapPages(done)
		}
	})
}

// swapPages stores the records as pages and proposes the swap. After a timeout or a rejection, another attempt of it
// may have won, so an unconfirmedSwap finds the garbage.
func (r *rewrite) swapPages(done func(error)) {
	m, shard := r.maintainer, r.view.Shard
	runs := page.SplitRecords(r.records, m.config.PageSize)
	r.swap.NewPages = make([]wire.Page, len(runs))
	storeRun := func(run int, done func(error)) {
		row := &r.swap.NewPages[run]
		if row.Start = r.view.Pages[0].Start; run > 0 {
			previous := runs[run-1]
			row.Start = page.GetShortestSeparator(previous[len(previous)-1].Key, runs[run][0].Key)
		}
		r.storePage(row, runs[run], done)
	}
	steps := []func(func(error)){r.storeImportSegment, func(done func(error)) { rpc.RunParallel(len(runs), r.parallelism, storeRun, done) }}
	rpc.RunParallel(len(steps), len(steps), func(step int, done func(error)) { steps[step](done) }, func(err error) {
		if err != nil {
			if segment := r.swap.ImportedSegment; segment != nil {
				m.objects.DeleteLater(shard, &segment.Object)
			}
			m.objects.DeleteLater(shard, r.listNewObjects()...)
			done(err)
			return
		}
		m.groups.Propose(shard, wire.ClassMaintenance, r.copies.newCommand(&r.swap, r.token), r.newPutOperation().Deadline, func(result wire.Result, err error) {
			switch {
			case err != nil:
			case result.Status == wire.StatusCancelled:
				err = api.ErrWriteCancelled
			case result.Status == wire.StatusIDExpired:
				err = api.ErrWriteIDExpired
			case result.Status == wire.StatusFull:
				err = api.ErrShardFull
			case result.Status != wire.StatusApplied:
				err = errSwapRejected
			default:
				m.deleteSupersededThrough(r.collector, shard, r.superseded)
			}
			if err != nil {
				r.watchUnconfirmedSwap()
			}
			done(err)
		})
	})
}

func (r *rewrite) storePage(row *wire.Page, records []wire.Record, done func(error)) {
	m := r.maintainer
	if row.RecordCount = len(records); len(records) == 0 {
		row.Object.Seed = m.objects.DrawSeed()
		done(nil)
		return
	}
	// A key names one page, whereas pages of different shards can have the same Start, and would share their roots.
	m.objects.Put(r.newPutOperation(), records[0].Key, page.EncodeInFormat(records, m.endpoint.GetActiveFormat()), func(reference *wire.Reference, sequences []wire.CopySequence, err error) {
		if err == nil {
			r.copies.sequences = append(r.copies.sequences, sequences...)
			row.Object, row.OldestEpoch, row.OldestPlacedAt = *reference, reference.Epoch, reference.PlacedAt
			copies := m.getPageCopies(r.view.Shard, row, reference.Holders, records)
			row.MinCopyCount, row.CountedVersion, row.HasFewHolders = copies.MinCopyCount, copies.CountedVersion, copies.HasFewHolders
			row.IsDrained = copies.IsDrained
			bounds := m.directory.GetPlacementBounds()
			for _, record := range records {
				if record.Value != nil {
					row.OldestEpoch, row.OldestPlacedAt = min(row.OldestEpoch, record.Value.Epoch), min(row.OldestPlacedAt, bounds.Correct(record.Value.PlacedAt))
				}
			}
		}
		done(err)
	})
}
