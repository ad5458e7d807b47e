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
)

// leadWaiter waits until the catalog covers lead.
type leadWaiter struct {
	lead time.Duration
	done func(error)
}

func (n *Node) getMaxWriteIDLead() time.Duration {
	return max(minWriteIDLead, n.directory.Catalog.Restore.MaxWriteIDLead)
}

// recordWriteIDLead succeeds once the catalog covers the lead of ids over the cluster time.
func (n *Node) recordWriteIDLead(ids []wire.WriteID, done func(error)) {
	lead, now := time.Duration(0), n.endpoint.GetTimestamp().ToTime()
	for _, id := range ids {
		lead = max(lead, id.GetTimestamp().ToTime().Sub(now))
	}
	if lead <= n.getMaxWriteIDLead() {
		done(nil)
		return
	}
	if err := n.CheckWriteIDs(ids...); err != nil {
		done(err)
		return
	}
	if n.leadWaiters = append(n.leadWaiters, leadWaiter{lead: lead, done: done}); len(n.leadWaiters) == 1 {
		n.serveLeadWaiters()
	}
}

// serveLeadWaiters keeps one commit in progress while n.leadWaiters is not empty.
func (n *Node) serveLeadWaiters() {
	n.commitWriteIDLead(n.leadWaiters[0].lead, 0, func(err error) {
		var finished []leadWaiter
		n.leadWaiters = slices.DeleteFunc(n.leadWaiters, func(waiter leadWaiter) bool {
			isFinished := err != nil || waiter.lead <= n.getMaxWriteIDLead()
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

// commitWriteIDLead succeeds once this node's catalog covers lead.
func (n *Node) commitWriteIDLead(lead time.Duration, attemptCount int, done func(error)) {
	n.RefreshCatalog(func(err error) {
		switch restore := n.directory.Catalog.Restore; {
		case lead <= n.getMaxWriteIDLead():
			done(nil)
		case err != nil || attemptCount > maxLeadConflicts:
			done(api.ErrUnavailable)
		default:
			// The margin limits a cluster to 43 such commits.
			restore.MaxWriteIDLead = max(lead, min(lead+lead/8, wire.MaxWriteIDLead))
			n.UpdateCatalog(api.CatalogUpdate{ExpectedVersion: n.directory.Catalog.Version, Restore: &restore}, func(_ wire.Version, err error) {
				if err != nil && !errors.Is(err, api.ErrPreconditionFailed) {
					done(api.ErrUnavailable)
				} else {
					n.commitWriteIDLead(lead, attemptCount+1, done)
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
