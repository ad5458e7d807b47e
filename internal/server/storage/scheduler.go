package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// serialScheduler runs one compaction at a time. Pebble's default scheduler wakes every 100 ms to see whether
// the allowed concurrency has changed, which is most of an idle store's CPU time (journal/event-loop-and-storage.md).
type serialScheduler struct {
	// registration is read-locked during each call to database, which is nil after Unregister.
	registration sync.RWMutex
	database     pebble.DBForCompaction

	// mutex is ordered after the database's locks.
	mutex                 sync.Mutex
	isGranted, hasRefused bool
}

var (
	_ pebble.CompactionScheduler   = (*serialScheduler)(nil)
	_ pebble.CompactionGrantHandle = (*serialScheduler)(nil)
)

func (s *serialScheduler) Register(_ int, database pebble.DBForCompaction) {
	s.registration.Lock()
	defer s.registration.Unlock()
	s.database = database
}

func (s *serialScheduler) Unregister() { s.Register(0, nil) }

func (s *serialScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGranted {
		s.hasRefused = true
		return false, nil
	}
	s.isGranted = true
	return true, s
}

// Done passes the grant to the next compaction. The database does not ask again after a refusal, so a refusal
// during the offer repeats the offer.
func (s *serialScheduler) Done() {
	s.registration.RLock()
	defer s.registration.RUnlock()
	for s.database != nil {
		if s.database.Schedule(s) || s.tryReleaseGrant() {
			return
		}
	}
}

func (s *serialScheduler) tryReleaseGrant() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isGranted, s.hasRefused = s.hasRefused, false
	return !s.isGranted
}

func (*serialScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*serialScheduler) Started()                                          {}
func (*serialScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*serialScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
