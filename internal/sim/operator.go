package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// From firstOperatorSeed on, an operator changes the roster and resets shards during the faults, through the production
// admin.Service. These seeds must run in a synctest bubble.
const firstOperatorSeed = 3_000_000_000_000

// A step of a procedure is retried under faults for faultyStepTimeout, and must then succeed within stepTimeout without them.
const (
	faultyStepTimeout = 12 * time.Second
	stepTimeout       = 2 * time.Minute
)

// minResetNodeCount leaves the quorum of the fence, and two copies of each object, after the loss of 3 nodes.
const minResetNodeCount = 9

// operatorActions lists the procedures. Each runs the cluster until it is complete, or returns at once if the roster is too small.
var operatorActions = actionTable[*operator]{
	{(*operator).addNodes, []int{1, 3}},
	{(*operator).removeNodes, []int{1, 4}},
	{(*operator).replaceNodes, []int{0, 3}},
	{(*operator).replaceNodeAtAddress, []int{0, 2}},
	{(*operator).cancelDrain, []int{0, 2}},
	{(*operator).changeZone, []int{0, 2}},
}

type operatorConfig struct {
	ProcedureCount int
	// MinNodeCount is the least number of active nodes that a procedure leaves.
	MinNodeCount int
	// MaxLostNodeCount is the greatest majority of a group that loseShard takes.
	MaxLostNodeCount int
	// Weights is indexed like operatorActions.
	Weights []int
}

// addOperator adapts the scenario to a changing roster.
func (s *scenario) addOperator(random *rand.Rand) {
	config, tuning := &s.Config, &s.Config.Tuning
	s.Operator = operatorConfig{ProcedureCount: 2 + random.IntN(3), Weights: operatorActions.drawWeights(random)}
	if simenv.DrawBool(random, 0.4) {
		config.NodeCount, tuning.GroupSize = minResetNodeCount+random.IntN(4), drawElement(random, 3, 3, 4, 5, 5)
		s.Operator.ProcedureCount, s.Operator.MinNodeCount, s.Operator.MaxLostNodeCount = 2, minResetNodeCount-2, tuning.GroupSize/2+1
	} else {
		config.NodeCount, tuning.GroupSize = drawElement(random, 2, 3, 3, 3, 3, 4, 5, 5, 6, 7, 9), drawElement(random, 3, 5, 5, 7, 11)
		s.Operator.MinNodeCount = max(3, config.NodeCount-2)
	}
	// admin.Service assumes the default copy count.
	tuning.CopyCount, tuning.RecentBudget = placement.MaxCopyCount, drawElement(random, 64, 256, 2<<10)
	config.ZoneCount, config.PerformsNodeSteps = drawElement(random, 1, 1, 2, 3, 4), true
	config.Settings.EpochDuration *= time.Duration(drawElement(random, 1, 1, 3))
	config.Settings.RelocationPeriod = drawElement(random, 10*time.Second, time.Minute, 1000*time.Hour)
	s.Workload.KeyCount /= drawElement(random, 1, 4)
	s.Workload.MeanInterval *= time.Duration(drawElement(random, 2, 4))
	s.Faults.Weights = append(s.Faults.Weights, diskFaultActions.drawWeights(random)...)
}

// operator runs one procedure at a time, as the command line would. It makes none of the command line's safety checks.
type operator struct {
	*seedRun
	config operatorConfig
	random *rand.Rand
	// activeNodes have joined, and are neither draining nor lost.
	activeNodes []wire.NodeID
}

func (r *seedRun) newOperator() *operator {
	o := &operator{seedRun: r, config: r.scenario.Operator, random: simenv.NewRandom(r.Config.Seed, operatorStream), activeNodes: r.ListNodes()}
	budget := r.faults.budget
	budget.maxLostCopyCount = min(budget.maxLostCopyCount, o.config.MinNodeCount/2)
	if o.config.MaxLostNodeCount > 0 {
		budget.maxLostCopyCount = 1
	}
	if r.scenario.Faults.DamageRate == 0 {
		r.faults.saveImagesPeriodically()
	}
	r.pollRostersPeriodically()
	return o
}

// stopFaults also stops the workload, and the nodes that have left.
func (o *operator) stopFaults() {
	o.workload.isStopped = true
	o.disableNodes(excludeNodes(o.ListNodes(), o.activeNodes...)...)
	o.faults.stop()
}

func (r *seedRun) runOperatorPhase() {
	o := r.newOperator()
	for range o.config.ProcedureCount {
		switch r.RunFor(simenv.DrawDuration(o.random, 0, 6*time.Second)); {
		case r.GetFailure() != nil:
		case o.config.MaxLostNodeCount > 0 && len(o.activeNodes) >= minResetNodeCount && simenv.DrawBool(o.random, 0.7):
			o.loseShard()
		default:
			operatorActions[drawWeightedIndex(o.random, o.config.Weights)].start(o)
		}
	}
	r.RunFor(simenv.DrawDuration(o.random, time.Second, 6*time.Second))
	o.stopFaults()
	o.requireListedCopies()
}

func excludeNodes(ids []wire.NodeID, excluded ...wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id wire.NodeID) bool { return slices.Contains(excluded, id) })
}

// disableNodes stops nodes, and keeps the fault injector from starting them.
func (c *Cluster) disableNodes(ids ...wire.NodeID) {
	for _, id := range ids {
		c.Crash(id)
		c.nodes[id].isDisabled = true
	}
}

func (o *operator) enableNodes(ids ...wire.NodeID) {
	for _, id := range ids {
		o.nodes[id].isDisabled = false
		o.faults.startIfStopped(id)
	}
}

// drawSubset returns count distinct elements of ids.
func (o *operator) drawSubset(ids []wire.NodeID, count int) []wire.NodeID {
	ids = slices.Clone(ids)
	o.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:count]
}

// retryStep calls attempt with random active nodes until it succeeds, and reports whether the cluster has not failed.
func (o *operator) retryStep(description string, attempt func(via wire.NodeID) error) bool {
	return o.retryStepWithTimeout(description, stepTimeout, attempt)
}

func (o *operator) retryStepWithTimeout(description string, timeout time.Duration, attempt func(via wire.NodeID) error) bool {
	o.Logger.Info("operator step starts", "step", description)
	defer o.faults.setSuspended(false)
	for suspendAt := o.Now() + faultyStepTimeout; o.GetFailure() == nil; o.RunFor(retryDelay) {
		via := drawElement(o.random, o.activeNodes...)
		err := attempt(via)
		o.Logger.Info("operator step returned", "step", description, "via", via, "error", err)
		if err == nil {
			break
		}
		if o.Now() >= suspendAt {
			o.faults.setSuspended(true)
			o.replaceOutdatedClusterFiles()
		}
		if o.Now() >= suspendAt+timeout {
			o.Fail(fmt.Errorf("the step %q did not succeed within %v without faults: %w", description, timeout, err))
		}
	}
	return o.GetFailure() == nil
}

// retryAction is retryStep for one request of the administration API.
func retryAction[Request, Result any](o *operator, name string, action adminAction[Request, Result], request Request) bool {
	return o.retryStep(fmt.Sprintf("%s %+v", name, request), func(via wire.NodeID) error {
		_, err := callAdmin(o.Cluster, via, action, request)
		return err
	})
}

func (o *operator) getCatalog(via wire.NodeID) (api.Catalog, error) {
	return callOperation(o.Cluster, via, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
}
