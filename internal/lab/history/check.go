package history

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	defaultKeyTimeout = time.Minute
	// minParallelOperations is the size below which a history is checked on the calling goroutine.
	minParallelOperations = 20_000
	// parallelBucketCount is prime, so that the keys of one ReadPartition spread over all buckets.
	parallelBucketCount = 1021
)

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
//
// Each key first passes the direct checks, which name a violation. Its history is then reduced to an
// equivalent one, which Porcupine decides, or searchFrontier if it is too large for Porcupine.
func Check(operations []Operation, options Options) Result {
	options.KeyTimeout = cmp.Or(options.KeyTimeout, defaultKeyTimeout)
	if len(operations) < minParallelOperations {
		return checkBucket(operations, distributeByKey(operations, 1)[0], options)
	}
	buckets := distributeByKey(operations, parallelBucketCount)
	// The bucket of the hottest key takes longest, so it starts first.
	slices.SortStableFunc(buckets, func(a, b []operationReference) int { return cmp.Compare(len(b), len(a)) })
	results := make([]Result, len(buckets))
	var group errgroup.Group
	group.SetLimit(cmp.Or(options.WorkerCount, runtime.GOMAXPROCS(0)))
	for index, bucket := range buckets {
		group.Go(func() error {
			results[index] = checkBucket(operations, bucket, options)
			return nil
		})
	}
	_ = group.Wait() // No worker returns an error.
	var total Result
	for _, result := range results {
		total.Merge(result)
	}
	return total
}

// operationReference holds a key index above an index into the operations, so that it sorts by key.
type operationReference uint64

func (r operationReference) getKey() KeyIndex { return KeyIndex(r >> 32) }

func distributeByKey(operations []Operation, bucketCount uint32) [][]operationReference {
	sizes := make([]int, bucketCount)
	for index := range operations {
		sizes[uint32(operations[index].Key)%bucketCount]++
	}
	buckets := make([][]operationReference, bucketCount)
	for index, size := range sizes {
		buckets[index] = make([]operationReference, 0, size)
	}
	for index := range operations {
		key := operations[index].Key
		bucket := &buckets[uint32(key)%bucketCount]
		*bucket = append(*bucket, operationReference(key)<<32|operationReference(index))
	}
	return buckets
}

func checkBucket(operations []Operation, references []operationReference, options Options) Result {
	slices.Sort(references)
	result := Result{OperationCount: len(references)}
	var history keyHistory
	for len(references) > 0 {
		key := references[0].getKey()
		count := slices.IndexFunc(references, func(reference operationReference) bool { return reference.getKey() != key })
		if count < 0 {
			count = len(references)
		}
		history = keyHistory{
			key: key, clockError: options.ClockError, result: &result,
			operations: slices.Grow(history.operations[:0], count+1), writes: history.writes[:0], versioned: history.versioned[:0],
		}
		for _, reference := range references[:count] {
			history.operations = append(history.operations, operations[uint32(reference)])
		}
		if int(key) < options.PreloadedKeyCount {
			history.operations = append(history.operations, Operation{
				Key: key, Kind: KindPut, Value: PreloadedValueID, Call: minTime, Return: minTime, Outcome: OutcomeSaved, Phase: PhasePreload,
			})
		}
		history.countCoverage()
		history.checkKey(options.KeyTimeout)
		references = references[count:]
	}
	return result
}

func (h *keyHistory) countCoverage() {
	isWritten, hasFinalRead := false, false
	for index := range h.operations {
		operation := &h.operations[index]
		isWritten = isWritten || operation.Outcome == OutcomeSaved
		hasFinalRead = hasFinalRead || operation.Phase == PhaseFinalRead && !operation.IsWrite() && operation.IsSuccessful()
	}
	h.result.KeyCount++
	if isWritten {
		h.result.WrittenKeyCount++
		if hasFinalRead {
			h.result.FinalReadKeyCount++
		}
	}
}

func (h *keyHistory) checkKey(timeout time.Duration) {
	if !h.runDirectChecks() {
		h.result.ViolatedKeyCount++
		return
	}
	reduced := h.reduce()
	h.result.SearchedOperationCount += reduced.countOperations()
	porcupineVerdict := searchWithPorcupine(&reduced)
	if porcupineVerdict == verdictLinearizable {
		h.result.LinearizableKeyCount++
		h.result.PorcupineKeyCount++
		return
	}
	// After a refutation by Porcupine, this search only supplies the operation to report.
	switch frontierVerdict, stoppedAt := searchFrontier(&reduced, timeout); {
	case frontierVerdict == verdictNotLinearizable:
		h.result.ViolatedKeyCount++
		h.reportViolation(classifyImpossibleOperation(stoppedAt), "no linearization includes this operation and all that returned before it", stoppedAt)
	case porcupineVerdict == verdictNotLinearizable:
		h.result.ViolatedKeyCount++
		h.reportViolation(ViolationNotLinearizable, "Porcupine found no linearization")
	case frontierVerdict == verdictLinearizable:
		h.result.LinearizableKeyCount++
	default:
		h.result.InconclusiveKeyCount++
		h.result.addInconclusiveExample(h.key)
	}
}
