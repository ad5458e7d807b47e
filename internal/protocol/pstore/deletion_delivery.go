package pstore

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// deletionSyncDelay is how long a holder may wait for a sync to share, before it confirms a DeleteNotice.
	deletionSyncDelay = 3 * time.Second
	deletionTimeout   = deletionSyncDelay + 2*time.Second
	// maxUnconfirmedDeletions bounds the deletions that a node repeats. The watermark collects what does not fit.
	maxUnconfirmedDeletions = 1 << 16
	// In each deletionTimeout, a node repeats one notice to each of up to retriedHolderCount holders.
	retriedHolderCount = 3
	// Each confirmation releases noticesPerConfirmation further notices, so a backlog drains at a growing rate.
	noticesPerConfirmation = 4
)

// sendDeletions sends one notice, and queues objects for a repetition unless holder confirms it.
func (s *Store) sendDeletions(holder wire.NodeID, objects []wire.Deletion) {
	notice := &wire.DeleteNotice{Objects: slices.DeleteFunc(slices.Clone(objects), s.mayBeFromLostHistory)}
	if s.endpoint.GetActiveFormat() < wire.SafetyFormat {
		for index := range notice.Objects {
			notice.Objects[index].DecidedAt = 0
		}
	}
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: deletionTimeout, Deadline: s.endpoint.Clock.Now() + deletionTimeout}
	race.OnTimeout = func() { s.addUnconfirmedDeletions(holder, objects) }
	race.RunRound = func(int) {
		race.Call(holder, notice, func(wire.Value) {
			race.Finish()
			for range noticesPerConfirmation {
				s.repeatNotice(holder)
			}
		})
	}
	s.endpoint.StartRace(race)
}

func (s *Store) addUnconfirmedDeletions(holder wire.NodeID, objects []wire.Deletion) {
	c := &s.collector
	for _, deletion := range objects {
		// A repair may list an unlisted copy at any time, and a holder with a new disk would not know that.
		if !deletion.IsUnlisted && c.unconfirmedCount < maxUnconfirmedDeletions {
			c.unconfirmed[holder] = append(c.unconfirmed[holder], deletion)
			c.unconfirmedCount++
		}
	}
	s.scheduleDeletionRetry()
}

func (s *Store) scheduleDeletionRetry() {
	c := &s.collector
	if c.isRetryScheduled || c.unconfirmedCount == 0 {
		return
	}
	c.isRetryScheduled = true
	s.endpoint.Clock.RunAfter(deletionTimeout, func() {
		holders := slices.Sorted(maps.Keys(c.unconfirmed))
		for rank, index := range s.endpoint.Random.Perm(len(holders)) {
			if holder := holders[index]; s.directory.Catalog.Roster.FindNode(holder) == nil {
				c.unconfirmedCount -= len(c.unconfirmed[holder])
				delete(c.unconfirmed, holder)
			} else if rank < retriedHolderCount {
				s.repeatNotice(holder)
			}
		}
		c.isRetryScheduled = false
		s.scheduleDeletionRetry()
	})
}

// repeatNotice sends the oldest unconfirmed deletions of holder, if it has any.
func (s *Store) repeatNotice(holder wire.NodeID) {
	c := &s.collector
	queued := c.unconfirmed[holder]
	count := min(len(queued), deletionsPerNotice)
	if count == 0 {
		return
	}
	if c.unconfirmed[holder] = queued[count:]; count == len(queued) {
		delete(c.unconfirmed, holder)
	}
	c.unconfirmedCount -= count
	c.repetitionDeadline = s.endpoint.Clock.Now() + deletionTimeout
	s.sendDeletions(holder, queued[:count:count])
}
