package maintenance

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	verifyParallelism = 8
	verifyRetryDelay  = 200 * time.Millisecond
	// reverifyDelay lets every rewrite commit that has a copy sequence of the previous process.
	reverifyDelay = relocateTimeout
	// maxVerifyInterval is the interval of later comparisons. A random delay of up to the same length is added.
	maxVerifyInterval = 5 * time.Minute
	// minVerifyIntervalPerShard, times the shard count, takes precedence. It bounds a node's rate of those comparisons.
	minVerifyIntervalPerShard = 2 * time.Second
	// refreshTimeout bounds the delay that RefreshVerification adds to a node's report.
	refreshTimeout = 250 * time.Millisecond
)

// StartVerification compares this node's disk with its copy sequence in every shard, now, after reverifyDelay
// and periodically, and refills the shards in which the disk is behind.
func (m *Maintainer) StartVerification() {
	m.scrubCounts = map[wire.ShardID]int{}
	m.endpoint.Disk.SetDamageHandler(m.refillDamagedShards)
	m.verifyShards(m.listDataShards(), 0, m.startScrub, func() {
		jitter := m.endpoint.DrawDuration(m.endpoint.GetSpreadInterval())
		m.endpoint.Clock.RunAfter(reverifyDelay+jitter, func() { m.verifyShards(m.listDataShards(), 0, m.finishVerification, func() {}) })
	})
	for _, shard := range m.listDataShards() {
		m.schedulePeriodicVerification(shard, 2*reverifyDelay)
	}
}

// RefreshVerification repeats the comparison in each shard that is between its first and its second one, because a
// copy sequence of the previous process may have committed since. A shard that does not answer within refreshTimeout keeps
// its last result, as do all shards within rpc.Endpoint.GetSpreadInterval of the last call.
func (m *Maintainer) RefreshVerification(done func()) {
	var shards []wire.ShardID
	for offset := range m.directory.GetShardCount() {
		if shard := wire.ShardID(offset + 1); m.objects.IsVerified(shard) && !m.objects.IsVerificationFinished(shard) {
			shards = append(shards, shard)
		}
	}
	now := m.endpoint.Clock.Now()
	if len(shards) == 0 || now < m.refill.nextRefreshAt {
		done()
		return
	}
	m.refill.nextRefreshAt = now + m.endpoint.GetSpreadInterval()
	m.endpoint.Random.Shuffle(len(shards), func(first, second int) { shards[first], shards[second] = shards[second], shards[first] })
	isFinished := false
	finishRefresh := func() {
		if !isFinished {
			isFinished = true
			done()
		}
	}
	m.endpoint.Clock.RunAfter(refreshTimeout, finishRefresh)
	rpc.RunParallel(len(shards), verifyParallelism, func(index int, done func(error)) {
		if isFinished {
			done(nil)
		} else {
			m.verifyShard(shards[index], func(bool) { done(nil) })
		}
	}, func(error) { finishRefresh() })
}

// schedulePeriodicVerification finds the copy sequences of earlier processes that commit late, since no delay bounds a proposal.
func (m *Maintainer) schedulePeriodicVerification(shard wire.ShardID, interval time.Duration) {
	interval = max(interval, time.Duration(m.directory.GetShardCount())*minVerifyIntervalPerShard)
	m.endpoint.Clock.RunAfter(interval+m.endpoint.DrawDuration(interval), func() {
		m.verifyShard(shard, func(bool) { m.schedulePeriodicVerification(shard, min(2*interval, maxVerifyInterval)) })
	})
}

// finishVerification repeats the refill of the key ranges that a rewrite may have changed after their refill. The
// copy sequences of that rewrite may be below the committed one, so they reveal nothing.
func (m *Maintainer) finishVerification(shard wire.ShardID) {
	m.objects.FinishVerification(shard)
	m.repeatEarlyRanges(shard)
}

func (m *Maintainer) repeatEarlyRanges(shard wire.ShardID) {
	r := &m.refill
	index := slices.IndexFunc(r.earlyRanges, func(keys keyRange) bool { return keys.shard == shard })
	if index < 0 {
		if m.objects.NeedsRefill(shard) {
			m.RefillShard(shard)
		}
		return
	}
	keys := r.earlyRanges[index]
	r.earlyRanges = slices.Delete(r.earlyRanges, index, index+1)
	m.refillRange(keys, func() {}, func() { m.repeatEarlyRanges(shard) })
}

// listDataShards returns the shards in random order, so that nodes that start together ask different groups.
func (m *Maintainer) listDataShards() (shards []wire.ShardID) {
	for _, offset := range m.endpoint.Random.Perm(m.directory.GetShardCount()) {
		shards = append(shards, wire.ShardID(offset+1))
	}
	return shards
}

// verifyShards calls onVerified for each of shards when it has answered, and then done. failureCount is the number of
// earlier passes in which they did not.
func (m *Maintainer) verifyShards(shards []wire.ShardID, failureCount int, onVerified func(wire.ShardID), done func()) {
	var failed []wire.ShardID
	rpc.RunParallel(len(shards), verifyParallelism, func(index int, done func(error)) {
		m.verifyShard(shards[index], func(isAnswered bool) {
			if isAnswered {
				onVerified(shards[index])
			} else {
				failed = append(failed, shards[index])
			}
			done(nil)
		})
	}, func(error) {
		if len(failed) == 0 {
			done()
		} else {
			delay := m.endpoint.DrawRetryDelay(verifyRetryDelay, failureCount+1)
			m.endpoint.Clock.RunAfter(delay, func() { m.verifyShards(failed, failureCount+1, onVerified, done) })
		}
	})
}

func (m *Maintainer) verifyShard(shard wire.ShardID, done func(isAnswered bool)) {
	m.getInventory(shard, "", 0, func(inventory *wire.InventoryReply) {
		if inventory == nil {
			m.objects.DropWaitingPuts(shard)
		} else if m.objects.VerifySequence(shard, inventory.Sequence) {
			m.restartRefill(shard)
		}
		if m.objects.NeedsRefill(shard) {
			m.RefillShard(shard)
		}
		done(inventory != nil)
	})
}

// IsVerified reports whether this process has compared its disk with its copy sequence in shard.
func (m *Maintainer) IsVerified(shard wire.ShardID) bool { return m.objects.IsVerified(shard) }

// ListRefillingShards returns the data shards whose copies this process has not yet verified or refilled.
func (m *Maintainer) ListRefillingShards() (shards []wire.ShardID) {
	for offset := range m.directory.GetShardCount() {
		if shard := wire.ShardID(offset + 1); !m.objects.IsVerified(shard) || m.objects.NeedsRefill(shard) || m.scrubCounts[shard] > 0 || m.endpoint.Disk.IsVerifying() {
			shards = append(shards, shard)
		}
	}
	return shards
}

// getInventory passes done nil if the shard does not answer.
func (m *Maintainer) getInventory(shard wire.ShardID, start string, pageCount uint8, done func(*wire.InventoryReply)) {
	m.groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassMaintenance, Deadline: m.newOperation(shard).Deadline,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			return &wire.InventoryRequest{Group: group, Start: start, PageCount: pageCount}
		},
		Done: func(reply wire.Value) {
			inventory, _ := reply.(*wire.InventoryReply)
			done(inventory)
		},
	})
}

func (m *Maintainer) handleInventory(caller rpc.Caller, request *wire.InventoryRequest) {
	m.store.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		reply := &wire.InventoryReply{Sequence: state.GetCommittedCopySequence(caller.Node)}
		if request.PageCount > 0 {
			view := state.GetView(request.Start, int(request.PageCount), 0)
			reply.Held, reply.End = pstore.ListHeldRecords(view.Records, caller.Node), view.End
			for _, record := range view.Records {
				reply.RecentKeys = append(reply.RecentKeys, record.Key)
			}
			reply.Pages = slices.DeleteFunc(view.Pages, func(page wire.Page) bool { return page.RecordCount == 0 })
		}
		caller.Reply(reply)
	})
}
