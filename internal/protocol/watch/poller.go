package watch

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// pollSpread distributes the polls of one tick, so that they do not reach a relay in one burst.
	pollSpread = 30 * time.Millisecond
	// A poll is overdue after overdueDelay, plus the distances. That is just before the next tick.
	overdueDelay = pollInterval - 20*time.Millisecond
	// From doubledStandbyIndex on, a poll goes to two relays.
	doubledStandbyIndex = 2
)

// poller sends one poll in each tick for each bundle that has a followed key. It never hedges: the next tick goes to a
// standby if the last poll has failed, so congestion cannot multiply the polls. Late results still count.
type poller struct {
	// listShards returns the shards from first to last that have a followed key.
	listShards func(first, last wire.ShardID) []wire.PolledShard
	// onChanges receives the answer of one shard to a poll that was sent at sentAt. onResults follows those of a message.
	onChanges func(changes *wire.ChangedKeys, sentAt time.Duration)
	onResults func()

	endpoint *rpc.Endpoint
	selector *relaySelector
	status   *api.WatchStatus
	bundles  []polledBundle
	// polls has those that can still give a proof, oldest first.
	polls  []*poll
	lastID uint64
	offset time.Duration
}

type polledBundle struct {
	isPolling bool
	turn      uint64
	// standbyIndex selects the relay within turn. unjudged has the polls to that relay that were not overdue yet.
	standbyIndex int
	unjudged     []*poll
}

type poll struct {
	id                        uint64
	sentAt, overdueAt         time.Duration
	shardCount, answeredCount int
}

// hasSucceeded tolerates a few shards that are down, which no other relay would reach either.
func (p *poll) hasSucceeded() bool { return 4*p.answeredCount >= 3*p.shardCount }

func newPoller(endpoint *rpc.Endpoint, selector *relaySelector, status *api.WatchStatus) *poller {
	p := &poller{
		endpoint: endpoint, selector: selector, status: status, bundles: make([]polledBundle, selector.bundleCount),
		// The incarnation keeps the results for an earlier process from matching a poll of this one.
		lastID: uint64(endpoint.Incarnation) >> 1, offset: time.Duration(uint64(endpoint.Incarnation) >> 1 % uint64(pollSpread)),
	}
	rpc.Handle(endpoint, p.handleResults)
	return p
}

// startPolling takes a shard that has got its first followed key.
func (p *poller) startPolling(shard wire.ShardID) {
	if bundle := p.selector.getBundle(shard); !p.bundles[bundle].isPolling {
		p.bundles[bundle].isPolling = true
		p.scheduleTick(bundle)
	}
}

func (p *poller) scheduleTick(bundle bundleIndex) {
	_, elapsed := p.selector.getTick(bundle)
	p.endpoint.Clock.RunAfter(pollInterval-elapsed+p.offset, func() { p.runTick(bundle) })
}

func (p *poller) runTick(bundle bundleIndex) {
	now, state := p.endpoint.Clock.Now(), &p.bundles[bundle]
	p.polls = slices.DeleteFunc(p.polls, func(sent *poll) bool { return now-sent.sentAt > api.MaxProofAge })
	shards := p.listShards(p.selector.getShardRange(bundle))
	if len(shards) == 0 {
		*state = polledBundle{}
		return
	}
	p.updateRelay(bundle, now)
	p.lastID++
	sent, request := &poll{id: p.lastID, sentAt: now, shardCount: len(shards)}, &wire.PollRequest{ID: p.lastID, Shards: shards}
	getRelay := p.listRelays(shards[0].Shard)
	relays := []wire.NodeID{getRelay()}
	if state.standbyIndex >= doubledStandbyIndex && !p.endpoint.IsImpaired() && p.endpoint.GetBackoff() == 0 {
		relays = slices.Compact(append(relays, getRelay()))
	}
	for _, relay := range relays {
		p.status.Polls++
		p.endpoint.Notify(relay, wire.ClassRead, request)
	}
	roundTrips := &p.endpoint.RoundTrip
	sent.overdueAt = now + overdueDelay + roundTrips.GetDistance(relays[0]) + roundTrips.GetTypicalDistance() + p.endpoint.GetBackoff()
	p.polls, state.unjudged = append(p.polls, sent), append(state.unjudged, sent)
	p.scheduleTick(bundle)
}

// updateRelay moves to the relay of a new turn, or else to the next standby after a poll that has failed.
func (p *poller) updateRelay(bundle bundleIndex, now time.Duration) {
	state := &p.bundles[bundle]
	tick, _ := p.selector.getTick(bundle)
	state.unjudged = slices.DeleteFunc(state.unjudged, (*poll).hasSucceeded)
	if turn := p.selector.getTurn(bundle, tick); turn != state.turn {
		state.turn, state.standbyIndex, state.unjudged = turn, 0, nil
	} else if len(state.unjudged) > 0 && now >= state.unjudged[0].overdueAt {
		state.standbyIndex, state.unjudged = state.standbyIndex+1, nil
	}
}

// listRelays returns an iterator over the current relay for shard and its standbys.
func (p *poller) listRelays(shard wire.ShardID) (getNext func() wire.NodeID) {
	bundle := p.selector.getBundle(shard)
	turn, standbyIndex := p.bundles[bundle].turn, p.bundles[bundle].standbyIndex
	return func() wire.NodeID {
		standbyIndex++
		return p.selector.selectRelay(bundle, turn, standbyIndex-1)
	}
}

func (p *poller) handleResults(_ rpc.Caller, results *wire.PollResults) {
	position := slices.IndexFunc(p.polls, func(sent *poll) bool { return sent.id == results.ID })
	if position < 0 {
		return
	}
	sent := p.polls[position]
	sent.answeredCount += len(results.Shards)
	for index := range results.Shards {
		p.onChanges(&results.Shards[index], sent.sentAt)
	}
	p.onResults()
}
