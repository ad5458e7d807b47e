package pstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// transferRate is the bytes per second that a hedge delay allows for large objects.
	transferRate = 20 << 20
	// streamRoundTripCount covers the handshakes and the slow start of a stream.
	streamRoundTripCount = 10
	// In each round, a put sends an object above maxPushedSize to pushesPerRound nodes. Each node that has synced it then
	// serves it to fetchesPerSource others, so 16 copies take two steps.
	maxPushedSize    = 64 << 10
	pushesPerRound   = 2
	fetchesPerSource = 7
	largeSyncTime    = 500 * time.Millisecond
	pingRoundCount   = 3
)

// link counts the bytes of this node's large transfers in one direction, which slow each other down.
type link struct {
	roundTrip *rpc.RoundTrips
	byteCount int
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / transferRate
}

// isLargeTransfer reports that byteCount would distort the estimate latency.
func isLargeTransfer(byteCount int, latency *hedging.Latency) bool {
	return getTransferTime(byteCount) >= latency.Minimum/2
}

func (l *link) getDrainTime() time.Duration {
	return getTransferTime(l.byteCount) + streamRoundTripCount*l.roundTrip.GetBase()
}

// findResponsiveHolder passes done the index of the first of holders to answer a ping, from the index first on. Pings
// hedge early at little cost, so a transfer needs a hedge only if its holder fails meanwhile.
func (s *Store) findResponsiveHolder(operation Operation, holders []wire.NodeID, first int, done func(index int)) *rpc.Race {
	race, nextIndex := &rpc.Race{Class: operation.Class, Latency: &s.endpoint.RoundTrip.Excess, Deadline: operation.Deadline}, first
	race.RunRound = func(round int) {
		for range getRoundSize(round, holders) {
			index := nextIndex % len(holders)
			nextIndex++
			race.Call(holders[index], &wire.PingRequest{}, func(wire.Value) {
				race.Finish()
				done(index)
			})
		}
	}
	s.endpoint.StartRace(race)
	return race
}

// distribution spreads the copies of a large object from holder to holder.
type distribution struct {
	// waiting holds the targets that have no source yet.
	waiting []*target
	// sources holds a node once for each further fetch that it may serve.
	sources   []wire.NodeID
	pushCount int
	// hasNewSource is set once a node has synced in this round.
	hasNewSource bool
}

func (p *put) isDistributed() bool {
	return len(p.request.Data) > maxPushedSize
}

// pingTarget queues a target once it answers. It replaces one that does not, long before the round ends.
func (p *put) pingTarget(to *target) {
	endpoint, putRound := p.store.endpoint, p.round
	race := &rpc.Race{Class: p.race.Class, Latency: &endpoint.RoundTrip.Excess, Deadline: p.race.Deadline}
	race.RunRound = func(round int) {
		switch {
		case !p.race.IsRunning() || p.round != putRound:
			race.Finish()
		case round == pingRoundCount && to.isExpected && p.contactNextNode():
			race.Finish()
			to.isExpected = false
			p.contactOtherZones()
		default:
			race.Call(to.node, &wire.PingRequest{}, func(wire.Value) {
				if race.Finish(); p.race.IsRunning() && p.round == putRound {
					p.waiting = append(p.waiting, to)
					p.startWaitingCopies()
				}
			})
		}
	}
	endpoint.StartRace(race)
}

// restartDistribution returns to pushes after a round without progress, because the sources may have failed.
func (p *put) restartDistribution() {
	if !p.hasNewSource {
		p.sources = nil
	}
	// The newest sources come first: an older one may have left its fetches unanswered.
	slices.Reverse(p.sources)
	p.pushCount, p.hasNewSource = 0, false
}

// startWaitingCopies leaves no target waiting unless a push of this round is unanswered.
func (p *put) startWaitingCopies() {
	for len(p.waiting) > 0 && (len(p.sources) > 0 || p.pushCount < pushesPerRound) {
		to := p.waiting[0]
		p.waiting = p.waiting[1:]
		if to.isPushed = len(p.sources) == 0; to.isPushed {
			p.pushCount++
			p.sendRequest(to, p.request)
			continue
		}
		source := p.sources[0]
		p.sources = p.sources[1:]
		p.sendRequest(to, &wire.FetchCopyRequest{
			Copy: wire.GetRequest{Object: p.request.Object, Digest: p.reference.Digest}, Source: source, FreesSpace: p.request.FreesSpace,
		})
	}
}

// continueDistribution follows the first answer of a target.
func (p *put) continueDistribution(from *target) {
	switch {
	case from.node == p.store.endpoint.Self || !p.isDistributed():
	case from.isSynced:
		p.addSource(from)
	case from.isPushed:
		p.pushCount--
	}
	p.startWaitingCopies()
}

func (p *put) addSource(source *target) {
	source.isSource = true
	p.sources, p.hasNewSource = append(p.sources, slices.Repeat([]wire.NodeID{source.node}, fetchesPerSource)...), true
}

func (s *Store) handleCopyReceived(caller rpc.Caller, notice *wire.CopyReceivedNotice) {
	p := s.distributions[notice.Seed]
	if p == nil {
		return
	}
	for _, holder := range p.targets {
		if holder.node == caller.Node && !holder.isSource {
			p.addSource(holder)
		}
	}
	p.startWaitingCopies()
}

func (p *put) countPendingBytes(byteCount int) {
	p.pendingByteCount += byteCount
	p.store.outbound.byteCount += byteCount
}

func (p *put) getTransferTime() time.Duration {
	if !p.isDistributed() {
		return getTransferTime(p.store.outbound.byteCount) + getSyncDelay(p.request) + p.getBatchQueueTime()
	}
	source := link{&p.store.endpoint.RoundTrip, min(fetchesPerSource, p.copyCount/pushesPerRound) * len(p.request.Data)}
	// A late target has answered its ping, so it is probably slow, and spares would add to the load.
	return (p.store.outbound.getDrainTime() + source.getDrainTime() + largeSyncTime) * time.Duration(p.round+1)
}

// handleFetchCopy does not repeat its request, because the put replaces a target that is late.
func (s *Store) handleFetchCopy(caller rpc.Caller, request *wire.FetchCopyRequest) {
	stored := &wire.PutRequest{Object: request.Copy.Object, FreesSpace: request.FreesSpace}
	if s.joinUnsyncedCopy(caller, stored) {
		return
	}
	if refusal := s.checkDiskAdmits(stored); refusal != nil {
		caller.Reply(refusal)
		return
	}
	race := &rpc.Race{Class: caller.Class, Delay: api.WriteTimeout, Deadline: caller.GetDeadline(api.WriteTimeout)}
	race.RunRound = func(int) {
		race.Call(request.Source, &request.Copy, func(reply wire.Value) {
			race.Finish()
			if copied, isCopy := reply.(*wire.GetReply); isCopy && hasDigest(copied.Data, request.Copy.Digest) {
				stored.Data = copied.Data
				s.handlePut(caller, stored)
			} else {
				caller.Refuse(wire.RefusalUnavailable)
			}
		})
	}
	s.endpoint.StartRace(race)
}
