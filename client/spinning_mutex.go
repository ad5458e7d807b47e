package client

import "sync"

// maxSpinCount takes about 20 µs, which is less than the wake-up of a goroutine on another processor.
const maxSpinCount = 20_000

// spinningMutex guards critical sections of a few microseconds that many processors enter. A sync.Mutex spins for under a
// microsecond, and not at all while other goroutines are runnable. Its waiters then sleep, and after a millisecond each
// Unlock waits for the wake-up of the next one. That halves the reads of a client. See journal/large-machines.md.
type spinningMutex struct{ sync.Mutex }

// Lock implements sync.Locker.
func (mutex *spinningMutex) Lock() {
	for range maxSpinCount {
		if mutex.TryLock() {
			return
		}
	}
	mutex.Mutex.Lock()
}
