package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	readerCount = 4
	// readBatchSize is the number of reads that share one wake-up of a reader and one task on the event loop.
	readBatchSize = 8
	// maxHeldReadBytes is the size of the values at which a reader delivers part of its batch.
	maxHeldReadBytes = 256 << 10
	// maxPendingReads is the number of unfinished reads at which Read fails with ErrTooManyReads.
	maxPendingReads = 1024
)

// ErrTooManyReads is the result of a read while the disk is behind. It says nothing about the key.
var ErrTooManyReads = errors.New("too many disk reads are queued")

type readRequest struct {
	key   []byte
	done  func(value []byte, err error)
	value []byte
	err   error
}

// Read implements env.Disk.
func (s *Store) Read(key []byte, done func(value []byte, err error)) {
	if s.pendingReadCount.Load() >= maxPendingReads {
		// done must not run inside this call, and must not wait for the disk.
		s.counters.refusedReads.Add(1)
		s.loop.RunAfterBatch(func() { done(nil, ErrTooManyReads) })
		return
	}
	s.pendingReadCount.Add(1)
	s.reads.add(readRequest{key: key, done: done})
}

func (s *Store) runReader() {
	for {
		requests := s.reads.take(readBatchSize)
		if requests == nil {
			return
		}
		deliveredCount, byteCount := 0, 0
		for index := range requests {
			request := &requests[index]
			if s.activeReads.tryStartRead(*request) {
				s.executeRead(request)
			} else {
				request.done = nil
			}
			if byteCount += len(request.value); byteCount >= maxHeldReadBytes || index == len(requests)-1 {
				s.deliverReads(requests[deliveredCount:index+1], byteCount)
				deliveredCount, byteCount = index+1, 0
			}
		}
	}
}

func (s *Store) executeRead(request *readRequest) {
	request.err = callRecovering(func() (err error) {
		request.value, err = s.getValue(request.key)
		return err
	})
	if request.err != nil && !errors.Is(request.err, env.ErrNotFound) {
		s.counters.failedReads.Add(1)
	}
	if pebble.IsCorruptionError(request.err) || s.checkUnreadableTable(request.err, false) {
		request.err = errors.Join(env.ErrDamaged, request.err)
	}
	for _, deferred := range s.activeReads.finishRead(request.key) {
		s.reads.add(deferred)
		s.reads.wakeWorker()
	}
}

// deliverReads skips the requests that were deferred, which have no done.
func (s *Store) deliverReads(requests []readRequest, byteCount int) {
	requests = slices.DeleteFunc(requests, func(request readRequest) bool { return request.done == nil })
	s.counters.reads.Add(uint64(len(requests)))
	s.loop.RunWithSize(byteCount, func() {
		s.pendingReadCount.Add(-int64(len(requests)))
		for _, request := range requests {
			request.done(request.value, request.err)
		}
		// The queue may share the array of requests, which would keep the values in memory.
		clear(requests)
	})
}

func (s *Store) getValue(key []byte) ([]byte, error) {
	value, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, env.ErrNotFound
	}
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	// Get reports an error in fetching the value only through the closer.
	if err := closer.Close(); err != nil {
		return nil, err
	}
	return value, nil
}

// Scan implements env.Disk. It returns an error of visit unchanged. Any other error is a failure of the store.
func (s *Store) Scan(prefix []byte, visit func(key, value []byte) error) error {
	lowerBound := []byte(max(string(prefix), firstUserKey))
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: getPrefixEnd(prefix)})
	if err != nil {
		return s.failScan(err)
	}
	// Only Pebble's steps recover from a panic. One in visit is a bug, which must not be reported as damage.
	for advance := iterator.First; ; advance = iterator.Next {
		var isValid bool
		var value []byte
		err := callRecovering(func() (err error) {
			if isValid = advance(); isValid {
				value, err = iterator.ValueAndErr()
			}
			return err
		})
		if err != nil {
			return s.failScan(err)
		}
		var visitErr error
		if isValid {
			visitErr = visit(bytes.Clone(iterator.Key()), bytes.Clone(value))
		}
		if !isValid || visitErr != nil {
			if err := iterator.Close(); err != nil {
				return s.failScan(err)
			}
			return visitErr
		}
	}
}

func (s *Store) failScan(err error) error {
	s.failure.fail(describeOpenError(err))
	return s.GetFailure()
}

// getPrefixEnd returns the least key that is greater than every key with prefix, or nil if there is none.
func getPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}
