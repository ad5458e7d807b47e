package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startClients charges a budget of node 0 from addressCount new addresses in turn.
func (c *testCluster) startClients(budget *forwardingBudget, rate int, cost float64, addressCount uint64) *outcomeCounts {
	counts, firstAddress, requestCount := new(outcomeCounts), c.Random.Uint64(), uint64(0)
	c.repeatTask(rate, func() {
		requestCount++
		budget.chargeClient(api.Origin{Client: firstAddress + requestCount%addressCount}, cost, budget.endpoint.Clock.Now()+ReadTimeout, counts.recordOutcome)
	})
	return counts
}

func (c *testCluster) measureAdmittedRate(counts *outcomeCounts) int {
	before := counts.admitted
	c.RunFor(10 * time.Second)
	return (counts.admitted - before) / 10
}

func TestBudgetFollowsTheOtherNodes(t *testing.T) {
	const demand = 2000
	for name, test := range map[string]struct {
		nodeCount, busyCount     int
		otherRate                uint64
		minExpected, maxExpected int
	}{
		"a tenth is flooded":          {256, 25, 37, 100, 110},
		"a tenth of 4,096 is flooded": {4096, 409, 37, 100, 110},
		"a tenth of 20 is flooded":    {20, 2, 37, 100, 110},
		"a tenth of an idle cluster":  {256, 25, 0, 100, 110},
		"a tenth of a busy cluster":   {256, 25, 300, 600, 660},
		"45% are flooded":             {256, 115, 37, 100, demand / 2},
		"all nodes are busy":          {256, 256, 0, demand, demand},
		"one node behind a proxy":     {1024, 1, 37, demand, demand},
		"four nodes behind a proxy":   {256, 4, 37, 400, 1000},
		"one node of 16 idle ones":    {16, 1, 0, demand, demand},
		"one node of 9":               {9, 1, 37, demand, demand},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, test.nodeCount)
			c.reportDemand(1, demand)
			c.reportDemand(test.busyCount, test.otherRate)
			counts := c.startClients(c.budgets[0].reads, demand, 1, 1)
			c.RunFor(20 * time.Second)
			if rate := c.measureAdmittedRate(counts); rate < test.minExpected*98/100 || rate > test.maxExpected {
				t.Errorf("the node admitted %d reads a second, expected %d to %d", rate, test.minExpected, test.maxExpected)
			}
			if rate := c.Network.Counters.Sent / 30; rate > 120 {
				t.Errorf("the surveys took %d messages a second", rate)
			}
		})
	}
}

func TestRepeatsAtOtherNodesDoNotRaiseTheBudget(t *testing.T) {
	budget := newTestCluster(t, 100).budgets[0].reads
	budget.applySurvey(slices.Repeat([]*wire.Demand{{ReadRate: 900, FirstReadRate: 300}}, 16))
	if rate := budget.getRate(budget.endpoint.Clock.Now()); rate != 600 {
		t.Errorf("the budget is %v reads a second, expected 600", rate)
	}
}

func TestNodeBelowTheFloorSendsNoSurvey(t *testing.T) {
	c := newTestCluster(t, 100)
	counts := c.startClients(c.budgets[0].reads, minReadRate*9/10, 1, 1)
	if c.RunFor(time.Minute); counts.refused != 0 || c.Network.Counters.Sent != 0 {
		t.Errorf("%d refusals and %d messages, expected none", counts.refused, c.Network.Counters.Sent)
	}
}

func TestBurstOfBatchesOnAnIdleSmallClusterIsNotRefused(t *testing.T) {
	const keyCount = 4096
	c, counts := newTestCluster(t, 16), new(outcomeCounts)
	c.GetMachine(1).Crash()
	c.RunFor(time.Second)
	c.GetMachine(0).Submit(func() {
		for range keyCount {
			c.budgets[0].reads.chargeClient(api.Origin{Client: 1}, 1, c.endpoints[0].Clock.Now()+ReadTimeout, counts.recordOutcome)
		}
	})
	if c.RunFor(2 * pollInterval); counts.admitted != keyCount {
		t.Errorf("got %+v, expected %d admitted reads", counts, keyCount)
	}
}

func TestLightClientsAreServedDuringAFloodFromManyAddresses(t *testing.T) {
	c := newTestCluster(t, 100)
	c.reportDemand(1, 5000)
	c.reportDemand(10, 37)
	flood := c.startClients(c.budgets[0].reads, 5000, 1, 500)
	c.RunFor(2 * time.Second)
	readers := c.startClients(c.budgets[0].reads, 37, 1, 64)
	if rate := c.measureAdmittedRate(flood); readers.refused != 0 || readers.admitted < 370 || rate > minReadRate {
		t.Errorf("the readers had %+v, and the flood %d reads a second", readers, rate)
	}
}

func TestFloodOfLargeValuesHasABudgetOfItsOwn(t *testing.T) {
	c := newTestCluster(t, 10)
	c.reportDemand(1, 37)
	fetches, reads := c.startClients(c.budgets[0].fetches, 500, wire.MaxValueSize, 100), c.startClients(c.budgets[0].reads, 50, 1, 1)
	c.RunFor(2 * time.Second)
	if rate := c.measureAdmittedRate(fetches); rate < 15 || rate > 16 || reads.refused != 0 {
		t.Errorf("%d MiB a second were fetched and %d reads refused, expected 16 and 0", rate, reads.refused)
	}
}
