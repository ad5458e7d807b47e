package core

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A sample has up to maxActiveSampleSize active nodes. It adds draining ones, which count only if their catalog is newer.
	maxActiveSampleSize   = 128
	maxDrainingSampleSize = 16
	catalogPollTimeout    = 1500 * time.Millisecond
	// maxRunningCatalogPolls lets the two requests of one health check wait at the same time.
	maxRunningCatalogPolls = 2
	// After a sample that lacked the replies of at least one in minShortfallDivisor of its silent nodes, further polls
	// first ask pilotSize of those, for shortfallLifetime. Once enough of them are back, one answers in 98% of the attempts.
	minShortfallDivisor = 6
	pilotSize           = 24
	pilotTimeout        = time.Second
	shortfallLifetime   = 2 * time.Minute
)

// catalogPolls compare this node's catalog with those of its peers, while no shard can confirm a token.
type catalogPolls struct {
	sampleCalls, rosterCalls *rpc.Batcher[func(error)]
	shortfall                sampleShortfall
}

// sampleShortfall describes the last sample that failed by a wide margin. Another one is useless while its nodes stay silent.
type sampleShortfall struct {
	silentNodes   []wire.NodeID
	rosterVersion wire.Version
	expiresAt     time.Duration
}

func (n *Node) newCatalogPolls() catalogPolls {
	return catalogPolls{
		sampleCalls: rpc.MergeCalls(n.endpoint.Clock, maxRunningCatalogPolls, n.pollSample),
		rosterCalls: rpc.MergeCalls(n.endpoint.Clock, maxRunningCatalogPolls, func(done func(error)) { n.pollCatalogs(api.SourceAllPeers, done) }),
	}
}

// ConfirmToken implements api.Operations.
func (n *Node) ConfirmToken(hash wire.Digest, source api.TokenSource, done func(wire.Token, error)) {
	refresh := n.RefreshCatalog
	switch source {
	case api.SourceSystemShard:
	case api.SourceAnyShard:
		refresh = n.RefreshRevocations
	case api.SourceAllPeers:
		refresh = n.catalogPolls.rosterCalls.Add
	case api.SourcePeerSample:
		refresh = n.catalogPolls.sampleCalls.Add
	}
	n.AuthorizeAfter(refresh, hash, wire.AllRoles, done)
}

// pollSample is pollCatalogs for a sample. In a minority, it spares each scrape the requests to a whole sample.
func (n *Node) pollSample(done func(error)) {
	shortfall, now := &n.catalogPolls.shortfall, n.endpoint.Clock.Now()
	if now >= shortfall.expiresAt || shortfall.rosterVersion != n.directory.Catalog.RosterVersion {
		n.pollCatalogs(api.SourcePeerSample, done)
		return
	}
	pilot := &rpc.Race{Class: wire.ClassBackground, Delay: pilotTimeout, Deadline: now + pilotTimeout, OnTimeout: func() { done(api.ErrUnavailable) }}
	pilot.RunRound = func(int) {
		silentNodes := shortfall.silentNodes
		for _, index := range n.endpoint.Random.Perm(len(silentNodes))[:pilotSize] {
			pilot.Call(silentNodes[index], &wire.PingRequest{}, func(wire.Value) {
				pilot.Finish()
				*shortfall = sampleShortfall{}
				n.pollCatalogs(api.SourcePeerSample, done)
			})
		}
	}
	n.endpoint.StartRace(pilot)
}

// recordShortfall takes the silent nodes of a failed poll, and the number of them that its quorum lacked.
func (n *Node) recordShortfall(silentNodes []wire.NodeID, missingCount int) {
	if len(silentNodes) > pilotSize && missingCount*minShortfallDivisor >= len(silentNodes) {
		n.catalogPolls.shortfall = sampleShortfall{silentNodes, n.directory.Catalog.RosterVersion, n.endpoint.Clock.Now() + shortfallLifetime}
	}
}

// pollCatalogs succeeds if at least half of the active nodes answer, or would, and no node that answers has a newer
// catalog. Gossip delivers a newer one.
func (n *Node) pollCatalogs(source api.TokenSource, done func(error)) {
	catalog := n.directory.Catalog
	var active, draining []wire.NodeID
	for _, index := range n.endpoint.Random.Perm(len(catalog.Roster.Nodes)) {
		if node := &catalog.Roster.Nodes[index]; node.IsDraining {
			draining = append(draining, node.ID)
		} else {
			active = append(active, node.ID)
		}
	}
	activeCount, replyCount, newestVersion := len(active), 0, wire.Version(0)
	hasNewerCatalog := func() bool { return newestVersion > catalog.Version }
	poll := &rpc.FanOut{Request: &wire.LeaseRequest{}, Timeout: catalogPollTimeout}
	if source == api.SourcePeerSample {
		active, draining = active[:min(len(active), maxActiveSampleSize)], draining[:min(len(draining), maxDrainingSampleSize)]
		poll.IsDecided = hasNewerCatalog
	}
	poll.Nodes = append(active, draining...)
	poll.AcceptReply = func(index int, body wire.Value) bool {
		reply, isReply := body.(*wire.LeaseReply)
		if !isReply {
			return false
		}
		if newestVersion = max(newestVersion, reply.CatalogVersion); index < len(active) {
			replyCount++
		}
		return true
	}
	poll.Done = func() {
		switch missingCount := placement.GetSampleQuorum(activeCount, len(active)) - replyCount; {
		case hasNewerCatalog():
			done(api.ErrUnavailable)
		case missingCount > 0:
			n.recordShortfall(poll.ListUnacceptedNodes(), missingCount)
			done(api.ErrUnavailable)
		default:
			done(nil)
		}
	}
	n.endpoint.StartFanOut(poll)
}
