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
	verifyParallelism = 8
	verifyRetryDelay  = 200 * time.Millisecond
	// maxVerifyInterval is the interval of later comparisons. A random delay of up to the same length is added.
	maxVerifyInterval = 5 * time.Minute
	// minVerifyIntervalPerShard, times the shard count, takes precedence. It bounds a node's rate of those comparisons.
	minVerifyIntervalPerShard = 2 * time.Second
	// refreshTimeout bounds the delay that RefreshVerification adds to a node's report.
	refreshTimeout = 250 * time.Millisecond
)

// Verifier compares this node's disk with its committed copy sequences, which reads no page.
type Verifier struct {
	endpoint      *rpc.Endpoint
	directory     *directory.Directory
	objects       *pstore.Store
	groups        *groupclient.Client
	refiller      *Refiller
	reverifyDelay time.Duration
	// nextRefreshAt limits the rate of RefreshVerification.
	nextRefreshAt time.Duration
}

// NewVerifier returns a Verifier that reports to refiller. reverifyDelay must let every rewrite commit that has a copy
// sequence of the previous process.
func NewVerifier(refiller *Refiller, groups *groupclient.Client, reverifyDelay time.Duration) *Verifier {
	v := &Verifier{endpoint: refiller.endpoint, directory: refiller.directory, objects: refiller.objects, groups: groups, refiller: refiller, reverifyDelay: reverifyDelay}
	v.objects.OnUnverifiedPut = func(shard wire.ShardID) { v.verifyShard(shard, func(bool) {}) }
	return v
}

// StartVerification compares this node's disk with its copy sequence in every shard, now, after reverifyDelay
// and periodically, and refills the shards in which the disk is behind.
func (v *Verifier) StartVerification() {
	v.endpoint.Disk.SetDamageHandler(v.refiller.refillDamagedShards)
	v.verifyShards(v.listDataShards(), 0, v.refiller.startScrub, func() {
		jitter := v.endpoint.DrawDuration(v.endpoint.GetSpreadInterval())
		v.endpoint.Clock.RunAfter(v.reverifyDelay+jitter, func() { v.verifyShards(v.listDataShards(), 0, v.refiller.finishVerification, func() {}) })
	})
	for _, shard := range v.listDataShards() {
		v.schedulePeriodicVerification(shard, 2*v.reverifyDelay)
	}
}

// RefreshVerification repeats the comparison in each shard that is between its first and its second one, because a
// copy sequence of the previous process may have committed since. In a small cluster, where each copy matters, it does so in every shard.
// A shard that does not answer within refreshTimeout keeps its last result, as do all shards within rpc.Endpoint.GetSpreadInterval of the last call.
func (v *Verifier) RefreshVerification(done func()) {
	var shards []wire.ShardID
	isClusterSmall := len(v.directory.Catalog.Roster.Order) <= maxScrubbedCopyCount
	for offset := range v.directory.GetShardCount() {
		if shard := wire.ShardID(offset + 1); v.objects.IsVerified(shard) && (isClusterSmall || !v.objects.IsVerificationFinished(shard)) {
			shards = append(shards, shard)
		}
	}
	now := v.endpoint.Clock.Now()
	if len(shards) == 0 || now < v.nextRefreshAt {
		done()
		return
	}
	v.nextRefreshAt = now + v.endpoint.GetSpreadInterval()
	v.endpoint.Random.Shuffle(len(shards), func(first, second int) { shards[first], shards[second] = shards[second], shards[first] })
	isFinished := false
	finishRefresh := func() {
		if !isFinished {
			isFinished = true
			done()
		}
	}
	v.endpoint.Clock.RunAfter(refreshTimeout, finishRefresh)
	rpc.RunParallel(len(shards), verifyParallelism, func(index int, done func(error)) {
		if isFinished {
			done(nil)
		} else {
			v.verifyShard(shards[index], func(bool) { done(nil) })
		}
	}, func(error) { finishRefresh() })
}

// schedulePeriodicVerification finds the copy sequences of earlier processes that commit late, since no delay bounds a proposal.
func (v *Verifier) schedulePeriodicVerification(shard wire.ShardID, interval time.Duration) {
	interval = max(interval, time.Duration(v.directory.GetShardCount())*minVerifyIntervalPerShard)
	v.endpoint.Clock.RunAfter(interval+v.endpoint.DrawDuration(interval), func() {
		v.verifyShard(shard, func(bool) { v.schedulePeriodicVerification(shard, min(2*interval, maxVerifyInterval)) })
	})
}

// listDataShards returns the shards in random order, so that nodes that start together ask different groups.
func (v *Verifier) listDataShards() (shards []wire.ShardID) {
	for _, offset := range v.endpoint.Random.Perm(v.directory.GetShardCount()) {
		shards = append(shards, wire.ShardID(offset+1))
	}
	return shards
}

// verifyShards calls onVerified for each of shards when it has answered, and then done. failureCount is the number of
// earlier passes in which they did not.
func (v *Verifier) verifyShards(shards []wire.ShardID, failureCount int, onVerified func(wire.ShardID), done func()) {
	var failed []wire.ShardID
	rpc.RunParallel(len(shards), verifyParallelism, func(index int, done func(error)) {
		v.verifyShard(shards[index], func(isAnswered bool) {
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
			delay := v.endpoint.DrawRetryDelay(verifyRetryDelay, failureCount+1)
			v.endpoint.Clock.RunAfter(delay, func() { v.verifyShards(failed, failureCount+1, onVerified, done) })
		}
	})
}

func (v *Verifier) verifyShard(shard wire.ShardID, done func(isAnswered bool)) {
	requestCopySequence(v.endpoint, v.groups, shard, func(committed *wire.CopySequenceReply) {
		if committed == nil {
			v.objects.DropWaitingPuts(shard)
		} else {
			v.refiller.compareSequence(shard, committed.Sequence)
		}
		if v.objects.NeedsRefill(shard) {
			v.refiller.RefillShard(shard, "an earlier process has not finished its refill")
		}
		done(committed != nil)
	})
}

// IsVerified reports whether this process has compared its disk with its copy sequence in shard.
func (v *Verifier) IsVerified(shard wire.ShardID) bool { return v.objects.IsVerified(shard) }

// requestCopySequence passes done nil if the shard does not answer.
func requestCopySequence(endpoint *rpc.Endpoint, groups *groupclient.Client, shard wire.ShardID, done func(*wire.CopySequenceReply)) {
	groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassMaintenance, Deadline: endpoint.Clock.Now() + stepTimeout,
		BuildRequest: func(group wire.GroupAddress) wire.Value { return &wire.CopySequenceRequest{Group: group} },
		Done: func(reply wire.Value) {
			committed, _ := reply.(*wire.CopySequenceReply)
			done(committed)
		},
	})
}
