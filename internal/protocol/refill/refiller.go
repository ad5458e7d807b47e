// Package refill finds and restores the copies that references list on this node and that its disk lacks. It changes no
// reference. A Verifier notices an old disk, a Refiller restores its copies, and the members of a shard list them.
package refill

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// stepTimeout bounds each comparison, inspection and fetch.
	stepTimeout = 3 * time.Second
	// refillDelay lets the writes that stored a copy on the previous disk commit before the first pass.
	refillDelay = 5 * time.Second
	// Each pass without progress adds passRetryDelay before the next, up to maxPassRetryDelay.
	passRetryDelay    = time.Second
	maxPassRetryDelay = 3 * time.Second
	// maxRestoringBatches lets a scan wait for its next batch while it restores the previous one. It would otherwise miss the
	// batch that other nodes share meanwhile.
	maxRestoringBatches = 2
	// maxScrubbedCopyCount is the largest copy count at which a starting node checks the digest of each of its copies.
	// That reads the whole index, so a larger cluster relies on copy sequences and on the disk's checksums.
	maxScrubbedCopyCount = 7
	// streamCheckInterval separates the calls of Refiller.CheckStreams.
	streamCheckInterval = 30 * time.Second
)

// purpose says how a scan is reported. Each value includes the effects of the lower ones.
type purpose uint8

const (
	// purposeRepeat is not reported, because no copy is known to be missing.
	purposeRepeat purpose = iota
	// purposeCheck lists the shard in ListRefillingShards.
	purposeCheck
	// purposeRefill is stored on the disk, so it continues after a restart. OnRefilled waits for it.
	purposeRefill
)

var allKeys = wire.KeyRange{}

// scan restores this node's copies in some key ranges of one shard, in passes.
//
// A range leaves pending only for an inventory that was requested after its pass began. New ranges and failed batches
// wait in nextPass, so a pass ends however often it is restarted.
type scan struct {
	shard             wire.ShardID
	purpose           purpose
	pending, nextPass []wire.KeyRange
	// earliestPassAt is the end of refillDelay.
	earliestPassAt time.Duration
	// retryDelay preceded the current pass. A complete batch resets it.
	retryDelay time.Duration
	// needsFeedRefill makes the next pass start the refill of the change feed anew. runFeedPass is nil unless one is
	// incomplete, and isFeedPassDue until the current pass has run it.
	needsFeedRefill, isFeedPassDue bool
	runFeedPass                    func(done func(isComplete bool))
	// isWaiting is set while the scan waits for an inventory, for the start of a pass, or for runFeedPass.
	isWaiting      bool
	restoringCount int
	// lastMember sent the previous inventory.
	lastMember *wire.NodeID
}

// Refiller runs the scans of this node. They run for all shards at once, so that nodes need the same batches at the same time.
type Refiller struct {
	// OnRefilled runs when no shard needs a refill any more. It must be set before the first refill ends.
	OnRefilled func()
	// NewFeedRefill returns the last step of each pass of a refill, which restores the copies of the change feed.
	NewFeedRefill func(wire.ShardID) (runPass func(done func(isComplete bool)))
	// CheckStreams is api.Operations.CheckOwnStreams.
	CheckStreams func(done func(areBlocked bool, _ error))

	endpoint  *rpc.Endpoint
	directory *directory.Directory
	objects   *pstore.Store
	restorer  restorer
	stall     stallDetector

	scans map[wire.ShardID]*scan
	// refillCount counts the scans with purposeRefill.
	refillCount int
	// earlyRanges were refilled before the shard's verification had finished. A rewrite that has a copy on the previous
	// disk may have changed them since, and its copy sequences may be below the committed one, so they reveal nothing.
	earlyRanges map[wire.ShardID][]wire.KeyRange

	areStreamsBlocked bool
	nextStreamCheckAt time.Duration
}

// NewRefiller returns a Refiller without scans.
func NewRefiller(endpoint *rpc.Endpoint, shards *directory.Directory, objects *pstore.Store, groups *groupclient.Client) *Refiller {
	return &Refiller{
		endpoint: endpoint, directory: shards, objects: objects,
		restorer: restorer{clock: endpoint.Clock, objects: objects}, stall: stallDetector{endpoint: endpoint, groups: groups, retriedShards: map[wire.ShardID]bool{}},
		scans: map[wire.ShardID]*scan{}, earlyRanges: map[wire.ShardID][]wire.KeyRange{},
	}
}

// RefillShard restores every copy that a reference of shard lists on this node, unless that refill is running.
// cause is for the log.
func (r *Refiller) RefillShard(shard wire.ShardID, cause string) {
	if s := r.scans[shard]; s == nil || s.purpose != purposeRefill {
		r.addRefill(shard, cause, allKeys)
	}
}

// addRefill is addRanges with purposeRefill, and also covers the change feed. It logs the cause if no other refill is running.
func (r *Refiller) addRefill(shard wire.ShardID, cause string, ranges ...wire.KeyRange) {
	if len(ranges) == 0 {
		return
	}
	if r.refillCount == 0 {
		r.endpoint.Logger.Warn("the node checks its copies, and refills the missing ones from its peers", "cause", cause, "first_shard", shard)
	}
	r.addRanges(shard, purposeRefill, ranges...)
	s := r.scans[shard]
	s.needsFeedRefill, s.isFeedPassDue = true, false
}

// LacksReachableCopies reports that a shard needs a refill, unless all that remains has been unreachable for several passes.
func (r *Refiller) LacksReachableCopies() bool {
	for offset := range r.directory.GetShardCount() {
		if r.objects.NeedsRefill(wire.ShardID(offset + 1)) {
			return !r.stall.isStalled()
		}
	}
	return false
}

// ListRefillingShards returns the data shards whose copies this process has not yet verified or refilled.
func (r *Refiller) ListRefillingShards() (shards []wire.ShardID) {
	for offset := range r.directory.GetShardCount() {
		shard := wire.ShardID(offset + 1)
		isChecking := r.scans[shard] != nil && r.scans[shard].purpose >= purposeCheck
		if !r.objects.IsVerified(shard) || r.objects.NeedsRefill(shard) || isChecking || r.endpoint.Disk.IsVerifying() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// compareSequence takes this node's committed copy sequence in shard. If the disk is behind, it also repeats the key
// ranges that a running refill has completed.
func (r *Refiller) compareSequence(shard wire.ShardID, committed uint64) {
	cause := "the data directory lacks committed copies: it is an old image, or has lost synced writes"
	if r.objects.IsVerified(shard) {
		cause = "copies of an earlier process were committed after those of this one, which the shard cannot tell from an old image"
	}
	if r.objects.VerifySequence(shard, committed) {
		r.addRefill(shard, cause, allKeys)
	}
}

// refillDamagedShards is the damage handler of the disk.
func (r *Refiller) refillDamagedShards(firstKey, lastKey []byte) {
	for offset := range r.directory.GetShardCount() {
		if shard := wire.ShardID(offset + 1); pstore.OverlapsShard(firstKey, lastKey, shard) {
			r.addRefill(shard, "the disk has damaged blocks", allKeys)
		}
	}
}

// startScrub replaces this node's damaged copies of shard, unless a refill does that.
func (r *Refiller) startScrub(shard wire.ShardID) {
	if r.directory.Catalog.Roster.CopyCount <= maxScrubbedCopyCount && !r.objects.NeedsRefill(shard) {
		r.addRanges(shard, purposeCheck, allKeys)
	}
}

// finishVerification follows the comparison that has seen every copy sequence of earlier processes. A running scan
// repeats the early ranges itself.
func (r *Refiller) finishVerification(shard wire.ShardID) {
	if r.objects.FinishVerification(shard); r.scans[shard] == nil {
		r.addRanges(shard, purposeRepeat, r.takeEarlyRanges(shard)...)
	}
}

// takeEarlyRanges returns nothing until the verification of shard has finished.
func (r *Refiller) takeEarlyRanges(shard wire.ShardID) (ranges []wire.KeyRange) {
	if r.objects.IsVerificationFinished(shard) {
		ranges = r.earlyRanges[shard]
		delete(r.earlyRanges, shard)
	}
	return ranges
}

// addRanges adds ranges to the next pass of the shard's scan, which it starts if there is none.
func (r *Refiller) addRanges(shard wire.ShardID, reason purpose, ranges ...wire.KeyRange) {
	if len(ranges) == 0 {
		return
	}
	s, isRunning := r.scans[shard]
	if !isRunning {
		s = &scan{shard: shard}
		r.scans[shard] = s
	}
	if reason == purposeRefill && s.purpose != purposeRefill {
		if r.refillCount++; r.refillCount == 1 {
			r.stall.reset()
		}
		s.earliestPassAt = r.endpoint.Clock.Now() + refillDelay
		r.objects.SetNeedsRefill(shard, true)
	}
	s.purpose, s.nextPass = max(s.purpose, reason), uniteRanges(s.nextPass, ranges)
	if !isRunning {
		r.schedulePass(s)
	}
}

func (r *Refiller) schedulePass(s *scan) {
	clock := r.endpoint.Clock
	s.isWaiting = true
	clock.RunAfter(max(s.retryDelay, s.earliestPassAt-clock.Now()), func() {
		if clock.Now() < s.earliestPassAt {
			r.schedulePass(s)
			return
		}
		s.isWaiting, s.pending, s.nextPass = false, uniteRanges(s.nextPass, r.takeEarlyRanges(s.shard)), nil
		if s.needsFeedRefill {
			s.needsFeedRefill, s.runFeedPass = false, r.NewFeedRefill(s.shard)
		}
		s.isFeedPassDue = s.runFeedPass != nil
		r.advanceScan(s)
	})
}

// advanceScan starts the next step of s, if its running ones allow that.
func (r *Refiller) advanceScan(s *scan) {
	switch {
	case s.isWaiting || s.restoringCount >= maxRestoringBatches:
	case len(s.pending) > 0:
		r.requestBatch(s)
	case s.restoringCount > 0:
	case s.isFeedPassDue:
		r.startFeedPass(s)
	case len(s.nextPass) > 0 || s.runFeedPass != nil:
		if s.purpose == purposeRefill {
			r.stall.recordRetry(s.shard, r.refillCount)
		}
		s.retryDelay = min(s.retryDelay+passRetryDelay, maxPassRetryDelay)
		r.schedulePass(s)
	default:
		r.finishScan(s)
	}
}

func (r *Refiller) startFeedPass(s *scan) {
	s.isWaiting, s.isFeedPassDue = true, false
	s.runFeedPass(func(isComplete bool) {
		if s.isWaiting = false; isComplete {
			s.runFeedPass = nil
		}
		r.advanceScan(s)
	})
}

func (r *Refiller) requestBatch(s *scan) {
	isEarly := s.purpose == purposeRefill && !r.objects.IsVerificationFinished(s.shard)
	s.isWaiting = true
	call := &inventoryCall{endpoint: r.endpoint, directory: r.directory, shard: s.shard, ranges: s.pending, responsiveMember: s.lastMember, needsDatagrams: r.areStreamsBlocked}
	call.start(getWaitAllowance(len(r.scans)), func(inventory *wire.InventoryReply, member wire.NodeID) {
		if inventory == nil && s.purpose == purposeRefill || r.areStreamsBlocked {
			r.checkStreamsIfDue()
		}
		if s.isWaiting, s.lastMember = false, nil; inventory == nil {
			r.retryRanges(s, s.pending...)
			s.pending = nil
		} else {
			if isEarly {
				r.earlyRanges[s.shard] = uniteRanges(r.earlyRanges[s.shard], []wire.KeyRange{inventory.Keys})
			}
			s.pending, s.lastMember = subtractRange(s.pending, inventory.Keys), &member
			r.compareSequence(s.shard, inventory.Sequence)
			r.restoreBatch(s, inventory)
		}
		r.advanceScan(s)
	})
}

// checkStreamsIfDue finds out whether full batches are lost for their size. Batches of one page would slow every other refill.
func (r *Refiller) checkStreamsIfDue() {
	if now := r.endpoint.Clock.Now(); now >= r.nextStreamCheckAt {
		r.nextStreamCheckAt = now + streamCheckInterval
		r.CheckStreams(func(areBlocked bool, _ error) { r.areStreamsBlocked = areBlocked })
	}
}

func (r *Refiller) restoreBatch(s *scan, inventory *wire.InventoryReply) {
	s.restoringCount++
	r.restorer.restoreCopies(s.shard, inventory.Held, func(isComplete bool) {
		if s.restoringCount--; !isComplete || !inventory.IsComplete {
			r.retryRanges(s, inventory.Keys)
		} else if s.retryDelay = 0; s.purpose == purposeRefill {
			r.stall.reset()
		}
		r.advanceScan(s)
	})
}

// retryRanges turns a repeat into a refill, because its ranges may now lack a copy for long.
func (r *Refiller) retryRanges(s *scan, ranges ...wire.KeyRange) {
	if s.purpose == purposeRepeat {
		r.addRefill(s.shard, "the last pass of an earlier refill has failed", ranges...)
	} else {
		r.addRanges(s.shard, s.purpose, ranges...)
	}
}

func (r *Refiller) finishScan(s *scan) {
	delete(r.scans, s.shard)
	// The shard stays reported through the repeat, but the node's readiness does not wait for it.
	r.addRanges(s.shard, min(s.purpose, purposeCheck), r.takeEarlyRanges(s.shard)...)
	if s.purpose == purposeRefill {
		r.finishRefill(s.shard)
	}
	// The ranges to repeat are only in memory, so the disk keeps its flag until they are done.
	if r.scans[s.shard] == nil && len(r.earlyRanges[s.shard]) == 0 {
		r.objects.ConfirmRefill(s.shard)
	}
}

func (r *Refiller) finishRefill(shard wire.ShardID) {
	r.objects.EndRefill(shard)
	r.stall.removeShard(shard)
	if r.refillCount--; r.refillCount == 0 {
		r.endpoint.Logger.Info("the data directory has been refilled")
		r.OnRefilled()
	}
}
