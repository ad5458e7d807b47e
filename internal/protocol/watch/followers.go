package watch

import (
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A follower gets a proof with the first results of a poll after heartbeatInterval, which saves the process a wake-up, or
	// else after maxHeartbeatInterval. It gets one with a change after minProofInterval. A watch ends if it has none for maxSilence.
	heartbeatInterval, maxHeartbeatInterval = 1450 * time.Millisecond, 1750 * time.Millisecond
	minProofInterval                        = 500 * time.Millisecond
	maxSilence                              = 2 * time.Second
	// sweepInterval is the granularity of those times.
	sweepInterval = 50 * time.Millisecond
	// A watch ends at an age from minLifetime to maxLifetime.
	minLifetime, maxLifetime = 25 * time.Minute, 30 * time.Minute
)

// follower is one watch.
type follower struct {
	sink                      api.Follower
	subscriptions             []subscription
	client                    *client
	poolIndex, connectionSize int
	// provenAt is when the follower got its last proof, or else startedAt.
	startedAt, provenAt, expiresAt time.Duration
	hasProof                       bool
	// element is in followerTable.heartbeats. It is nil once the watch has ended.
	element *list.Element
}

// subscription is one key of a follower.
type subscription struct {
	follower *follower
	key      *followedKey
	// index is the position in key.subscriptions.
	index   int
	keyHash wire.KeyHash
	// version is what the follower has, if hasVersion is set. With hasResumed, a claim or a read has shown it to be current.
	version                wire.Version
	hasVersion, hasResumed bool
}

// followerTable admits followers, and sends them changes and proofs.
//
// A follower gets nothing of a key before the key has a proof from after the follower's start. The follower may have
// seen a later state on another node, and an absent key has no version that would show that.
type followerTable struct {
	endpoint *rpc.Endpoint
	keys     *keyTable
	status   *api.WatchStatus
	pool     followerPool
	resume   resumeCodec
	// heartbeats has all followers in the order of provenAt. starting has those without a proof, and some that have ended.
	heartbeats list.List
	starting   []*follower
	// sweep, unless nil, runs refreshFollowers if no results arrive.
	sweep env.Timer
}

func (t *followerTable) addFollower(request api.WatchRequest) (stop func(), err error) {
	now := t.endpoint.Clock.Now()
	added := &follower{sink: request.Follower, connectionSize: request.ConnectionSize, startedAt: now, provenAt: now}
	if !t.admitFollower(added, request) {
		t.status.Refusals++
		return nil, api.ErrOverloaded
	}
	t.pool.addFollower(added, request.Client)
	for index := range added.subscriptions {
		if t.keys.subscribe(request.Keys[index].Key, &added.subscriptions[index]); added.subscriptions[index].hasResumed {
			t.status.ResumedKeys++
		}
	}
	added.expiresAt = now + minLifetime + t.endpoint.DrawDuration(maxLifetime-minLifetime-maxSilence)
	added.element, t.starting = t.heartbeats.PushBack(added), append(t.starting, added)
	t.limitMemory()
	if t.sweep == nil {
		t.scheduleSweep()
	}
	return func() { t.removeFollower(added) }, nil
}

// admitFollower makes room for added, and sets its subscriptions.
func (t *followerTable) admitFollower(added *follower, request api.WatchRequest) (isAdmitted bool) {
	// An eviction may drop a key or a history, so the subscriptions are prepared again after it.
	for {
		var readCount int
		added.subscriptions, readCount = t.prepareSubscriptions(added, request)
		if !t.keys.reader.coldReads.canAdmit(t.pool.clients[request.Client], readCount, maxColdReadWait) {
			return false
		}
		if t.pool.hasRoom(added.connectionSize) {
			return true
		}
		displaced := t.pool.selectDisplaced(request.Client)
		if displaced == nil {
			return false
		}
		t.evictFollower(displaced)
	}
}

// prepareSubscriptions also returns the number of keys that would get a first read.
func (t *followerTable) prepareSubscriptions(added *follower, request api.WatchRequest) (subscriptions []subscription, readCount int) {
	subscriptions, claims := make([]subscription, len(request.Keys)), request.Resume
	for index, watched := range request.Keys {
		hash, key := wire.HashKey(watched.Key), t.keys.byName[watched.Key]
		needsRead := key == nil || key.state == nil && key.isClean()
		isUnchanged := t.resume.takeClaim(&claims, t.keys.findShard(watched.Key), hash, watched.KnownVersion)
		// An absence is sent even if it is known. A client that repeats its first request, such as a browser's EventSource,
		// may have received a value since, and only version 0 can recur.
		subscriptions[index] = subscription{
			follower: added, keyHash: hash, version: watched.KnownVersion, hasVersion: watched.HasKnownVersion && watched.KnownVersion != 0,
			hasResumed: needsRead && isUnchanged && watched.HasKnownVersion,
		}
		if needsRead && !subscriptions[index].hasResumed {
			readCount++
		}
	}
	return subscriptions, readCount
}

func (t *followerTable) removeFollower(removed *follower) {
	if removed.element == nil {
		return
	}
	t.heartbeats.Remove(removed.element)
	t.pool.removeFollower(removed)
	for index := range removed.subscriptions {
		t.keys.unsubscribe(&removed.subscriptions[index])
	}
	removed.element, removed.subscriptions = nil, nil
}

func (t *followerTable) endFollower(ended *follower, err error, shard wire.ShardID) {
	t.removeFollower(ended)
	ended.sink.HandleEnd(err, shard)
}

func (t *followerTable) evictFollower(evicted *follower) {
	t.status.Evictions++
	t.endFollower(evicted, api.ErrOverloaded, 0)
}

// limitMemory frees a tenth more than it must, because the ranking visits every follower.
func (t *followerTable) limitMemory() {
	if t.keys.byteCount <= t.pool.maxKeyBytes {
		return
	}
	for _, evicted := range t.pool.listByMemory() {
		if t.keys.byteCount <= t.pool.maxKeyBytes/10*9 {
			return
		}
		t.evictFollower(evicted)
	}
}

// publishState follows a read of key.
func (t *followerTable) publishState(key *followedKey) {
	t.limitMemory()
	now := t.endpoint.Clock.Now()
	for _, subscribed := range key.subscriptions {
		if f := subscribed.follower; !f.hasProof || key.state != nil && subscribed.version != key.state.Version {
			t.refreshFollower(f, now, !f.hasProof || now-f.provenAt >= minProofInterval)
		}
	}
}

// refreshFollowers sends the first proofs and the heartbeats that are due, and ends the watches that cannot get one in time.
func (t *followerTable) refreshFollowers() {
	now := t.endpoint.Clock.Now()
	t.starting = slices.DeleteFunc(t.starting, func(f *follower) bool {
		if f.element != nil && !f.hasProof {
			t.refreshFollower(f, now, true)
		}
		return f.element == nil || f.hasProof
	})
	for element := t.heartbeats.Front(); element != nil && now-element.Value.(*follower).provenAt >= heartbeatInterval; {
		f := element.Value.(*follower)
		element = element.Next()
		if staleShard := t.refreshFollower(f, now, true); staleShard != 0 && now-f.provenAt >= maxSilence-sweepInterval {
			t.status.UnavailableCount++
			t.endFollower(f, api.ErrUnavailable, staleShard)
		} else if now >= f.expiresAt {
			t.endFollower(f, api.ErrMaxWatchAge, 0)
		}
	}
	t.scheduleSweep()
}

// refreshFollower sends f the states that it lacks, and with isProofDue a proof, if all keys have a recent one.
// Otherwise it returns the shard of the key with the oldest.
func (t *followerTable) refreshFollower(f *follower, now time.Duration, isProofDue bool) (staleShard wire.ShardID) {
	oldestAt := time.Duration(math.MaxInt64)
	for index := range f.subscriptions {
		subscribed := &f.subscriptions[index]
		key, at := subscribed.key, subscribed.key.getProof().at
		if at < f.startedAt || key.state == nil && !subscribed.hasResumed {
			at = 0
		} else if key.state != nil && (!subscribed.hasVersion || subscribed.version != key.state.Version) {
			subscribed.version, subscribed.hasVersion = key.state.Version, true
			t.status.Changes++
			f.sink.HandleChange(index, key.state)
		}
		if at < oldestAt {
			oldestAt, staleShard = at, key.shard.id
		}
	}
	if oldestAt < f.startedAt || now-oldestAt >= api.MaxProofAge {
		return staleShard
	}
	if isProofDue {
		f.provenAt, f.hasProof = now, true
		t.heartbeats.MoveToBack(f.element)
		f.sink.HandleCurrent(api.WatchProof{AsOf: oldestAt - f.startedAt, Resume: t.resume.encodeClaims(f.subscriptions)})
	}
	return 0
}

func (t *followerTable) scheduleSweep() {
	if t.sweep != nil {
		t.sweep.Stop()
		t.sweep = nil
	}
	if first := t.heartbeats.Front(); first != nil {
		delay := first.Value.(*follower).provenAt + maxHeartbeatInterval - t.endpoint.Clock.Now()
		t.sweep = t.endpoint.Clock.RunAfter(max(delay, sweepInterval), t.refreshFollowers)
	}
}
