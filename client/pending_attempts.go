package client

import (
	"net"
	"slices"
	"sync"
	"time"
)

// stallTimeout is the time without a response after which the attempts that occupy all slots of an endpoint count as lost.
const stallTimeout = 200 * time.Millisecond

// A reachable node responds within responseTimeout, with an error if it cannot answer.
const responseTimeout = 2 * time.Second

// pendingAttempt is an attempt that has a connection.
type pendingAttempt struct {
	call       *call
	connection net.Conn
	startedAt  time.Time
	// isReplaceable is set for a first attempt without a large body. isReplaced adds that its hedge has waited for a slot.
	isReplaceable, isReplaced bool
}

// pendingAttempts holds the attempts in progress at one endpoint, oldest first.
type pendingAttempts struct {
	mutex    sync.Mutex
	attempts []*pendingAttempt
	// These describe the last attempt that has had a response.
	lastResponseAt, lastRequestAt time.Time
}

func (pending *pendingAttempts) addAttempt(call *call, reply *reply, connection net.Conn) *pendingAttempt {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	attempt := &pendingAttempt{call: call, connection: connection, startedAt: time.Now()}
	attempt.isReplaceable = reply.index == 0 && reply.upload == nil
	pending.attempts = append(pending.attempts, attempt)
	return attempt
}

func (pending *pendingAttempts) removeAttempt(attempt *pendingAttempt, hasResponse bool) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if hasResponse {
		pending.lastResponseAt, pending.lastRequestAt = time.Now(), attempt.startedAt
	}
	index := slices.Index(pending.attempts, attempt)
	pending.attempts = slices.Delete(pending.attempts, index, index+1)
}

func (pending *pendingAttempts) listConnections(call *call) (connections []net.Conn) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	for _, attempt := range pending.attempts {
		if attempt.call == call {
			connections = append(connections, attempt.connection)
		}
	}
	return connections
}

// expireLosingAttempts times out each attempt whose call has ended with another's answer.
func (pending *pendingAttempts) expireLosingAttempts() {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	for _, attempt := range pending.attempts {
		if attempt.call.isStopped() && attempt.call.answer != nil {
			_ = attempt.connection.SetDeadline(attempt.startedAt) // A closed connection ends the attempt too.
		}
	}
}

// expireReplacedAttempts records that a hedge of waitingCall waits for a slot. After stallTimeout without a response, it times out
// each replaced attempt that a later one has overtaken.
func (pending *pendingAttempts) expireReplacedAttempts(waitingCall *call) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	// In an overload, hedges hold slots too, and an expired attempt would only add a connection.
	isStalled := time.Since(pending.lastResponseAt) >= stallTimeout &&
		!slices.ContainsFunc(pending.attempts, func(attempt *pendingAttempt) bool { return !attempt.isReplaceable })
	for _, attempt := range pending.attempts {
		attempt.isReplaced = attempt.isReplaced || attempt.isReplaceable && attempt.call == waitingCall
		if isStalled && attempt.isReplaced && !attempt.startedAt.After(pending.lastRequestAt) && attempt.call.downloadCount.Load() == 0 {
			_ = attempt.connection.SetDeadline(attempt.startedAt) // A closed connection ends the attempt too.
		}
	}
}

// findStalledStart returns the start of the newest attempt that has lasted for responseTimeout.
func (pending *pendingAttempts) findStalledStart() (startedAt time.Time, isFound bool) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	count, _ := slices.BinarySearchFunc(pending.attempts, time.Now().Add(-responseTimeout), func(attempt *pendingAttempt, limit time.Time) int {
		return attempt.startedAt.Compare(limit)
	})
	if count == 0 {
		return time.Time{}, false
	}
	return pending.attempts[count-1].startedAt, true
}
