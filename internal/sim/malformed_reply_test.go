package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A member answers an import's request with the view of a shard that does not exist.
func TestViewOfAnotherShardDoesNotPanic(t *testing.T) {
	f := startFixture(t, newConfig())
	views := dropMessages(f, func(_ message, view *wire.View) bool { return view.Shard == dataShard })
	var imported future[api.ImportResult]
	f.StartImport(f.getNonMembers()[0], []history.KeyIndex{0}, inlineSize, imported.complete)
	f.waitForMessage("the view", views).Body.(*wire.View).Shard = math.MaxUint16
	f.releaseMessages(views)
	result, err := imported.wait(f)
	f.require(err != nil || result.StoredCount == 1, "Import returned %+v without an error", result)
}

// Every source sends an invalid state at first, so no successor may start from one.
func TestInvalidStateIsDiscarded(t *testing.T) {
	for name, damageReply := range map[string]func(*wire.StateReply){
		"successor in no shard": func(reply *wire.StateReply) {
			reply.Header.Successor = &wire.Descriptor{Group: wire.GroupAddress{Shard: math.MaxUint16}}
		},
		"no header":   func(reply *wire.StateReply) { reply.Header = nil },
		"flipped bit": func(reply *wire.StateReply) { reply.Piece.Items[10] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			writes, epoch := f.putKeys(3, inlineSize), f.getEpoch()
			replies := dropMessages(f, func(sent message, reply *wire.StateReply) bool {
				damageReply(reply)
				f.deliver(sent)
				return true
			})
			f.SetLayoutFrozen(false)
			f.RunFor(5 * time.Second)
			f.require(len(replies.messages) > 0 && f.getEpoch() == epoch, "after %d invalid replies the epoch is %d, expected %d", len(replies.messages), f.getEpoch(), epoch)
			f.removeRules(replies)
			f.rotate(1)
			f.requireValues(writes)
		})
	}
}
