package watch

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// minBurstCount admits two followers with the most keys on an idle node.
	minBurstCount = 64
	// turnSize lets a typical follower's keys share one turn, so that later followers do not overtake it.
	turnSize = 8
	// saturationDelay is the wait for a running read to end.
	saturationDelay = 10 * time.Millisecond
)

// readQueue is a token bucket of reads that holds one second of its rate. Clients with waiting keys take turns.
// A key may wait for several clients, and the first turn starts its read.
//
// The bucket is never in debt, because that would stop every client. A cost that appears after a read has started joins
// the backlog of one client instead.
type readQueue struct {
	need        readNeed
	clock       env.Clock
	getRate     func() float64
	startRead   func(*followedKey)
	isSaturated func() bool

	// clients has those with a backlog, next turn first. count is the sum of those backlogs.
	clients []*client
	count   int
	// takenCount counts the keys of the current turn.
	takenCount int
	// freeCount is the content of the bucket at updatedAt.
	freeCount   float64
	updatedAt   time.Duration
	isScheduled bool
}

func (q *readQueue) addKey(key *followedKey, charged *client) {
	if q.openBacklog(charged).addKey(key) {
		q.count++
	}
}

// chargeReads makes charged spend its next turns on readCount reads that start nothing.
func (q *readQueue) chargeReads(charged *client, readCount int) {
	if readCount > 0 {
		q.openBacklog(charged).debt += readCount
		q.count += readCount
	}
}

// openBacklog gives charged a turn. The caller must leave the backlog with an element.
func (q *readQueue) openBacklog(charged *client) *keyBacklog {
	if charged.backlogs[q.need] == nil {
		charged.backlogs[q.need], q.clients = new(keyBacklog), append(q.clients, charged)
	}
	if !q.isScheduled {
		q.isScheduled = true
		q.clock.RunAfterBatch(q.startReads)
	}
	return charged.backlogs[q.need]
}

// canAdmit reports whether addedCount more keys of a client would get their turns within maxWait. asking may be nil.
func (q *readQueue) canAdmit(asking *client, addedCount int, maxWait time.Duration) bool {
	rate, freeCount := q.refillBucket()
	ownCount := addedCount
	if asking != nil {
		ownCount += asking.getBacklog(q.need)
	}
	turnCount := (ownCount + turnSize - 1) / turnSize
	aheadCount := min(q.count+addedCount, ownCount+len(q.clients)*turnCount*turnSize)
	return addedCount == 0 || !q.isSaturated() && float64(aheadCount) <= freeCount+rate*maxWait.Seconds()
}

func (q *readQueue) refillBucket() (rate, freeCount float64) {
	now, rate := q.clock.Now(), q.getRate()
	q.freeCount, q.updatedAt = min(q.freeCount+rate*(now-q.updatedAt).Seconds(), max(rate, minBurstCount)), now
	return rate, q.freeCount
}

func (q *readQueue) startReads() {
	for len(q.clients) > 0 {
		if q.isSaturated() {
			q.clock.RunAfter(saturationDelay, q.startReads)
			return
		}
		if rate, freeCount := q.refillBucket(); freeCount < 1 {
			q.clock.RunAfter(time.Duration((1-freeCount)/rate*float64(time.Second))+time.Millisecond, q.startReads)
			return
		}
		if key := q.takeKey(); key == nil {
			q.freeCount--
		} else if key.need == q.need && !key.isBusy {
			q.freeCount--
			q.startRead(key)
		}
	}
	q.isScheduled = false
}

// takeKey returns nil for one read of a debt.
func (q *readQueue) takeKey() *followedKey {
	next := q.clients[0]
	key := next.backlogs[q.need].takeKey()
	if q.count, q.takenCount = q.count-1, q.takenCount+1; q.takenCount < turnSize && next.getBacklog(q.need) > 0 {
		return key
	}
	q.clients[0], q.clients, q.takenCount = nil, q.clients[1:], 0
	if next.getBacklog(q.need) > 0 {
		q.clients = append(q.clients, next)
	} else {
		next.backlogs[q.need] = nil
		next.removeIfIdle()
	}
	return key
}

// keyBacklog is a queue of distinct keys, so the many followers of one key behind one address count once.
type keyBacklog struct {
	keys     []*followedKey
	isQueued map[*followedKey]bool
	// debt is a number of reads, which precede keys.
	debt int
}

func (b *keyBacklog) addKey(key *followedKey) (isNew bool) {
	if b.isQueued[key] {
		return false
	}
	if b.isQueued == nil {
		b.isQueued = map[*followedKey]bool{}
	}
	b.keys, b.isQueued[key] = append(b.keys, key), true
	return true
}

func (b *keyBacklog) takeKey() *followedKey {
	if b.debt > 0 {
		b.debt--
		return nil
	}
	key := b.keys[0]
	b.keys[0], b.keys = nil, b.keys[1:]
	delete(b.isQueued, key)
	return key
}
