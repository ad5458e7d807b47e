package client

import (
	"runtime"
	"sync"
)

// spinsPerProcessor takes about a microsecond. Each further processor may be ahead of a waiter.
const spinsPerProcessor = 640

var maxSpinCount = spinsPerProcessor * runtime.GOMAXPROCS(0)

// spinningMutex guards critical sections of a few microseconds that many processors enter. A sync.Mutex spins for under a
// microsecond, and not at all while other goroutines are runnable. Its waiters then sleep, and after a millisecond each
// Unlock waits for the wake-up of the next one. On 32 cores that halves a client's reads. See journal/large-machines.md.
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
