package restore

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A reset loses the results of write IDs, so it must expire each of them, also those from a clock that is ahead.
// The catalog therefore has the greatest lead of any ID before a shard gets that ID, and FenceShard waits that long.
const (
	// minWriteIDLead needs no record.
	minWriteIDLead = 2 * time.Second
	// maxLeadConflicts bounds the repetitions of a commit that another change of the catalog has preceded.
	maxLeadConflicts = 4
	// maxLeadDelay bounds the time that a request waits for its lead to fall to the recorded one.
	maxLeadDelay = 3 * time.Second
	// leadDelayMargin covers the rounding of timestamps, and the drift of the wall clock during that delay.
	leadDelayMargin = 10 * time.Millisecond
)

// WriteGuard delays or refuses the writes that a reset or a restore would make unsafe.
type WriteGuard struct {
	endpoint    *rpc.Endpoint
	directory   *directory.Directory
	coordinator Coordinator
	leadWaiters []leadWaiter
	// measurementWaiters share one measurement of the cluster time.
	measurementWaiters []func()
}

// NewWriteGuard returns the guard of one node.
func NewWriteGuard(endpoint *rpc.Endpoint, shards *directory.Directory, coordinator Coordinator) *WriteGuard {
	return &WriteGuard{endpoint: endpoint, directory: shards, coordinator: coordinator}
}

// CheckRestore refuses a write while a restore of all shards is incomplete, also in a shard that it has not closed.
func (w *WriteGuard) CheckRestore(done func(error)) {
	if !w.directory.Catalog.Restore.RefusesWrites() {
		done(nil)
		return
	}
	w.coordinator.RefreshCatalog(func(error) {
		if w.directory.Catalog.Restore.RefusesWrites() {
			done(api.ErrRestoring)
		} else {
			done(nil)
		}
	})
}

func getMaxWriteIDLead(catalog *directory.Catalog) time.Duration {
	return max(minWriteIDLead, catalog.Restore.MaxWriteIDLead)
}

// leadWaiter waits until the catalog covers lead.
type leadWaiter struct {
	lead time.Duration
	done func(error)
}

func (w *WriteGuard) isWaiterCovered(waiter leadWaiter) bool {
	return waiter.lead <= getMaxWriteIDLead(w.directory.Catalog)
}

// computeLead returns the greatest lead of ids over the cluster time, or zero. It must not use an unverified wall clock,
// which hides a lead if it is ahead.
func (w *WriteGuard) computeLead(ids []wire.WriteID) (lead time.Duration) {
	now := w.endpoint.GetTimeBounds().Lower.ToTime()
	for _, id := range ids {
		lead = max(lead, id.GetTimestamp().ToTime().Sub(now))
	}
	return lead
}

// startLeadTimer races a commit against delay, after which the catalog covers ids without the system shard. It returns
// the callback of the commit. waiter.done runs once: at the first success, or after both have failed.
func (w *WriteGuard) startLeadTimer(ids []wire.WriteID, waiter leadWaiter, delay time.Duration) func(error) {
	pendingCount := 2
	handleResult := func(err error) {
		if pendingCount--; pendingCount == 0 || pendingCount > 0 && err == nil {
			pendingCount = 0
			waiter.done(err)
		}
	}
	w.endpoint.Clock.RunAfter(delay+leadDelayMargin, func() {
		if waiter.lead = w.computeLead(ids); w.isWaiterCovered(waiter) {
			handleResult(nil)
		} else {
			handleResult(api.ErrUnavailable)
		}
	})
	return handleResult
}

// RecordWriteIDLead succeeds once the catalog covers the lead of ids over the cluster time.
func (w *WriteGuard) RecordWriteIDLead(ids []wire.WriteID, done func(error)) {
	if lead := w.computeLead(ids); w.isWaiterCovered(leadWaiter{lead: lead}) || w.endpoint.HasClusterTime() && lead <= maxLeadDelay {
		w.recordLead(ids, done)
		return
	}
	// The time may be far behind, also after a pause of both clocks. Its error would refuse ids for good, or be recorded as
	// a lead, and so delay every later reset.
	if w.measurementWaiters = append(w.measurementWaiters, func() { w.recordLead(ids, done) }); len(w.measurementWaiters) == 1 {
		w.endpoint.MeasureClusterTime(func(wire.Timestamp, error) {
			waiters := w.measurementWaiters
			w.measurementWaiters = nil
			for _, resumeWaiter := range waiters {
				resumeWaiter()
			}
		})
	}
}

func (w *WriteGuard) recordLead(ids []wire.WriteID, done func(error)) {
	waiter := leadWaiter{lead: w.computeLead(ids), done: done}
	if w.isWaiterCovered(waiter) {
		waiter.done(nil)
		return
	}
	if err := w.coordinator.CheckWriteIDs(ids...); err != nil {
		waiter.done(err)
		return
	}
	if delay := waiter.lead - getMaxWriteIDLead(w.directory.Catalog); delay > 0 && delay <= maxLeadDelay {
		waiter.done = w.startLeadTimer(ids, waiter, delay)
	}
	if w.leadWaiters = append(w.leadWaiters, waiter); len(w.leadWaiters) == 1 {
		w.serveLeadWaiters()
	}
}

// serveLeadWaiters keeps one commit in progress while w.leadWaiters is not empty.
func (w *WriteGuard) serveLeadWaiters() {
	w.commitWriteIDLead(w.leadWaiters[0], 0, func(err error) {
		var finished []leadWaiter
		w.leadWaiters = slices.DeleteFunc(w.leadWaiters, func(waiter leadWaiter) bool {
			isFinished := err != nil || w.isWaiterCovered(waiter)
			if isFinished {
				finished = append(finished, waiter)
			}
			return isFinished
		})
		if len(w.leadWaiters) > 0 {
			w.serveLeadWaiters()
		}
		for _, waiter := range finished {
			waiter.done(err)
		}
	})
}

// commitWriteIDLead succeeds once this node's catalog covers waiter.
func (w *WriteGuard) commitWriteIDLead(waiter leadWaiter, attemptCount int, done func(error)) {
	w.coordinator.RefreshCatalog(func(err error) {
		switch restore := w.directory.Catalog.Restore; {
		case w.isWaiterCovered(waiter):
			done(nil)
		case err != nil || attemptCount > maxLeadConflicts:
			done(api.ErrUnavailable)
		default:
			// The margin limits a cluster to 43 such commits.
			restore.MaxWriteIDLead = max(waiter.lead, min(waiter.lead+waiter.lead/8, wire.MaxWriteIDLead))
			w.coordinator.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: w.directory.Catalog.Version, Restore: &restore}, func(_ wire.Version, err error) {
				if err != nil && !errors.Is(err, api.ErrPreconditionFailed) {
					done(api.ErrUnavailable)
				} else {
					w.commitWriteIDLead(waiter, attemptCount+1, done)
				}
			})
		}
	})
}
