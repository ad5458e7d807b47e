package nodesteps

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// batchInterval leaves an administrator's conditional change the time to commit between two batches.
const batchInterval = 500 * time.Millisecond

// collector commits the steps of other nodes. Any node can, so nothing depends on which one the others choose.
type collector struct {
	endpoint    *rpc.Endpoint
	directory   *directory.Directory
	coordinator Coordinator
	// batches holds the senders of requests. requests has the last request of each, so the roster bounds both.
	batches  rpc.Batcher[wire.NodeID]
	requests map[wire.NodeID]stepRequest
}

type stepRequest struct {
	*wire.NodeStepRequest
	caller rpc.Caller
}

func startCollector(endpoint *rpc.Endpoint, shards *directory.Directory, coordinator Coordinator) {
	c := &collector{endpoint: endpoint, directory: shards, coordinator: coordinator, requests: map[wire.NodeID]stepRequest{}}
	c.batches = rpc.Batcher[wire.NodeID]{Clock: endpoint.Clock, Interval: batchInterval, MaxRunning: 1, RunBatch: c.runBatch}
	rpc.Handle(endpoint, func(caller rpc.Caller, request *wire.NodeStepRequest) {
		const maxKeyCount = 2
		if len(request.PublicKeys) == 0 || len(request.PublicKeys) > maxKeyCount || request.PendingSteps&^wire.AllSteps != 0 {
			caller.Refuse(wire.RefusalOutdatedStep)
			return
		}
		_, isQueued := c.requests[caller.Node]
		if c.requests[caller.Node] = (stepRequest{request, caller}); !isQueued {
			c.batches.Add(caller.Node)
		}
	})
}

func (c *collector) runBatch(senders []wire.NodeID) {
	requests := make([]stepRequest, len(senders))
	for index, sender := range senders {
		requests[index] = c.requests[sender]
		delete(c.requests, sender)
	}
	c.commitSteps(requests)
}

// commitSteps commits the requests whose entries have not changed, conditional on the catalog in which it checked that.
func (c *collector) commitSteps(requests []stepRequest) {
	c.coordinator.GetCatalog(true, func(catalog api.Catalog, err error) {
		if err != nil {
			c.finishBatch(requests, err)
			return
		}
		accepted, entries, joiningNodes := c.selectCurrentSteps(requests)
		commitUpdate := func(update api.CatalogUpdate) {
			update.PutNodes, update.ExpectedVersion, update.ChecksConflicts = append(update.PutNodes, entries...), catalog.Version, true
			c.coordinator.UpdateCatalog(update, func(_ wire.Version, err error) {
				if errors.Is(err, api.ErrPreconditionFailed) {
					c.commitSteps(accepted)
				} else {
					c.finishBatch(accepted, err)
				}
			})
		}
		switch {
		case len(accepted) == 0:
			c.batches.FinishBatch()
		case len(joiningNodes) == 0:
			commitUpdate(api.CatalogUpdate{})
		default:
			c.endpoint.RequireApproximateTime(func(now wire.Timestamp, err error) {
				if err != nil {
					c.finishBatch(accepted, err)
				} else {
					commitUpdate(PlanJoins(catalog, joiningNodes, c.directory.GetShardCount(), now))
				}
			})
		}
	})
}

// selectCurrentSteps refuses the outdated requests. It returns the others, with the new entries of their key steps, and
// the present entries of their joins.
func (c *collector) selectCurrentSteps(requests []stepRequest) (accepted []stepRequest, entries, joiningNodes []wire.Node) {
	catalog := c.directory.Catalog
	for _, request := range requests {
		current := catalog.Roster.FindNode(request.caller.Node)
		if current == nil || current.PendingSteps == 0 || request.caller.IsExpired() || catalog.HasEntryChanged(current.ID, request.PlannedVersion) {
			request.caller.Refuse(wire.RefusalOutdatedStep)
			continue
		}
		if accepted = append(accepted, request); current.PendingSteps == wire.StepJoin {
			joiningNodes = append(joiningNodes, *current)
			continue
		}
		entry := *current
		entry.PublicKeys, entry.PendingSteps = request.PublicKeys, request.PendingSteps&wire.KeyReplacementSteps|current.PendingSteps&wire.StepJoin
		entries = append(entries, entry)
	}
	return accepted, entries, joiningNodes
}

func (c *collector) finishBatch(requests []stepRequest, err error) {
	for _, request := range requests {
		if err != nil {
			request.caller.Refuse(wire.RefusalUnavailable)
		} else {
			request.caller.Reply(&wire.Acknowledgement{})
		}
	}
	c.batches.FinishBatch()
}
