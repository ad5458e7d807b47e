package pstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// syncWait delays the spares for holders that have received a large object. A spare replaces one stalled disk, but only
// adds load if all disks are slow. See journal/bug-import-on-saturated-disks.md.
type syncWait struct {
	startedAt time.Duration
	// syncDeadline is at 3/4 of the put's timeout, or at twice the time that half of the copies took if that is earlier.
	syncDeadline time.Duration
	spareTimer   env.Timer
}

func (p *put) isSyncing(holder *target) bool {
	return holder.isSource && !holder.isSynced && p.store.endpoint.Clock.Now() < p.syncDeadline
}

func (p *put) countSyncingTargets() (count int) {
	for _, holder := range p.targets {
		if p.isSyncing(holder) {
			count++
		}
	}
	return count
}

// scheduleSpares starts a round at syncDeadline, if the put waits for a sync.
func (p *put) scheduleSpares() {
	if p.cancelSpares(); p.countSyncingTargets() > 0 {
		clock := p.store.endpoint.Clock
		p.spareTimer = clock.RunAfter(p.syncDeadline-clock.Now(), p.race.FollowRedirect)
	}
}

func (p *put) cancelSpares() {
	if p.spareTimer != nil {
		p.spareTimer.Stop()
		p.spareTimer = nil
	}
}

// lowerSyncDeadline must be called after each increment of syncedCount.
func (p *put) lowerSyncDeadline() {
	if deadline := 2*p.store.endpoint.Clock.Now() - p.startedAt; p.syncedCount == (p.copyCount+1)/2 && deadline < p.syncDeadline {
		if p.syncDeadline = deadline; p.spareTimer != nil {
			p.scheduleSpares()
		}
	}
}
