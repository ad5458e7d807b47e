package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// returnWithUndecidedEntry lets one follower sync a write of key 0 and crash before it learns of a commit. The others
// recover without it, from disks that lack the write. If isSaved, a bare majority had acknowledged the write, and their
// disks are old. Otherwise the write reached only the leader and that follower, and only the leader's disk is old.
func returnWithUndecidedEntry(t *testing.T, isSaved bool) (*fixture, *sim.Write) {
	f := startSpanningFixture(t, 11)
	f.save(f.NewPut(0, inlineSize))
	f.RunFor(2 * time.Second)
	leader, followers, write := f.getLeader(), f.getFollowers(), f.NewPut(0, inlineSize)
	holder, rolledBack := followers[0], []wire.NodeID{leader}
	if isSaved {
		f.ExceedFaultBound()
		rolledBack = append(rolledBack, followers[1:5]...)
	}
	stopped := excludeNodes(followers[1:], rolledBack...)
	f.Crash(stopped...)
	rollBackDisks := f.saveDisks(rolledBack...)
	hasEntry := false
	laterMessages := dropMessages(f, func(sent message, body wire.Value) bool {
		if sent.to != holder || hasEntry {
			return sent.to == holder
		}
		raftMessage, isRaftMessage := body.(*wire.RaftMessage)
		hasEntry = isRaftMessage && len(raftMessage.Entries) > 0
		return false
	})
	keyCount := len(f.SaveDiskImage(holder).ListKeys("g"))
	if isSaved {
		f.saveVia(leader, write)
	} else {
		f.startAttempt(leader, write)
	}
	f.waitUntil("the holder's sync", func() bool { return len(f.SaveDiskImage(holder).ListKeys("g")) > keyCount })
	f.Crash(holder)
	f.removeRules(laterMessages)
	rollBackDisks()
	f.Restart(stopped...)
	f.RunFor(recoveryTimeout)
	f.Restart(holder)
	f.RunFor(2 * recoveryTimeout)
	f.rotate(2)
	return f, write
}

func TestLossIsReportedIfTheOnlyHolderNeverLearnedOfTheCommit(t *testing.T) {
	f, write := returnWithUndecidedEntry(t, true)
	var violation error
	if result, err := f.Get(0, 0); err == nil && !isResultOf(result, write) && f.getStatus().DivergedEpoch == 0 {
		violation = fmt.Errorf("with all nodes running, a read returned version %d after version %d was saved", result.Version, write.Result.Version)
	}
	f.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-old-disks-beyond-k", violation)
}

// This run stays within k old disks. A rule that reported the holder's entry would close the shard.
func TestUncommittedEntryOfAReturningMemberClosesNoShard(t *testing.T) {
	f, write := returnWithUndecidedEntry(t, false)
	result, err := f.Get(0, 0)
	f.require(err == nil && !isResultOf(result, write), "a read returned %+v and error %v, expected the earlier value", result, err)
}
