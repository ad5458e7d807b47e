package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const zoneConfirmationTimeout = 4 * time.Second

// zoneConfirmer delays the results that tell a client that its data is saved.
//
// After the loss of a critical zone, a reset keeps only the entries that a survivor knows to be committed. So a leader
// reports a write as saved only once a member outside each critical zone has synced the entry, and a checkpoint that
// covers it. Commits, reads and the system shard do not wait. See journal/bug-large-zone-commits-alone.md.
type zoneConfirmer struct {
	*membership
	log        *raftLog
	raft       *raftNode
	machine    *stateMachine
	divergence *divergenceDetector
	recovery   *recovery
	zones      *zoneLayout
	proposers  *proposerTable
	// reportFullDisks is Store.ReportFullDisks.
	reportFullDisks func(wire.ShardID)

	// unconfirmed holds the results that wait for confirmResults.
	unconfirmed []index.Effect
}

// refusesWrites keeps a write that could not be acknowledged from becoming visible.
func (c *zoneConfirmer) refusesWrites() bool { return c.raft.isLeader() && c.zones.hasIsolatedZone() }

// needsConfirmation takes an applied entry and its result.
func (c *zoneConfirmer) needsConfirmation(entry wire.Entry, result *wire.Result) bool {
	if len(c.zones.getCriticalZones()) == 0 {
		return false
	}
	reportsSavedData := result.Status == wire.StatusApplied || len(result.Merged) > 0
	return reportsSavedData && !wire.GetCommandKind(entry.Command).GetProperties().SkipsZoneConfirmation
}

// submitResult sends the result of an applied entry to its proposers, now or in confirmResults.
func (c *zoneConfirmer) submitResult(entry wire.Entry, effect index.Effect) {
	switch {
	case !c.proposers.isWaiting(effect.Nonce):
	case c.needsConfirmation(entry, &effect.Result):
		c.unconfirmed = append(c.unconfirmed, effect)
	default:
		c.proposers.sendResult(effect)
	}
}

func (c *zoneConfirmer) discardResults() { c.unconfirmed = nil }

// confirmResults sends the results in unconfirmed once a member outside each critical zone has synced the
// applied checkpoint. After a timeout or a change of leader, the proposers repeat their commands.
func (c *zoneConfirmer) confirmResults() {
	effects := c.unconfirmed
	if len(effects) == 0 {
		return
	}
	c.unconfirmed = nil
	request, hasConfirmed := &wire.CheckpointSyncRequest{Group: c.address, Applied: c.machine.getCheckpoint()}, make([]bool, len(c.nodes))
	race := &rpc.Race{Class: wire.ClassWrite, Delay: 2 * c.log.getSyncAllowance(), Deadline: c.endpoint.Clock.Now() + zoneConfirmationTimeout}
	race.OnTimeout = func() {
		for _, effect := range effects {
			c.proposers.sendReply(effect.Nonce, &wire.Refusal{Reason: wire.RefusalUnavailable})
		}
	}
	finishIfConfirmed := func() {
		if _, isUnconfirmed := c.zones.findExclusiveZone(func(member int) bool { return hasConfirmed[member] }); !isUnconfirmed {
			race.Finish()
			for _, effect := range effects {
				c.proposers.sendResult(effect)
			}
		}
	}
	race.RunRound = func(int) {
		if finishIfConfirmed(); !slices.ContainsFunc(effects, func(effect index.Effect) bool { return c.proposers.isWaiting(effect.Nonce) }) {
			race.Finish()
		}
		for member, node := range c.nodes {
			if hasConfirmed[member] || !c.zones.isOutsideCriticalZone(member) {
				continue
			}
			race.Poll(node, request, func(body wire.Value) {
				if reply, isConfirmed := body.(*wire.CheckpointSyncReply); isConfirmed {
					if reply.IsDiskFull {
						c.reportFullDisks(c.address.Shard)
					}
					hasConfirmed[member] = true
					finishIfConfirmed()
				}
			})
		}
	}
	c.endpoint.StartRace(race)
}

// handleCheckpointSync does not answer while the log lacks an entry. The leader repeats the request.
func (c *zoneConfirmer) handleCheckpointSync(caller rpc.Caller, request *wire.CheckpointSyncRequest) {
	log, position := c.log, request.Applied.Position
	// An append of the same batch of messages must reach the disk first.
	c.raft.processReady()
	log.runAfterSync(func() {
		if c.isRetired || c.recovery.isRecovering || c.divergence.detectDivergence(request.Applied) {
			return
		}
		c.machine.applyThrough(position)
		// The state may be ahead of the log, but a survivor has only what is on its disk.
		hasEntries := log.getTerm(position.Index) == position.Term || log.base != nil && log.base.Applied.Index >= position.Index
		// The entries that were just applied may include the seal, or show a divergence.
		if !hasEntries || c.isRetired || c.divergence.detectDivergence(request.Applied) {
			return
		}
		if log.applied.Position.Index >= position.Index {
			log.writeCheckpoint(func() {
				caller.Reply(&wire.CheckpointSyncReply{IsDiskFull: c.endpoint.Disk.GetSpaceLevel() > env.SpaceLow})
			})
		}
	})
}
