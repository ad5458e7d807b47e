// Package nodesteps performs the wire.NodeSteps of a node's own roster entry: the replacement of its key, and its join.
//
// All progress is in the catalog and in the node's KeyStore, so a process that restarts continues where the last one
// ended. A node does not commit its own step. It sends it to a collector, which commits those of all nodes in batches,
// because concurrent conditional changes of the catalog conflict, and each one reaches every node (journal/offboarding.md).
package nodesteps

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	pollInterval = 500 * time.Millisecond
	// The nodes that have one step due start it stepSpacing apart on average, which bounds the collector's load. Every
	// peer needs a handshake after a switch, so those are switchSpacing apart. All of them start within maxStepSpread.
	stepSpacing   = 5 * time.Millisecond
	switchSpacing = 30 * time.Millisecond
	maxStepSpread = time.Minute
	// A request goes to the next collector after collectorHedgeDelay, which exceeds batchInterval and a commit.
	collectorHedgeDelay = 1500 * time.Millisecond
	requestTimeout      = 10 * time.Second
	warningInterval     = time.Minute
)

var errNoCollector = errors.New("no member of the system shard has committed the step: they need a majority, and for a join clocks within 2 minutes of each other")

// Coordinator is the part of coordinator.Coordinator that this package uses.
type Coordinator interface {
	GetCatalog(isLinearizable bool, done func(api.Catalog, error))
	UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error))
}

// Host is the process around the protocol code. Each callback runs on the event loop.
type Host interface {
	// IsReady reports whether the node passes its readiness check.
	IsReady() bool
	// AccessKeys runs task, which may block on files, and then done.
	AccessKeys(task func(KeyStore), done func())
}

// Agent performs one step at a time.
type Agent struct {
	endpoint     *rpc.Endpoint
	directory    *directory.Directory
	coordinator  Coordinator
	checkStreams func(done func(areBlocked bool, err error))
	host         Host

	barrier       stepBarrier
	isRunning     bool
	nextWarningAt time.Duration
}

// New registers the collector. checkStreams reports whether this node lacks peer TCP.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, coordinator Coordinator, checkStreams func(done func(areBlocked bool, err error))) *Agent {
	startCollector(endpoint, shards, coordinator)
	return &Agent{endpoint: endpoint, directory: shards, coordinator: coordinator, checkStreams: checkStreams}
}

// StartNodeSteps performs this node's pending steps from now on.
func (a *Agent) StartNodeSteps(host Host) {
	a.host, a.directory.Catalog.OnRosterChange = host, a.startPolling
	a.startPolling()
}

func (a *Agent) startPolling() {
	if !a.isRunning && a.getNextStep() != 0 {
		a.isRunning = true
		a.endpoint.Clock.RunAfter(0, a.poll)
	}
}

func (a *Agent) getPendingSteps() wire.NodeSteps {
	if self := a.directory.Catalog.Roster.FindNode(a.endpoint.Self); self != nil {
		return self.PendingSteps
	}
	return 0
}

func (a *Agent) getNextStep() wire.NodeSteps { return a.getPendingSteps().GetNext() }

// isDue reports whether step is this node's next one, and may start now.
func (a *Agent) isDue(step wire.NodeSteps) bool {
	isOpen := a.barrier.isOpen(a.getPendingSteps(), &a.directory.Catalog.Roster.StepCounts, a.endpoint.Clock.Now())
	return isOpen && step == a.getNextStep() && (step != wire.StepJoin || a.host.IsReady())
}

func (a *Agent) pollLater() { a.endpoint.Clock.RunAfter(pollInterval, a.poll) }

func (a *Agent) poll() {
	switch step := a.getNextStep(); {
	case a.isDue(step):
		spread := getStepSpread(step, countNodesAtStep(&a.directory.Catalog.Roster.StepCounts, step))
		a.endpoint.Clock.RunAfter(a.endpoint.DrawDuration(spread), func() { a.startStep(step) })
	case step == 0:
		a.isRunning = false
	default:
		a.pollLater()
	}
}

// getStepSpread returns the time within which nodeCount nodes start step.
func getStepSpread(step wire.NodeSteps, nodeCount int) time.Duration {
	if step == wire.StepSwitchKey {
		return min(switchSpacing*time.Duration(nodeCount), maxStepSpread)
	}
	return min(stepSpacing*time.Duration(nodeCount), maxStepSpread)
}

// startStep acts only on a linearizable catalog.
func (a *Agent) startStep(step wire.NodeSteps) {
	a.coordinator.GetCatalog(true, func(catalog api.Catalog, err error) {
		if err != nil || !a.isDue(step) {
			a.retryLater(err)
			return
		}
		self := *a.directory.Catalog.Roster.FindNode(a.endpoint.Self)
		if step != wire.StepJoin || !slices.Contains(catalog.UnjoinedNodes, self.ID) {
			a.performStep(catalog, self)
			return
		}
		// A new node without peer TCP would raise the number of copies that a write needs, and receive no large value.
		a.checkStreams(func(areBlocked bool, _ error) {
			if areBlocked {
				a.retryLater(errStreamsBlocked)
			} else {
				a.performStep(catalog, self)
			}
		})
	})
}

func (a *Agent) performStep(catalog api.Catalog, self wire.Node) {
	var next wire.Node
	var err error
	a.host.AccessKeys(func(keys KeyStore) { next, err = PerformStep(keys, catalog, self) }, func() {
		if err != nil {
			a.retryLater(err)
			return
		}
		request := &wire.NodeStepRequest{PlannedVersion: catalog.Version, PublicKeys: next.PublicKeys, PendingSteps: next.PendingSteps}
		a.sendToCollector(request, func(isCommitted bool) {
			if isCommitted {
				a.logStep(self.PendingSteps.GetNext(), next)
			}
			// Without this, the next poll could see the step as pending until gossip delivers the batch.
			a.coordinator.GetCatalog(true, func(api.Catalog, error) { a.pollLater() })
		})
	})
}

// sendToCollector asks the members of the system shard in one order, so that nearly all nodes choose the same.
func (a *Agent) sendToCollector(request *wire.NodeStepRequest, done func(isCommitted bool)) {
	collectors := a.endpoint.OrderSharedCandidates(a.directory.GetMembers(wire.SystemShard), 0)
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: collectorHedgeDelay, Deadline: a.endpoint.Clock.Now() + requestTimeout}
	race.OnTimeout = func() {
		a.logObstacle(errNoCollector)
		done(false)
	}
	race.RunRound = func(round int) {
		race.Call(collectors[round%len(collectors)], request, func(reply wire.Value) {
			if refusal, isRefusal := reply.(*wire.Refusal); !isRefusal || refusal.Reason != wire.RefusalUnavailable {
				race.Finish()
				done(!isRefusal)
			}
		})
	}
	a.endpoint.StartRace(race)
}

func (a *Agent) logStep(step wire.NodeSteps, entry wire.Node) {
	switch {
	case step == wire.StepJoin:
		a.endpoint.Logger.Info("node joined the cluster")
	case entry.PendingSteps&wire.KeyReplacementSteps == 0:
		a.endpoint.Logger.Info("node replaced its key", "public_key", hex.EncodeToString(entry.PublicKeys[0][:]))
	}
}

func (a *Agent) retryLater(err error) {
	a.logObstacle(err)
	a.pollLater()
}

// logObstacle logs err, unless it is nil or another one was logged within warningInterval.
func (a *Agent) logObstacle(err error) {
	if now := a.endpoint.Clock.Now(); err != nil && now >= a.nextWarningAt {
		a.nextWarningAt = now + warningInterval
		a.endpoint.Logger.Warn("cannot follow a change of the roster, and will retry", "error", err)
	}
}
