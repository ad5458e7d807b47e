package core

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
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

// leadWaiter waits until the catalog covers lead.
type leadWaiter struct {
	lead time.Duration
	done func(error)
}

func (n *Node) isWaiterCovered(waiter leadWaiter) bool {
	return waiter.lead <= n.getMaxWriteIDLead()
}

func (n *Node) getMaxWriteIDLead() time.Duration {
	return max(minWriteIDLead, n.directory.Catalog.Restore.MaxWriteIDLead)
}

// computeLead returns the greatest lead of ids over the cluster time, or zero.
func (n *Node) computeLead(ids []wire.WriteID) (lead time.Duration) {
	now := n.endpoint.GetTimestamp().ToTime()
	for _, id := range ids {
		lead = max(lead, id.GetTimestamp().ToTime().Sub(now))
	}
	return lead
}

// startLeadTimer races a commit against delay, after which the catalog covers ids without the system shard. It returns
// the callback of the commit. waiter.done runs once: at the first success, or after both have failed.
func (n *Node) startLeadTimer(ids []wire.WriteID, waiter leadWaiter, delay time.Duration) func(error) {
	pendingCount := 2
	handleResult := func(err error) {
		if pendingCount--; pendingCount == 0 || pendingCount > 0 && err == nil {
			pendingCount = 0
			waiter.done(err)
		}
	}
	n.endpoint.Clock.RunAfter(delay+leadDelayMargin, func() {
		if waiter.lead = n.computeLead(ids); n.isWaiterCovered(waiter) {
			handleResult(nil)
		} else {
			handleResult(api.ErrUnavailable)
		}
	})
	return handleResult
}

// recordWriteIDLead succeeds once the catalog covers the lead of ids over the cluster time.
func (n *Node) recordWriteIDLead(ids []wire.WriteID, done func(error)) {
	waiter := leadWaiter{lead: n.computeLead(ids), done: done}
	if n.isWaiterCovered(waiter) {
		waiter.done(nil)
		return
	}
	if err := n.CheckWriteIDs(ids...); err != nil {
		waiter.done(err)
		return
	}
	if delay := waiter.lead - n.getMaxWriteIDLead(); delay > 0 && delay <= maxLeadDelay {
		waiter.done = n.startLeadTimer(ids, waiter, delay)
	}
	if n.leadWaiters = append(n.leadWaiters, waiter); len(n.leadWaiters) == 1 {
		n.serveLeadWaiters()
	}
}

// serveLeadWaiters keeps one commit in progress while n.leadWaiters is not empty.
func (n *Node) serveLeadWaiters() {
	n.commitWriteIDLead(n.leadWaiters[0], 0, func(err error) {
		var finished []leadWaiter
		n.leadWaiters = slices.DeleteFunc(n.leadWaiters, func(waiter leadWaiter) bool {
			isFinished := err != nil || n.isWaiterCovered(waiter)
			if isFinished {
				finished = append(finished, waiter)
			}
			return isFinished
		})
		if len(n.leadWaiters) > 0 {
			n.serveLeadWaiters()
		}
		for _, waiter := range finished {
			waiter.done(err)
		}
	})
}

// commitWriteIDLead succeeds once this node's catalog covers waiter.
func (n *Node) commitWriteIDLead(waiter leadWaiter, attemptCount int, done func(error)) {
	n.RefreshCatalog(func(err error) {
		switch restore := n.directory.Catalog.Restore; {
		case n.isWaiterCovered(waiter):
			done(nil)
		case err != nil || attemptCount > maxLeadConflicts:
			done(api.ErrUnavailable)
		default:
			// The margin limits a cluster to 43 such commits.
			restore.MaxWriteIDLead = max(waiter.lead, min(waiter.lead+waiter.lead/8, wire.MaxWriteIDLead))
			n.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: n.directory.Catalog.Version, Restore: &restore}, func(_ wire.Version, err error) {
				if err != nil && !errors.Is(err, api.ErrPreconditionFailed) {
					done(api.ErrUnavailable)
				} else {
					n.commitWriteIDLead(waiter, attemptCount+1, done)
				}
			})
		}
	})
}

// Resolve implements api.Operations.
func (n *Node) Resolve(request api.ResolveRequest, done func(api.WriteResult, error)) {
	n.recordWriteIDLead([]wire.WriteID{request.ID}, func(err error) {
		if err != nil {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, err)
		} else {
			n.Coordinator.Resolve(request, done)
		}
	})
}
