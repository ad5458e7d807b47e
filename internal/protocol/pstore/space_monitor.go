package pstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Space is short if one in shortageDivisor of spaceSampleSize random nodes is nearly full.
	spaceSampleSize = 12
	shortageDivisor = 4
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
		m.pollSample()
	}
	return isShort
}

func (m *spaceMonitor) pollSample() {
	nodes, fullCount := m.directory.Catalog.Roster.Order, 0
	sampleSize := min(spaceSampleSize, len(nodes))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: spacePollInterval, Deadline: m.endpoint.Clock.Now() + spacePollInterval}
	race.RunRound = func(int) {
		for _, index := range m.endpoint.Random.Perm(len(nodes))[:sampleSize] {
			race.Call(nodes[index], &wire.SpaceRequest{}, func(body wire.Value) {
				if reply, isReply := body.(*wire.SpaceReply); isReply && reply.IsNearlyFull {
					if fullCount++; fullCount*shortageDivisor >= sampleSize {
						m.recordShortage()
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
