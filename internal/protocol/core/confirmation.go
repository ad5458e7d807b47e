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
)

// catalogPolls compare this node's catalog with those of its peers, while no shard can confirm a token.
type catalogPolls struct {
	sampleCalls, rosterCalls *rpc.Batcher[func(error)]
}

func (n *Node) newCatalogPolls() catalogPolls {
	return catalogPolls{
		sampleCalls: rpc.MergeCalls(n.endpoint.Clock, maxRunningCatalogPolls, func(done func(error)) { n.pollCatalogs(api.SourcePeerSample, done) }),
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
		if hasNewerCatalog() || replyCount < placement.GetSampleQuorum(activeCount, len(active)) {
			done(api.ErrUnavailable)
		} else {
			done(nil)
		}
	}
	n.endpoint.StartFanOut(poll)
}
