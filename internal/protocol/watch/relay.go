package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// batchDelay collects the polls of one tick, which leave their nodes within pollSpread.
	batchDelay = pollSpread + 10*time.Millisecond
	// The results of a batch wait up to stragglerTimeout for its other shards, which then follow in a further message.
	stragglerTimeout = 120 * time.Millisecond
	// minMemberHedgeDelay exceeds the wait for a busy member's next barrier.
	minMemberHedgeDelay = 50 * time.Millisecond
	memberTimeout       = time.Second
	// maxRunningCalls bounds the requests for a shard that is slow or down.
	maxRunningCalls = 2
	// maxResultsSize keeps a message in datagrams.
	maxResultsSize = 12 << 10
)

// relay merges the polls of a bundle into batches. A poll joins only a batch that has not started, so each barrier that
// answers it starts after it arrived. A relay keeps nothing between batches.
type relay struct {
	endpoint *rpc.Endpoint
	selector *relaySelector
	groups   *groupclient.Client
	status   *api.WatchStatus
	// batchers is indexed by bundle, and runningCounts by shard.
	batchers      []rpc.Batcher[relayedPoll]
	runningCounts []int
	latency       hedging.Latency
}

type relayedPoll struct {
	from    wire.NodeID
	request *wire.PollRequest
}

// pollBatch is one request to each shard that any of its polls names.
type pollBatch struct {
	relay *relay
	polls []relayedPoll
	// results has those that have not been sent. timer runs while it is not empty.
	results      map[wire.ShardID]*shardResult
	timer        env.Timer
	pendingCount int
}

func startRelay(endpoint *rpc.Endpoint, selector *relaySelector, groups *groupclient.Client, status *api.WatchStatus) {
	r := &relay{
		endpoint: endpoint, selector: selector, groups: groups, status: status, batchers: make([]rpc.Batcher[relayedPoll], selector.bundleCount),
		runningCounts: make([]int, selector.directory.GetShardCount()+1), latency: hedging.Latency{Minimum: minMemberHedgeDelay, DeviationCount: 2},
	}
	for bundle := range r.batchers {
		// With skewed clocks, polls arrive all the time. Interval then bounds the cost.
		r.batchers[bundle] = rpc.Batcher[relayedPoll]{
			Clock: endpoint.Clock, IdleDelay: batchDelay, Interval: pollInterval / 2, MaxRunning: math.MaxInt,
			RunBatch: func(polls []relayedPoll) { r.runBatch(bundleIndex(bundle), polls) },
		}
	}
	rpc.Handle(endpoint, r.handlePoll)
}

func (r *relay) handlePoll(caller rpc.Caller, request *wire.PollRequest) {
	if len(request.Shards) == 0 || len(request.Shards) > maxBundleSize {
		return
	}
	if shard := request.Shards[0].Shard; r.selector.directory.HasShard(shard) && shard != wire.SystemShard {
		r.status.RelayedPolls++
		r.batchers[r.selector.getBundle(shard)].Add(relayedPoll{caller.Node, request})
	}
}

func (r *relay) runBatch(bundle bundleIndex, polls []relayedPoll) {
	defer r.batchers[bundle].FinishBatch()
	first, last := r.selector.getShardRange(bundle)
	positions := make([][]wire.ChangePosition, last-first+1)
	for _, poll := range polls {
		for _, known := range poll.request.Shards {
			if known.Shard >= first && known.Shard <= last && !slices.Contains(positions[known.Shard-first], known.Position) {
				positions[known.Shard-first] = append(positions[known.Shard-first], known.Position)
			}
		}
	}
	// The extra count keeps a call that fails at once from completing the batch.
	batch := &pollBatch{relay: r, polls: polls, results: map[wire.ShardID]*shardResult{}, pendingCount: 1}
	for offset, since := range positions {
		if shard := first + wire.ShardID(offset); len(since) > 0 && r.runningCounts[shard] < maxRunningCalls {
			slices.SortFunc(since, func(one, other wire.ChangePosition) int { return cmp.Compare(one.Sequence, other.Sequence) })
			batch.askShard(shard, since)
		}
	}
	batch.finishCall()
}

func (b *pollBatch) askShard(shard wire.ShardID, since []wire.ChangePosition) {
	r := b.relay
	r.runningCounts[shard]++
	b.pendingCount++
	r.groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassRead, Deadline: r.endpoint.Clock.Now() + memberTimeout + r.endpoint.RoundTrip.GetFarthestDistance(), Latency: &r.latency,
		BuildRequest: func(group wire.GroupAddress) wire.Value { return &wire.ChangedKeysRequest{Group: group, Since: since} },
		Done: func(body wire.Value) {
			r.runningCounts[shard]--
			if changes, isAnswer := body.(*wire.ChangedKeys); isAnswer && changes.Shard == shard {
				b.results[shard] = &shardResult{changes: changes}
			}
			b.finishCall()
		},
	})
}

func (b *pollBatch) finishCall() {
	switch b.pendingCount--; {
	case len(b.results) == 0:
	case b.pendingCount == 0:
		b.sendResults()
	case b.timer == nil:
		b.timer = b.relay.endpoint.Clock.RunAfter(stragglerTimeout, b.sendResults)
	}
}

// sendResults gives each poll only the changes after its own positions.
func (b *pollBatch) sendResults() {
	if b.timer != nil {
		b.timer.Stop()
	}
	for _, poll := range b.polls {
		parts, size := make([]wire.ChangedKeys, 0, len(b.results)), 0
		for _, known := range poll.request.Shards {
			result := b.results[known.Shard]
			if result == nil {
				continue
			}
			part := result.selectChanges(&known)
			if size += len(part.Hashes); size > maxResultsSize && len(parts) > 0 {
				b.sendParts(poll, parts)
				parts, size = nil, len(part.Hashes)
			}
			parts = append(parts, part)
		}
		if len(parts) > 0 {
			b.sendParts(poll, parts)
		}
	}
	clear(b.results)
	b.timer = nil
}

func (b *pollBatch) sendParts(poll relayedPoll, parts []wire.ChangedKeys) {
	b.relay.endpoint.SendEnvelope(poll.from, wire.Envelope{Class: wire.ClassRead, IsReply: true, Body: &wire.PollResults{ID: poll.request.ID, Shards: parts}})
}
