package runner

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/jorvik-press/shiftkv/internal/lab/packetdelay"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

// firstLinkQueue follows the netfilter queues of the zones.
const firstLinkQueue = 1000

// startLinks limits the packet rates of the scenario's links, until the nodes have stopped.
func (r *runner) startLinks(ctx context.Context) error {
	links := r.Scenario.Network.Links
	if links == nil {
		return nil
	}
	queueNumber := uint16(firstLinkQueue)
	for nodes := range slices.Chunk(r.Topology.Nodes, links.NodeCount) {
		var addresses []netip.Addr
		for _, node := range nodes {
			addresses = append(addresses, node.Peer.Addr())
		}
		if err := r.startLink(ctx, "node", queueNumber, addresses, links.PacketsPerNode*float64(len(nodes))); err != nil {
			return err
		}
		queueNumber++
	}
	if links.ClientPacketsPerNode == 0 {
		return nil
	}
	return r.startLink(ctx, "client", queueNumber, slices.Concat(r.Topology.GetClientAddresses()...), links.ClientPacketsPerNode*float64(r.Scenario.NodeCount))
}

// startLink counts the link's packets under names that start with kind.
func (r *runner) startLink(ctx context.Context, kind string, queueNumber uint16, addresses []netip.Addr, packetRate float64) error {
	links := r.Scenario.Network.Links
	link, err := packetdelay.OpenLink(queueNumber, packetdelay.LinkConfig{
		PacketRate: packetRate, QueueLength: 1 + int(packetRate*links.MaxDelay.Seconds()), Pauses: links.GetPauses(),
	})
	if err != nil {
		return err
	}
	linkContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	r.addCleanup(func() error {
		stop()
		running.Wait()
		return link.Close()
	})
	running.Go(func() {
		packetName, waitName := kind+"_packets", kind+"_wait_ms"
		r.reportProblem(link.Run(linkContext, rand.New(rand.NewPCG(r.Scenario.Seed, uint64(queueNumber))), func(poll packetdelay.LinkPoll) {
			r.counter.AddCount("link", packetName, poll.ReleasedCount)
			r.counter.AddCount("link", waitName, int(poll.WaitTime.Milliseconds()))
		}))
	})
	var previousCount uint
	r.repeatInBackground(ctx, series.StepDuration/5, func() {
		if count, err := link.CountDrops(); err == nil {
			r.counter.AddCount("link", kind+"_drops", int(count-previousCount))
			previousCount = count
		}
	})
	return r.firewall.QueueLinkTraffic(addresses, queueNumber)
}
