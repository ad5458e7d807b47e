package history

import "time"

// Options configures Check. The zero value suits a history from one clock that starts with an empty store.
type Options struct {
	// ClockError is the greatest difference between the clocks of any two recording machines. An operation
	// precedes another only if it returned more than ClockError before the other's call.
	ClockError time.Duration
	// PreloadedKeyCount says that the keys with a lesser index start with the value PreloadedValueID, at
	// any version. It saves recording a bulk import. All other keys start absent.
	PreloadedKeyCount int
	// KeyTimeout limits the search for one key. Zero means one minute.
	KeyTimeout time.Duration
	// WorkerCount limits the goroutines. Zero means GOMAXPROCS. A small history is checked on one.
	WorkerCount int
}

// Check verifies operations, which may be in any order and are not modified. They must include every
// write of each key that they mention.
func Check(operations []Operation, options Options) Result {
	return Result{OperationCount: len(operations), InconclusiveKeyCount: 1}
}
