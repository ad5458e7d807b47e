package client

import (
	"net"
	"slices"
	"sync"
	"time"
)

// pendingAttempt is an attempt that has a connection.
type pendingAttempt struct {
	call       *call
	connection net.Conn
	startedAt  time.Time
}

// pendingAttempts holds the attempts in progress at one endpoint, oldest first.
type pendingAttempts struct {
	mutex    sync.Mutex
	attempts []*pendingAttempt
}

func (pending *pendingAttempts) addAttempt(call *call, connection net.Conn) *pendingAttempt {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	attempt := &pendingAttempt{call, connection, time.Now()}
	pending.attempts = append(pending.attempts, attempt)
	return attempt
}

func (pending *pendingAttempts) removeAttempt(attempt *pendingAttempt) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	index := slices.Index(pending.attempts, attempt)
	pending.attempts = slices.Delete(pending.attempts, index, index+1)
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

// findStalledStart returns the start of the newest attempt that has lasted for minAttemptDuration.
func (pending *pendingAttempts) findStalledStart() (startedAt time.Time, isFound bool) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	count, _ := slices.BinarySearchFunc(pending.attempts, time.Now().Add(-minAttemptDuration), func(attempt *pendingAttempt, limit time.Time) int {
		return attempt.startedAt.Compare(limit)
	})
	if count == 0 {
		return time.Time{}, false
	}
	return pending.attempts[count-1].startedAt, true
}
