package directory

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	gossipInterval = time.Second
	// Refresh asks refreshFanOut peers, at most once each refreshInterval. After a burst of maxRefreshBurst, which is
	// enough to find a new group, the shard is probably down, and it continues at sustainedRefreshRate a second.
	refreshInterval      = 100 * time.Millisecond
	maxRefreshBurst      = 10
	sustainedRefreshRate = 1
	refreshFanOut        = 2
	catalogFetchTimeout  = 2 * time.Second
	// maxGossipDescriptorCount bounds the burst that answers one request.
	maxGossipDescriptorCount = 64
)

// StartGossip registers the handlers, and starts to pull from one random peer each interval.
func (d *Directory) StartGossip() {
	rpc.Handle(d.endpoint, d.handleGossip)
	rpc.Handle(d.endpoint, d.handleUpdate)
	rpc.Handle(d.endpoint, func(caller rpc.Caller, request *wire.CatalogRequest) {
		caller.Reply(d.Catalog.getChanges(request.AfterVersion))
	})
	// A crash may have come between the writes of the catalog and of a descriptor in it.
	d.learnResetGroups()
	d.refreshes = hedging.Limiter{PerSecond: sustainedRefreshRate, Capacity: maxRefreshBurst, Balance: maxRefreshBurst}
	d.Refresh()
	d.scheduleGossip()
}

func (d *Directory) scheduleGossip() {
	d.endpoint.Clock.RunAfter(gossipInterval/2+d.endpoint.DrawDuration(gossipInterval), func() {
		d.sendGossip()
		d.scheduleGossip()
	})
}

// Refresh pulls from random peers now. A request calls it when the members that it knows do not answer.
func (d *Directory) Refresh() {
	if now := d.endpoint.Clock.Now(); now >= d.nextRefresh && d.refreshes.AllowsRepeat(now, 0) {
		d.nextRefresh = now + refreshInterval
		d.refreshes.RecordRepeat()
		for range refreshFanOut {
			d.sendGossip()
		}
	}
}

func (d *Directory) sendGossip() {
	nodes := d.Catalog.Roster.Nodes
	if len(nodes) < 2 {
		return
	}
	peer := nodes[d.endpoint.Random.IntN(len(nodes)-1)].ID
	if peer == d.endpoint.Self {
		peer = nodes[len(nodes)-1].ID
	}
	request := &wire.GossipRequest{Revisions: make([]uint64, len(d.entries)), GroupTags: make([]byte, len(d.entries)), CatalogVersion: d.Catalog.Version}
	for shard, known := range d.entries {
		request.Revisions[shard], request.GroupTags[shard] = known.descriptor.GetRevision(), byte(known.descriptor.Group.ID)
	}
	d.endpoint.Notify(peer, wire.ClassBackground, request)
}

// handleGossip sends back what is newer here, and nothing if the peer is up to date. Each descriptor is a message
// of one datagram, so the peer keeps what arrives, and only what was lost is sent again.
func (d *Directory) handleGossip(caller rpc.Caller, request *wire.GossipRequest) {
	if len(request.Revisions) != len(d.entries) || len(request.GroupTags) != len(d.entries) {
		return
	}
	sentCount, firstShard := 0, d.endpoint.Random.IntN(len(d.entries))
	for offset := 0; offset < len(d.entries) && sentCount < maxGossipDescriptorCount; offset++ {
		shard := (firstShard + offset) % len(d.entries)
		descriptor := d.entries[shard].descriptor
		isFork := descriptor.GetRevision() == request.Revisions[shard] && byte(descriptor.Group.ID) != request.GroupTags[shard]
		if isFork || descriptor.GetRevision() > request.Revisions[shard] {
			d.Announce(wire.ShardID(shard), caller.Node)
			sentCount++
		}
	}
	if sentCount == 0 && d.Catalog.Version > request.CatalogVersion {
		d.endpoint.Notify(caller.Node, wire.ClassBackground, &wire.DirectoryUpdate{CatalogVersion: d.Catalog.Version})
	}
	d.fetchCatalog(caller.Node, request.CatalogVersion)
}

func (d *Directory) handleUpdate(caller rpc.Caller, update *wire.DirectoryUpdate) {
	for _, descriptor := range update.Descriptors {
		d.Learn(descriptor, caller.Node)
	}
	d.fetchCatalog(caller.Node, update.CatalogVersion)
}

// fetchCatalog catches up from peer, if its catalog is newer and no fetch is running.
func (d *Directory) fetchCatalog(peer wire.NodeID, peerVersion wire.Version) {
	if peerVersion <= d.Catalog.Version || d.catalogFetch.IsRunning() {
		return
	}
	race := &rpc.Race{Class: wire.ClassBackground, Delay: catalogFetchTimeout, Deadline: d.endpoint.Clock.Now() + catalogFetchTimeout}
	race.RunRound = func(int) {
		race.Call(peer, &wire.CatalogRequest{AfterVersion: d.Catalog.Version}, func(reply wire.Value) {
			race.Finish()
			if view, isView := reply.(*wire.View); isView {
				d.Catalog.Merge(view)
			}
		})
	}
	d.catalogFetch = race
	d.endpoint.StartRace(race)
}
