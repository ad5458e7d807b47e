package coordinator

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// testCluster runs only the endpoint and the forwarding budgets of each node.
type testCluster struct {
	*simenv.World
	endpoints []*rpc.Endpoint
	budgets   []forwardingBudgets
}

func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	c, roster := &testCluster{World: simenv.NewWorld(1, nil)}, make([]wire.Node, nodeCount)
	for index := range roster {
		roster[index].ID = c.AddMachine(0).ID
	}
	for _, node := range roster {
		_ = c.GetMachine(node.ID).Start(func(environment env.Env) (simenv.Handler, error) {
			endpoint := rpc.NewEndpoint(environment, node.ID)
			endpoint.SetRoster(roster)
			c.endpoints, c.budgets = append(c.endpoints, endpoint), append(c.budgets, newForwardingBudgets(endpoint, func() int { return nodeCount }))
			return endpoint.HandleMessage, nil
		})
	}
	t.Cleanup(func() {
		if err := c.GetFailure(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// reportDemand makes the nodes from first on answer surveys with readRate.
func (c *testCluster) reportDemand(first int, readRate uint64) {
	for _, endpoint := range c.endpoints[first:] {
		rpc.Handle(endpoint, func(caller rpc.Caller, _ *wire.DemandRequest) {
			caller.Reply(&wire.Demand{ReadRate: readRate, FirstReadRate: readRate})
		})
	}
}

// repeatTask runs task on node 0, rate times a second.
func (c *testCluster) repeatTask(rate int, task func()) {
	c.GetMachine(0).Submit(task)
	c.Schedule(time.Second/time.Duration(rate), func() { c.repeatTask(rate, task) })
}

type outcomeCounts struct{ admitted, refused int }

func (o *outcomeCounts) recordOutcome(isAdmitted bool) {
	if isAdmitted {
		o.admitted++
	} else {
		o.refused++
	}
}
