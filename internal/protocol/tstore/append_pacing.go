package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
)

// An append costs every member a sync, so appends are paced in proportion to the group size. See journal/fresh-values.md.
const (
	appendIntervalPerPeer = 8 * time.Millisecond
	// maxAppendInterval lets the next batch announce a commit, before a heartbeat would.
	maxAppendInterval = activeHeartbeatInterval * 9 / 10
	// A batch of fullBatchSize writes does not linger.
	fullBatchSize = 16
)

func getAppendInterval(groupSize int) time.Duration {
	return min(time.Duration(placement.GetMajority(groupSize)-2)*appendIntervalPerPeer, maxAppendInterval)
}

// GetMaxLinger returns how long a batch may wait for more writes after its interval.
func GetMaxLinger(groupSize int) time.Duration {
	if groupSize <= groupclient.MaxLocalGroupSize {
		return 0
	}
	return 2 * getAppendInterval(groupSize)
}

// getAppendTime returns when the queue is due. A write that arrives during the interval starts it again. Writers that wait
// for their previous write all arrive at its start, so they lose almost nothing.
func (g *group) getAppendTime() time.Duration {
	if p := &g.proposals; !p.hasUrgentEntry && p.seal == nil && len(p.queue)+p.mergedCount < fullBatchSize {
		return min(p.lingerUntil, p.nextAppendAt+GetMaxLinger(len(g.nodes)))
	}
	return g.proposals.nextAppendAt
}

// extendLinger must be called for each queued entry. An entry without mayLinger ends the lingering of its batch.
func (g *group) extendLinger(mayLinger bool) {
	p := &g.proposals
	p.hasUrgentEntry = p.hasUrgentEntry || !mayLinger
	if now := g.endpoint.Clock.Now(); now < p.lingerUntil {
		p.lingerUntil = now + getAppendInterval(len(g.nodes))
	}
}

// scheduleAppend calls flushProposals at appendAt. That batch announces the last commit in place of a heartbeat.
func (g *group) scheduleAppend(appendAt time.Duration) {
	if g.proposals.timer != nil {
		g.proposals.timer.Stop()
	}
	g.proposals.timer = g.endpoint.Clock.RunAfter(appendAt-g.endpoint.Clock.Now(), g.raft.scheduleReady)
	g.leader.expectAppend(appendAt)
}
