package storage

import "sync"

// activeReads keeps the reads of one key from occupying several readers. Pebble takes over 10 s to report a damaged
// block of 1 MiB, because it searches for a flipped bit.
type activeReads struct {
	mutex sync.Mutex
	// deferred has an entry for each key that is being read, with the requests that wait for that read.
	deferred map[string][]readRequest
}

// tryStartRead reports whether request may run now. Otherwise finishRead returns it.
func (a *activeReads) tryStartRead(request readRequest) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	requests, isActive := a.deferred[string(request.key)]
	if isActive {
		requests = append(requests, request)
	}
	a.deferred[string(request.key)] = requests
	return !isActive
}

func (a *activeReads) finishRead(key []byte) []readRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	requests := a.deferred[string(key)]
	delete(a.deferred, string(key))
	return requests
}
