package tstore

import "time"

// These apply from syncs of minSlowSync on. See journal/bug-restarts-on-slow-disks-stop-rotation.md.
const (
	minSlowSync = time.Second
	// A reply waits for a running sync, and then for its own. The asker's own reply precedes the others.
	replySyncCount, roundSyncCount = 2, 4
	// maxDeferredSyncCount bounds the time for which a member defers its Raise, in syncs since its restart.
	maxDeferredSyncCount = 20
)

// getSlowSync returns the mean duration of a sync, or zero if that is below minSlowSync.
func (r *recovery) getSlowSync() time.Duration {
	if mean := r.log.syncLatency.GetMean(); mean >= minSlowSync {
		return mean
	}
	return 0
}

func (r *recovery) getRoundTimeout() time.Duration {
	return roundTimeout + roundSyncCount*r.getSlowSync()
}

// isRotationOverdue uses the time of the draw, because the age of a group starts anew with each process.
func (r *recovery) isRotationOverdue() bool {
	maxAge := time.Duration(maxEpochShare * float64(r.directory.Catalog.Settings.EpochDuration))
	return r.endpoint.GetRecordedTime() > r.descriptor.DrawnAt.Add(maxAge)
}

// mayDeferRaise reports that a Raise may end the term of a leader before it can commit a seal.
func (r *recovery) mayDeferRaise() bool {
	return r.isRecovering && r.getAge() < maxDeferredSyncCount*r.getSlowSync() && r.isRotationOverdue()
}

// isRaiseDeferred reports that query has found enough current members for the group to rotate without this one.
func (r *recovery) isRaiseDeferred(query *recoveryTally) bool {
	return query.currentCount >= r.quorums.Handover && r.mayDeferRaise()
}

// needsSyncMeasurement reports that this process has synced no log yet, and that a slow disk may explain a delay.
func (r *recovery) needsSyncMeasurement() bool {
	return !r.hasMeasuredSync && r.log.syncLatency.GetMean() == 0 && (r.hasStartedQuery || r.isRotationOverdue())
}

// measureSync starts the rounds after one sync, or after roundTimeout.
func (r *recovery) measureSync() {
	startedAt := r.endpoint.Clock.Now()
	r.hasMeasuredSync, r.startAt = true, startedAt+roundTimeout
	r.log.writeCheckpoint(func() {
		if r.log.syncLatency.Observe(r.endpoint.Clock.Now() - startedAt); r.round == nil {
			r.startAt = r.endpoint.Clock.Now()
			r.listener.scheduleTimer()
		}
	})
}
