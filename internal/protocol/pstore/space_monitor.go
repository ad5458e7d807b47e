package pstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Space is short if a quarter of the nodes are nearly full. A sample of spaceSampleSize nodes only renews a shortage, or
	// raises a suspicion. Up to confirmationSampleSize nodes confirm that.
	spaceSampleSize        = 12
	confirmationSampleSize = 256
	// A node with free space polls once in spacePollInterval for each nodesPerPollInterval nodes, because a shortage in
	// a large cluster nearly always includes its own disk.
	spacePollInterval    = 5 * time.Second
	nodesPerPollInterval = 32
	// shortageDuration lasts until the next poll has its replies.
	shortageDuration = 3 * spacePollInterval
)

// spaceMonitor estimates whether the cluster is about to refuse writes for lack of space. One full disk in a large
// cluster is no shortage, because puts use spares.
type spaceMonitor struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	// onShortage runs when a shortage begins.
	onShortage           func()
	polledAt, shortUntil time.Duration
	// wasNearlyFull describes this node's disk at polledAt.
	wasNearlyFull bool
	// nextConfirmationAt limits the rate of large samples.
	nextConfirmationAt time.Duration
}

// isSpaceShort returns the last estimate, and starts a poll if one is due. So a node that never asks sends nothing.
func (m *spaceMonitor) isSpaceShort() bool {
	now, interval := m.endpoint.Clock.Now(), spacePollInterval
	isShort, isNearlyFull := now < m.shortUntil, m.endpoint.Disk.IsNearlyFull()
	if !isShort && !isNearlyFull {
		interval *= time.Duration(1 + len(m.directory.Catalog.Roster.Order)/nodesPerPollInterval)
	}
	if now >= m.polledAt+interval || isNearlyFull && !m.wasNearlyFull {
		m.polledAt, m.wasNearlyFull = now, isNearlyFull
		m.pollSample(spaceSampleSize, m.handleFullSample)
	}
	return isShort
}

func (m *spaceMonitor) handleFullSample() {
	if m.endpoint.Clock.Now() < m.shortUntil || len(m.directory.Catalog.Roster.Order) <= spaceSampleSize {
		m.recordShortage()
	} else {
		m.confirmShortage()
	}
}

// confirmShortage follows a sign of a shortage that a few full disks can cause too.
func (m *spaceMonitor) confirmShortage() {
	if now := m.endpoint.Clock.Now(); now >= m.nextConfirmationAt {
		m.nextConfirmationAt = now + spacePollInterval
		m.pollSample(confirmationSampleSize, m.recordShortage)
	}
}

// getShortageCount returns the nearly full nodes of a sample that show a shortage. A false one drops an hour of changes, so
// a confirmation that omits nodes needs 3/8. With 20% of the disks nearly full, the odds of that are below 1 in 10^9.
func getShortageCount(sampleSize, nodeCount int) int {
	if sampleSize > spaceSampleSize && sampleSize < nodeCount {
		return sampleSize * 3 / 8
	}
	return (sampleSize + 3) / 4
}

func (m *spaceMonitor) pollSample(maxSampleSize int, onShortage func()) {
	order := m.directory.Catalog.Roster.Order
	nodes := make([]wire.NodeID, min(maxSampleSize, len(order)))
	for rank, index := range m.endpoint.Random.Perm(len(order))[:len(nodes)] {
		nodes[rank] = order[index]
	}
	missingCount := getShortageCount(len(nodes), len(order))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: spacePollInterval, Deadline: m.endpoint.Clock.Now() + spacePollInterval}
	race.RunRound = func(int) {
		for _, node := range nodes {
			race.Call(node, &wire.SpaceRequest{}, func(body wire.Value) {
				if reply, isReply := body.(*wire.SpaceReply); isReply && reply.IsNearlyFull {
					if missingCount--; missingCount == 0 {
						onShortage()
					}
				}
			})
		}
	}
	m.endpoint.StartRace(race)
}

func (m *spaceMonitor) recordShortage() {
	now := m.endpoint.Clock.Now()
	wasShort := now < m.shortUntil
	if m.shortUntil = now + shortageDuration; !wasShort {
		m.endpoint.Logger.Warn("disks are nearly full, so the change feed keeps only its newest changes")
		m.onShortage()
	}
}

func (m *spaceMonitor) handleRequest(caller rpc.Caller, _ *wire.SpaceRequest) {
	caller.Reply(&wire.SpaceReply{IsNearlyFull: m.endpoint.Disk.IsNearlyFull()})
}

// IsSpaceShort reports that the change feed must release its space, because many disks are nearly full.
func (s *Store) IsSpaceShort() bool { return s.space.isSpaceShort() }
