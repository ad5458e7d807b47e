package maintenance

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// refillDelay lets the writes that stored a copy on the previous disk commit before the first round.
	refillDelay = 5 * time.Second
	// Each of refillRangeParallelism ranges inspects at most refillBatchSize pages in refillBatchInterval: 2,000 a second in all.
	refillRangeParallelism = 2
	refillBatchSize        = 32
	refillBatchInterval    = 32 * time.Millisecond
	refillParallelism      = 8
	// Each restored copy waits for a sync, so up to maxRestoreParallelism small ones share it.
	maxRestoreParallelism = 64
	maxRestoreBytes       = 256 << 10
	// Each round without progress adds refillRetryDelay before the next, up to stalledRoundCount times.
	refillRetryDelay  = time.Second
	stalledRoundCount = 3
)

// refill restores the copies that references expect on this node, and changes no reference. Each round
// repeats only the key ranges that the previous one could not complete.
type refill struct {
	// rangeCounts has the number of unfinished ranges of each shard that is being refilled.
	rangeCounts map[wire.ShardID]int
	nextRound   []keyRange
	// idleRoundCount counts the rounds that have ended since a batch was last completed.
	idleRoundCount int
	// unreachableRoundCount counts the latest of those rounds after which this node could reach the system shard and
	// store copies. Any other round may have failed because of this node.
	unreachableRoundCount int
	// earlyRanges were refilled before finishVerification of their shard.
	earlyRanges []keyRange
	// nextRefreshAt limits the rate of RefreshVerification.
	nextRefreshAt time.Duration
}

// keyRange has no upper bound if end is empty.
type keyRange struct {
	shard      wire.ShardID
	start, end string
}

// splitAt divides the range at end, unless it ends there or earlier. An empty end is no bound.
func (keys keyRange) splitAt(end string) (batch, rest keyRange, isLast bool) {
	if end == "" || keys.end != "" && end >= keys.end {
		return keys, keyRange{}, true
	}
	return keyRange{keys.shard, keys.start, end}, keyRange{keys.shard, end, keys.end}, false
}

// IsRefillStalled reports that all that remains of the refill has been unreachable for several rounds.
func (m *Maintainer) IsRefillStalled() bool {
	return m.refill.unreachableRoundCount >= stalledRoundCount
}

// RefillShard restores every copy that a reference of shard expects on this node.
func (m *Maintainer) RefillShard(shard wire.ShardID) {
	if m.refill.rangeCounts[shard] == 0 {
		m.queueRange(keyRange{shard: shard})
	}
}

// restartRefill is RefillShard that also repeats the key ranges that a running refill has completed.
func (m *Maintainer) restartRefill(shard wire.ShardID) {
	if keys := (keyRange{shard: shard}); !slices.Contains(m.refill.nextRound, keys) {
		m.queueRange(keys)
	}
}

// queueRange adds keys to the next round, and starts the rounds if none is running.
func (m *Maintainer) queueRange(keys keyRange) {
	r := &m.refill
	if len(r.rangeCounts) == 0 {
		m.endpoint.Logger.Warn("the data directory is new, upgraded or an old image: the node checks its copies, and refills them from its peers")
		r.rangeCounts, r.idleRoundCount, r.unreachableRoundCount = map[wire.ShardID]int{}, 0, 0
		m.endpoint.Clock.RunAfter(refillDelay, m.runRefillRound)
	}
	if r.rangeCounts[keys.shard] == 0 {
		m.objects.SetNeedsRefill(keys.shard, true)
	}
	r.rangeCounts[keys.shard]++
	r.nextRound = append(r.nextRound, keys)
}

func (m *Maintainer) runRefillRound() {
	r, ranges := &m.refill, m.refill.nextRound
	r.nextRound = nil
	rpc.RunParallel(len(ranges), refillRangeParallelism, func(index int, done func(error)) {
		shard := ranges[index].shard
		m.refillRange(ranges[index], func() { r.idleRoundCount, r.unreachableRoundCount = 0, 0 }, func() {
			if r.rangeCounts[shard]--; r.rangeCounts[shard] == 0 {
				delete(r.rangeCounts, shard)
				m.objects.SetNeedsRefill(shard, false)
			}
			done(nil)
		})
	}, func(error) {
		if len(r.nextRound) == 0 {
			m.endpoint.Logger.Info("the data directory has been refilled")
			m.OnRefilled()
			return
		}
		r.idleRoundCount = min(r.idleRoundCount+1, stalledRoundCount)
		m.getInventory(wire.SystemShard, "", 0, func(inventory *wire.InventoryReply) {
			if r.unreachableRoundCount++; inventory == nil || m.endpoint.Disk.IsOverloaded() {
				r.unreachableRoundCount = 0
			}
		})
		m.endpoint.Clock.RunAfter(time.Duration(r.idleRoundCount)*refillRetryDelay, m.runRefillRound)
	})
}

// refillRange leaves the parts of keys that fail to the next round.
func (m *Maintainer) refillRange(keys keyRange, onProgress, done func()) {
	m.getInventory(keys.shard, keys.start, refillBatchSize, func(inventory *wire.InventoryReply) {
		if inventory == nil {
			m.queueRange(keys)
			done()
			return
		}
		if m.objects.VerifySequence(keys.shard, inventory.Sequence) {
			m.restartRefill(keys.shard)
		}
		batch, rest, isLast := keys.splitAt(inventory.End)
		if !m.objects.IsVerificationFinished(keys.shard) {
			m.refill.earlyRanges = append(m.refill.earlyRanges, batch)
		}
		m.restoreInventory(keys.shard, inventory, func(isComplete bool) {
			if isComplete {
				onProgress()
			} else {
				m.queueRange(batch)
			}
			if isLast {
				done()
			} else {
				m.endpoint.Clock.RunAfter(refillBatchInterval, func() { m.refillRange(rest, onProgress, done) })
			}
		})
	})
}

func getRestoreParallelism(references []*wire.Reference) int {
	totalSize := 1
	for _, reference := range references {
		if totalSize += int(reference.Size); reference.Size > maxRestoreBytes/refillParallelism {
			return refillParallelism
		}
	}
	return max(refillParallelism, min(maxRestoreParallelism, maxRestoreBytes*len(references)/totalSize))
}

// restoreInventory restores this node's copies of the pages of inventory, and of the values in their key range.
func (m *Maintainer) restoreInventory(shard wire.ShardID, inventory *wire.InventoryReply, done func(isComplete bool)) {
	var held []*wire.Reference
	for _, record := range inventory.Held {
		held = append(held, record.Value)
	}
	isComplete := true
	rpc.RunParallel(len(inventory.Pages), refillParallelism, func(index int, done func(error)) {
		page := &inventory.Pages[index]
		if slices.Contains(page.Object.Holders.GetNodes(), m.endpoint.Self) {
			held = append(held, &page.Object)
		}
		m.objects.InspectPage(m.newOperation(shard), page, true, func(inspection *wire.InspectPageReply, err error) {
			if err != nil {
				isComplete, inspection = false, new(wire.InspectPageReply)
			}
			for _, record := range inspection.Held {
				if _, isSuperseded := slices.BinarySearch(inventory.RecentKeys, record.Key); !isSuperseded {
					held = append(held, record.Value)
				}
			}
			done(nil)
		})
	}, func(error) {
		held = slices.DeleteFunc(held, func(reference *wire.Reference) bool { return reference == nil })
		rpc.RunParallel(len(held), getRestoreParallelism(held), func(index int, done func(error)) {
			m.objects.RestoreCopy(m.newOperation(shard), held[index], func(isRestored bool) {
				isComplete = isComplete && isRestored
				done(nil)
			})
		}, func(error) { done(isComplete) })
	})
}
