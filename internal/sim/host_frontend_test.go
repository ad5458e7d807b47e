package sim_test

import (
	"errors"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// These constants describe the load generators of a run of 4,096 real nodes.
const (
	// The packets of a connection include those that close it.
	connectionPacketCount, requestPacketCount, responsePacketCount = 7, 1, 2
	// TCP resends a lost packet after these timeouts, and doubles them.
	connectTimeout, resendTimeout = time.Second, 200 * time.Millisecond
)

var errClusterOverloaded = errors.New("the node has reported an overload of the cluster")

// hostFrontend passes the attempts of apps through their own connections, the packet queue of the node's host, and the
// listener's read limit.
type hostFrontend struct {
	*fixture
	// shedders is indexed by node.
	shedders   []admission.Shedder
	idleCounts map[appLink]int
	counts     attemptCounts
}

type appLink struct {
	app  *readerApp
	node wire.NodeID
}

type attemptCounts struct {
	byKind                                                   map[hedging.AttemptKind]int
	connections, declines, refusals, clusterRefusals, errors int
}

func newHostFrontend(f *fixture) *hostFrontend {
	h := &hostFrontend{fixture: f, shedders: make([]admission.Shedder, f.Config.NodeCount), idleCounts: map[appLink]int{}}
	h.resetCounts()
	return h
}

func (h *hostFrontend) resetCounts() { h.counts = attemptCounts{byKind: map[hedging.AttemptKind]int{}} }

// sendSegments passes packets to or from node, and resends them until the read has finished.
func (h *hostFrontend) sendSegments(node wire.NodeID, packetCount int, timeout time.Duration, isFinished *bool, done func()) {
	machine := h.GetMachine(node)
	droppedCount, isBlocked := machine.Host.DroppedCount, machine.LossRate > h.Random.Float64()
	machine.Host.PassPackets(packetCount, func() {
		if !isBlocked {
			done()
		}
	})
	if isBlocked || machine.Host.DroppedCount > droppedCount {
		h.Schedule(timeout, func() {
			if !*isFinished {
				h.sendSegments(node, packetCount, 2*timeout, isFinished, done)
			}
		})
	}
}

// sendSYN repeats a SYN that finds no permit, which the listener's kernel drops.
func (h *hostFrontend) sendSYN(node wire.NodeID, timeout time.Duration, isFinished *bool, done func()) {
	h.sendSegments(node, 1, timeout, isFinished, func() {
		if h.shedders[node].TryTakeConnectionPermit(h.GetWallTime()) {
			done()
			return
		}
		h.Schedule(timeout, func() {
			if !*isFinished {
				h.sendSYN(node, 2*timeout, isFinished, done)
			}
		})
	})
}

// sendAttempt calls onConnect if it opens a connection. It sends no request after the read has finished.
func (h *hostFrontend) sendAttempt(app *readerApp, node wire.NodeID, kind hedging.AttemptKind, isFinished *bool, onConnect func(), read readFunction, done func(api.ReadResult, error)) {
	link := appLink{app, node}
	releaseConnection := func() { h.idleCounts[link]++ }
	sendRequest := func() {
		h.sendSegments(node, requestPacketCount, resendTimeout, isFinished, func() {
			h.serveRequest(node, read, func(result api.ReadResult, err error) {
				h.countResponse(err)
				h.sendSegments(node, responsePacketCount, resendTimeout, isFinished, func() {
					releaseConnection()
					done(result, err)
				})
			})
		})
	}
	if h.counts.byKind[kind]++; h.idleCounts[link] > 0 {
		h.idleCounts[link]--
		sendRequest()
		return
	}
	h.counts.connections++
	h.sendSYN(node, connectTimeout, isFinished, func() {
		h.sendSegments(node, connectionPacketCount-1, connectTimeout, isFinished, func() {
			if onConnect(); *isFinished {
				releaseConnection()
			} else {
				sendRequest()
			}
		})
	})
}

// serveRequest uses the node's shedder as the public handler does.
func (h *hostFrontend) serveRequest(node wire.NodeID, read readFunction, done func(api.ReadResult, error)) {
	shedder := &h.shedders[node]
	respond := func(result api.ReadResult, err error) {
		if errors.Is(err, api.ErrOverloaded) && shedder.IsClusterOverloaded.Load() {
			err = errClusterOverloaded
		}
		done(result, err)
	}
	if !shedder.TryTakeSlot(h.GetWallTime()) {
		if count := shedder.TakeRefusalBatch(); count > 0 {
			h.GetMachine(node).Submit(func() { shedder.IsClusterOverloaded.Store(h.GetNode(node).CheckClusterOverload(count)) })
		}
		respond(api.ReadResult{}, api.ErrOverloaded)
		return
	}
	sim.StartCall(h.Cluster, node, func(operations api.Operations, done func(api.ReadResult, error)) {
		read(operations, func(result api.ReadResult, err error) {
			shedder.IsClusterOverloaded.Store(operations.CheckClusterOverload(shedder.TakeNewRefusalCount()))
			if freeCount := operations.CountFreeReadSlots(); freeCount == math.MaxInt {
				shedder.RemoveLimit()
			} else {
				shedder.SetFreeCount(freeCount, h.GetWallTime())
			}
			done(result, err)
		})
	}, respond)
}

func (h *hostFrontend) countResponse(err error) {
	switch {
	case err == nil:
	case errors.Is(err, errHedgeDeclined):
		h.counts.declines++
	case errors.Is(err, errClusterOverloaded):
		h.counts.clusterRefusals++
	case errors.Is(err, api.ErrOverloaded):
		h.counts.refusals++
	default:
		h.counts.errors++
	}
}
