package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// The responders have applied a write that the asker lacks. Their replies must cover every entry after
// the asker's applied index, and not only after their own.
func TestLaggingAskerWaitsForMissedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		laterWriteCount, compactionBytes int
		affectsAllKeys                   bool
	}{
		"listed key":        {laterWriteCount: 3},
		"key list too long": {laterWriteCount: 150, affectsAllKeys: true},
		"compacted log":     {laterWriteCount: 60, compactionBytes: 1, affectsAllKeys: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.Tuning.CompactionBytes = test.compactionBytes
			f := startFixture(t, config)
			writes, asker := f.putKeys(2, inlineSize), f.getFollowers()[0]
			f.requireValue(asker, 1, writes[1])
			replication := f.stopReplication(asker)
			writes[0] = f.save(f.NewPut(0, inlineSize))
			for range test.laterWriteCount {
				f.save(f.NewPut(2, inlineSize))
			}
			f.RunFor(300 * time.Millisecond)

			replies := recordMessages(f, func(sent message, _ *wire.BarrierReply) bool { return sent.to == asker })
			read := f.startGet(asker, 0)
			reply := f.waitForMessage("a barrier reply", replies).Body.(*wire.BarrierReply)
			result, err := read.wait(f)
			f.require(err != nil || isResultOf(result, writes[0]), "read returned version %d, expected %d", result.Version, writes[0].Result.Version)
			isListed := slices.Contains(reply.Keys, wire.HashKey(sim.GetKeyName(0)))
			f.require(reply.Applied.Position == reply.Last && reply.AffectsAllKeys == test.affectsAllKeys && isListed != test.affectsAllKeys, "barrier reply = %+v", reply)

			// The script now keeps the coordinator from hedging to another member.
			dropMessages[*wire.ReadRequest](f, nil)
			f.requireUnavailable(asker, 0)
			if !test.affectsAllKeys {
				f.requireValue(asker, 1, writes[1])
			}
			f.removeRules(replication)
			f.requireValue(asker, 0, writes[0])
		})
	}
}

// An import names no key in the header of its entry, so it makes every key of a lagging asker wait.
func TestLaggingAskerWaitsForMissedImport(t *testing.T) {
	f := startFixture(t, newConfig())
	asker := f.getFollowers()[0]
	f.stopReplication(asker)
	result, err := f.Import(f.getLeader(), []history.KeyIndex{0}, inlineSize)
	f.require(err == nil && result.StoredCount == 1, "Import returned %+v and %v", result, err)
	dropMessages[*wire.ReadRequest](f, nil)
	replies := recordMessages(f, func(sent message, reply *wire.BarrierReply) bool { return sent.to == asker && reply.AffectsAllKeys })
	f.requireUnavailable(asker, 0)
	f.require(len(replies.messages) > 0, "no barrier reply made every key wait")
}

// etcd#20418: barrier replies are held, a write commits, a new read starts, and the old replies arrive.
func TestOldBarrierReplyDoesNotSatisfyNewerRead(t *testing.T) {
	f := startFixture(t, newConfig())
	old, asker := f.putKeys(1, inlineSize)[0], f.getFollowers()[0]
	f.requireValue(asker, 0, old)
	replication := f.stopReplication(asker)
	dropMessages[*wire.ReadRequest](f, nil)
	replies := dropMessages(f, func(sent message, _ *wire.BarrierReply) bool { return sent.to == asker })
	oldRead := f.startGet(asker, 0)
	f.waitUntil("the replies of a majority", func() bool { return len(replies.messages) >= 2 })
	oldReplies := slices.Clone(replies.messages)
	current := f.save(f.NewPut(0, inlineSize))
	newRead := f.startGet(asker, 0)
	f.RunFor(5 * time.Millisecond)

	f.deliver(oldReplies...)
	result, err := oldRead.wait(f)
	f.require(err == nil && isResultOf(result, old), "the old replies did not complete the old read: version %d, error %v", result.Version, err)
	f.deliver(oldReplies...)
	f.RunFor(50 * time.Millisecond)
	f.require(!newRead.isDone, "the old replies completed the new read, with version %d", newRead.result.Version)
	f.removeRules(replies, replication)
	result, err = newRead.wait(f)
	f.require(err == nil && isResultOf(result, current), "the new read returned version %d and error %v", result.Version, err)
}
