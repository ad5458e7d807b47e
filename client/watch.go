package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"
)

// statusCheckInterval bounds the delay of an Update after a suspension of the machine, which timers do not count.
const statusCheckInterval = time.Second

var errNoProof = errors.New("no node has proved in time that the keys are current")

// WatchStatus says whether the changes that a Watch has returned are complete.
type WatchStatus string

const (
	// StatusCurrent means that they include every change that was acknowledged over 3 s ago, or a later one.
	StatusCurrent WatchStatus = "current"
	// StatusDisconnected means that changes may be missing. The Watch reconnects by itself.
	StatusDisconnected WatchStatus = "disconnected"
)

// Change is the newest state of a key. Item is zero if the key is absent.
type Change struct {
	Key string
	Item
	IsAbsent bool
}

// Update is the difference from the previous Update of a Watch.
type Update struct {
	// Changes has at most one entry for each key.
	Changes []Change
	// Status includes Changes.
	Status WatchStatus
	// Cause explains StatusDisconnected.
	Cause error
	// GracePeriod is how much longer a copy without Changes is current, for a caller that may block while it applies them.
	GracePeriod time.Duration
}

// Watch follows a set of keys. A key's versions never decrease, and may be skipped: a slow caller gets only the newest
// value, so memory does not grow. It is safe for concurrent use, but only one goroutine should call Next.
type Watch struct {
	client  *Client
	ctx     context.Context
	cancel  context.CancelFunc
	wakeups chan struct{}
	clock   suspensionClock

	// mutex guards the remaining fields, the watched keys, and the proof of each batch.
	mutex   sync.Mutex
	batches []*watchBatch
	// pending has the keys with a change that Next has not returned. Meanwhile, returnedUntil limits the status.
	pending       []*watchedKey
	returnedUntil time.Duration
	// returnedStatus is empty before the first Update.
	returnedStatus WatchStatus
	// isUpdateDue is set once GetStatus has contradicted returnedStatus, so that the caller also learns of the recovery.
	isUpdateDue bool
}

// watchedKey is the newest state of a key that any stream has delivered.
type watchedKey struct {
	name string
	// version outlasts a deletion, because a later value of the same cluster must exceed it. It is zero before the first value.
	version   uint64
	clusterID string
	isAbsent  bool
	// pending is nil once Next has returned the state.
	pending *Change
}

// Watch follows keys until Close, with one connection for up to 32 of them. The Updates up to the first with
// StatusCurrent have the state of every key, except those whose entry in knownVersions is still current.
// knownVersions may be nil.
func (client *Client) Watch(keys []string, knownVersions map[string]uint64) (*Watch, error) {
	watch := &Watch{client: client, wakeups: make(chan struct{}, 1), clock: suspensionClock{origin: time.Now()}}
	watch.ctx, watch.cancel = context.WithCancel(client.lifetime)
	if err := watch.SetKeys(keys, knownVersions); err != nil {
		watch.Close()
		return nil, err
	}
	return watch, nil
}

// Close ends the connections. Next then returns ErrClosed.
func (watch *Watch) Close() { watch.cancel() }

// SetKeys replaces the set of keys. knownVersions applies to the added ones, and the status is StatusDisconnected until
// their state has arrived. No later Update has a removed key. After an error, the set is unchanged.
func (watch *Watch) SetKeys(keys []string, knownVersions map[string]uint64) error {
	if watch.ctx.Err() != nil {
		return ErrClosed
	}
	isListed := map[string]bool{}
	for _, key := range keys {
		if err := checkKey(key); err != nil {
			return err
		}
		isListed[key] = true
	}
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	isRemoved := func(key *watchedKey) bool { return !isListed[key.name] }
	watch.pending = slices.DeleteFunc(watch.pending, isRemoved)
	// A batch whose keys are unchanged keeps its stream.
	isWatched, previous := map[string]bool{}, watch.batches
	var keyLists [][]*watchedKey
	for _, batch := range previous {
		keyLists = append(keyLists, slices.DeleteFunc(slices.Clone(batch.keys), isRemoved))
		for _, key := range batch.keys {
			isWatched[key.name] = true
		}
	}
	index := 0
	for _, name := range keys {
		if isWatched[name] {
			continue
		}
		for index < len(keyLists) && !canAddKey(keyLists[index], name) {
			index++
		}
		if index == len(keyLists) {
			keyLists = append(keyLists, nil)
		}
		key := &watchedKey{name: name, version: knownVersions[name], clusterID: watch.client.cluster.getID()}
		keyLists[index], isWatched[name] = append(keyLists[index], key), true
	}
	watch.replaceBatches(keyLists)
	watch.sendWakeup()
	return nil
}

// replaceBatches takes the new keys of each batch, followed by those of further batches. It needs the mutex.
func (watch *Watch) replaceBatches(keyLists [][]*watchedKey) {
	var batches []*watchBatch
	for index, keys := range keyLists {
		var currentUntil time.Duration
		if index < len(watch.batches) {
			previous := watch.batches[index]
			if slices.Equal(previous.keys, keys) {
				batches = append(batches, previous)
				continue
			}
			previous.cancel()
			if !slices.ContainsFunc(keys, func(key *watchedKey) bool { return !slices.Contains(previous.keys, key) }) {
				currentUntil = previous.currentUntil
			}
		}
		if len(keys) > 0 {
			batches = append(batches, startWatchBatch(watch, keys, currentUntil))
		}
	}
	watch.batches = batches
}

// Next waits until a key or the status has changed. The first call waits up to 3 s for StatusCurrent. It returns only
// the error of ctx, after which it may be called again, or ErrClosed.
func (watch *Watch) Next(ctx context.Context) (Update, error) {
	timer := time.NewTimer(statusCheckInterval)
	defer timer.Stop()
	for watch.ctx.Err() == nil {
		update, delay := watch.takeUpdate()
		if delay == 0 {
			return update, nil
		}
		timer.Reset(delay)
		select {
		case <-watch.wakeups:
		case <-timer.C:
		case <-watch.ctx.Done():
		case <-ctx.Done():
			return Update{}, ctx.Err()
		}
	}
	return Update{}, ErrClosed
}

// GetStatus returns the status, at this instant, of the changes that Next has returned. A caller that is slow to call
// Next becomes StatusDisconnected.
func (watch *Watch) GetStatus() WatchStatus {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	if watch.clock.getTime() < watch.getReturnedUntil() && watch.ctx.Err() == nil {
		return StatusCurrent
	}
	watch.isUpdateDue = watch.returnedStatus == StatusCurrent
	return StatusDisconnected
}

// GetLastFailure returns the last reason for which the keys were not current, which may be newer than any Update.Cause.
func (watch *Watch) GetLastFailure() error {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	_, cause := watch.findOldestProof()
	return cause
}

// takeUpdate returns an update, or else the positive delay after which there may be one.
func (watch *Watch) takeUpdate() (update Update, delay time.Duration) {
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	until, cause := watch.findOldestProof()
	now := watch.clock.getTime()
	if update.Status, delay = StatusCurrent, until-now; delay <= 0 {
		update.Status, update.Cause, delay = StatusDisconnected, cause, statusCheckInterval
		if watch.returnedStatus == "" && now < maxProofAge {
			return Update{}, min(delay, maxProofAge-now)
		}
	}
	if update.Status == watch.returnedStatus && len(watch.pending) == 0 && !watch.isUpdateDue {
		return Update{}, min(delay, statusCheckInterval)
	}
	update.GracePeriod = max(watch.getReturnedUntil()-now, 0)
	for _, key := range watch.pending {
		update.Changes, key.pending = append(update.Changes, *key.pending), nil
	}
	watch.pending, watch.returnedStatus, watch.isUpdateDue = nil, update.Status, false
	return update, 0
}

// getReturnedUntil returns the time until which the changes that Next has returned are current. It needs the mutex.
func (watch *Watch) getReturnedUntil() time.Duration {
	until, _ := watch.findOldestProof()
	if len(watch.pending) > 0 {
		return min(until, watch.returnedUntil)
	}
	return until
}

// findOldestProof returns the time until which every batch is current, and why it may not be afterwards. It needs the mutex.
func (watch *Watch) findOldestProof() (currentUntil time.Duration, cause error) {
	currentUntil = math.MaxInt64
	for _, batch := range watch.batches {
		if batch.currentUntil < currentUntil {
			currentUntil, cause = batch.currentUntil, batch.lastFailure
		}
	}
	return currentUntil, cause
}

// applyChange reports false for a value that is older than the state of key. It needs the mutex.
func (watch *Watch) applyChange(key *watchedKey, change *Change) (isAccepted bool) {
	switch {
	case change.IsAbsent == key.isAbsent && (change.IsAbsent || change.Version == key.version):
		return true
	case !change.IsAbsent && change.Version <= key.version:
		return false
	}
	// An earlier proof may be from before key was added, and a later one includes change.
	watch.returnedUntil = watch.getReturnedUntil()
	if key.pending == nil {
		watch.pending = append(watch.pending, key)
	}
	key.version, key.isAbsent, key.pending = max(key.version, change.Version), change.IsAbsent, change
	watch.sendWakeup()
	return true
}

func (watch *Watch) sendWakeup() {
	select {
	case watch.wakeups <- struct{}{}:
	default:
	}
}
