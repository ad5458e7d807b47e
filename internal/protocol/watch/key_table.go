package watch

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// keyOverhead approximates the memory of a followedKey and its encoded event, without the key and the value.
	keyOverhead = 512
	// rereadDelay follows a read that has failed.
	rereadDelay = 200 * time.Millisecond
	// filterDuration is how long the polls of a shard have a filter after it was last needed.
	filterDuration = 3 * time.Second
)

// followedKey is what a node knows of a key that has a follower. It has one read at a time, so its states are in order.
//
// A key is **clean** while it neither needs a read nor has one. No poll has then listed it since its last read started, so
// the proof of its shard covers it: that read saw every change up to the position that the shard had at its start.
type followedKey struct {
	name  string
	shard *followedShard
	// index is the position in shard.keys, or -1 after the removal.
	index         int
	addedAt       time.Duration
	subscriptions []*subscription
	// state is nil before the first read, and while every follower has resumed.
	state *api.KeyState
	// ownProof counts while the key is not clean.
	ownProof  proof
	byteCount int
	need      readNeed
	// isBusy is set during a read, and during the delay after one that has failed.
	isBusy bool
}

// readNeed says whether a key needs a read that has not started, and which budget pays for it.
type readNeed uint8

const (
	needsNoRead readNeed = iota
	// needsColdRead is for a key that has probably not changed, or that only this node reads now.
	needsColdRead
	// needsChangeRead is for a key that a poll has listed, which many nodes may read at once.
	needsChangeRead
)

func (k *followedKey) isClean() bool { return k.need == needsNoRead && !k.isBusy }

// getProof returns the proof of state, or without one that of the versions with which the followers have resumed.
func (k *followedKey) getProof() proof {
	if k.isClean() && k.shard.proof.at > k.ownProof.at {
		return k.shard.proof
	}
	return k.ownProof
}

// confirmVersion reports whether every follower has version. They then count as resumed.
func (k *followedKey) confirmVersion(version wire.Version) bool {
	if slices.ContainsFunc(k.subscriptions, func(other *subscription) bool { return !other.hasVersion || other.version != version }) {
		return false
	}
	for _, subscribed := range k.subscriptions {
		subscribed.hasResumed = true
	}
	return true
}

// selectClient returns the follower's client that has the least backlog, so that no flood delays a key that it shares.
func (k *followedKey) selectClient(need readNeed) *client {
	selected := k.subscriptions[0].follower.client
	for _, other := range k.subscriptions[1:] {
		if selected.getBacklog(need) == 0 {
			break
		}
		if other.follower.client.getBacklog(need) < selected.getBacklog(need) {
			selected = other.follower.client
		}
	}
	return selected
}

// followedShard has the followed keys of one shard, and what the polls have shown.
type followedShard struct {
	id wire.ShardID
	// proof covers the clean keys. It is zero before the first answer.
	proof       proof
	history     changeHistory
	filterUntil time.Duration
	// hashes has the indexes of keys. A scan of it is cheaper than an index, which chosen collisions could degrade.
	keys   []*followedKey
	hashes []shortHash
}

// keyTable keeps the states of the followed keys current.
type keyTable struct {
	// onState runs after each read of a key.
	onState func(*followedKey)

	clock        env.Clock
	reader       *keyReader
	startPolling func(wire.ShardID)
	byName       map[string]*followedKey
	// shards is indexed by ID. An element is nil while the shard has no followed key.
	shards    []*followedShard
	byteCount int
}

func newKeyTable(clock env.Clock, shardCount int, reader *keyReader, startPolling func(wire.ShardID)) *keyTable {
	t := &keyTable{clock: clock, reader: reader, startPolling: startPolling, byName: map[string]*followedKey{}, shards: make([]*followedShard, shardCount+1)}
	reader.startRead = t.startRead
	return t
}

// findShard returns nil if the shard of name has no followed key.
func (t *keyTable) findShard(name string) *followedShard {
	return t.shards[wire.GetShard(name, len(t.shards)-1)]
}

// subscribe adds added to the key name. Unless the subscription has resumed, a key without a state gets a read.
func (t *keyTable) subscribe(name string, added *subscription) {
	key := t.byName[name]
	if key == nil {
		key = t.addKey(name)
	}
	added.key, added.index, key.subscriptions = key, len(key.subscriptions), append(key.subscriptions, added)
	if key.state == nil && !added.hasResumed && key.isClean() {
		t.requireRead(key, needsColdRead)
	} else if key.need != needsNoRead && !key.isBusy {
		// The key may wait behind the keys of another client.
		t.reader.enqueueKey(key, added.follower.client)
	}
}

func (t *keyTable) addKey(name string) *followedKey {
	id := wire.GetShard(name, len(t.shards)-1)
	if t.shards[id] == nil {
		t.shards[id] = &followedShard{id: id}
		t.startPolling(id)
	}
	shard := t.shards[id]
	key := &followedKey{name: name, shard: shard, index: len(shard.keys), addedAt: t.clock.Now()}
	shard.keys, shard.hashes, t.byName[name] = append(shard.keys, key), append(shard.hashes, getShortHash(wire.HashKey(name))), key
	t.chargeKey(key, 0)
	return key
}

// chargeKey allows for the encoding of the key and of a value of valueSize.
func (t *keyTable) chargeKey(key *followedKey, valueSize int) {
	byteCount := keyOverhead + len(key.name) + (len(key.name)+valueSize)*3/2
	t.byteCount, key.byteCount = t.byteCount+byteCount-key.byteCount, byteCount
}

func (t *keyTable) unsubscribe(removed *subscription) {
	key, shard := removed.key, removed.key.shard
	if key.subscriptions = removeAt(key.subscriptions, removed.index); removed.index < len(key.subscriptions) {
		key.subscriptions[removed.index].index = removed.index
	}
	if len(key.subscriptions) > 0 {
		return
	}
	if shard.keys, shard.hashes = removeAt(shard.keys, key.index), removeAt(shard.hashes, key.index); key.index < len(shard.keys) {
		shard.keys[key.index].index = key.index
	}
	delete(t.byName, key.name)
	t.byteCount, key.index, key.need, key.state = t.byteCount-key.byteCount, -1, needsNoRead, nil
	if len(shard.keys) == 0 {
		t.shards[shard.id] = nil
	}
}

// removeAt moves the last element to index.
func removeAt[Element any](elements []Element, index int) []Element {
	lastIndex := len(elements) - 1
	elements[index] = elements[lastIndex]
	clear(elements[lastIndex:])
	return elements[:lastIndex]
}

func (t *keyTable) listShards(first, last wire.ShardID) (listed []wire.PolledShard) {
	for _, shard := range t.shards[first : last+1] {
		if shard == nil {
			continue
		}
		polled := wire.PolledShard{Shard: shard.id, Position: shard.proof.position, KeyCount: uint32(len(shard.keys))}
		if t.clock.Now() < shard.filterUntil {
			for _, hash := range shard.hashes {
				polled.Filter = appendHash(polled.Filter, hash)
			}
		}
		listed = append(listed, polled)
	}
	return listed
}

// applyChanges takes an answer to a poll that was sent at sentAt. Answers may arrive in any order, and repeatedly.
func (t *keyTable) applyChanges(changes *wire.ChangedKeys, sentAt time.Duration) {
	if int(changes.Shard) >= len(t.shards) || t.shards[changes.Shard] == nil {
		return
	}
	shard := t.shards[changes.Shard]
	if changes.Form != wire.ListLast {
		shard.filterUntil = t.clock.Now() + filterDuration
	}
	next := proof{at: max(sentAt, shard.proof.at), position: changes.Position}
	encoded, isComplete := selectHashes(changes, shard.proof.position)
	switch {
	case changes.Form == wire.ListWithheld, !isComplete && sentAt <= shard.proof.at:
		return
	case !isComplete:
		t.recordGap(shard, changes.Position, 0)
	case changes.Position.Sequence <= shard.proof.position.Sequence:
		next.position = shard.proof.position
	case changes.Form == wire.ListFiltered:
		// The filter lacked the keys that were added after the poll.
		t.recordGap(shard, changes.Position, sentAt)
		t.readListedKeys(shard, decodeHashes(encoded))
	default:
		hashes := decodeHashes(encoded)
		shard.history.appendHashes(t.clock.Now(), shard.proof.position.Sequence, hashes)
		t.readListedKeys(shard, hashes)
	}
	shard.proof = next
}

// recordGap takes unlisted changes up to position, which may be of any key that was added from addedSince on.
func (t *keyTable) recordGap(shard *followedShard, position wire.ChangePosition, addedSince time.Duration) {
	shard.history.restart(position.Sequence)
	for _, key := range shard.keys {
		if key.addedAt >= addedSince {
			t.requireRead(key, needsColdRead)
		}
	}
}

// readListedKeys sorts hashes.
func (t *keyTable) readListedKeys(shard *followedShard, hashes []shortHash) {
	slices.Sort(hashes)
	for index, hash := range shard.hashes {
		if _, isListed := slices.BinarySearch(hashes, hash); isListed {
			t.requireRead(shard.keys[index], needsChangeRead)
		}
	}
}

// requireRead must precede the advance of the shard's proof. The read starts later, and so sees the shard's new position.
func (t *keyTable) requireRead(key *followedKey, need readNeed) {
	if key.ownProof = key.getProof(); need <= key.need {
		return
	}
	if key.need = need; !key.isBusy {
		t.enqueueKey(key)
	}
}

func (t *keyTable) enqueueKey(key *followedKey) { t.reader.enqueueKey(key, key.selectClient(key.need)) }

func (t *keyTable) startRead(key *followedKey) {
	need, started := key.need, proof{at: t.clock.Now(), position: key.shard.proof.position}
	key.need, key.isBusy = needsNoRead, true
	t.reader.readKey(key, need, func(state *api.KeyState, hasSucceeded bool) {
		switch {
		case key.index < 0:
		case !hasSucceeded:
			key.need = max(key.need, need)
			t.clock.RunAfter(rereadDelay, func() { t.finishRead(key) })
		default:
			if state != key.state {
				key.state = state
				t.chargeKey(key, len(state.Value))
			}
			key.ownProof = started
			t.finishRead(key)
			t.onState(key)
		}
	})
}

func (t *keyTable) finishRead(key *followedKey) {
	if key.isBusy = false; key.need != needsNoRead {
		t.enqueueKey(key)
	}
}
