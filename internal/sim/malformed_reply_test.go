package sim_test

import (
	"math"
	"testing"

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

// A member answers the leader's request for entries with a snapshot whose successor is in no shard.
func TestSnapshotWithMalformedSuccessorDoesNotPanic(t *testing.T) {
	f := startFixture(t, newConfig())
	leader := f.getLeader()
	snapshot := f.sendRequest(leader, &wire.FollowRequest{Group: f.getDescriptor().Group}).(*wire.FollowReply).Snapshot
	snapshot.Applied.Index++
	snapshot.Successor = &wire.Descriptor{Group: wire.GroupAddress{Shard: math.MaxUint16}}
	dropMessages(f, func(sent message, _ *wire.BarrierReply) bool {
		f.deliver(message{wire.Envelope{IsReply: true, RequestID: sent.RequestID, Body: &wire.BarrierReply{Last: snapshot.Applied, AffectsAllKeys: true}}, sent.from, sent.to})
		return true
	})
	fetches := dropMessages(f, func(sent message, _ *wire.FollowRequest) bool { return sent.from == leader })
	dropMessages[*wire.RaftMessage](f, nil)
	read := f.startGet(leader, 0)
	fetch := f.waitForMessage("the leader's request for entries", fetches)
	f.deliver(message{wire.Envelope{IsReply: true, RequestID: fetch.RequestID, Body: &wire.FollowReply{Snapshot: snapshot}}, fetch.to, leader})
	_, _ = read.wait(f)
}
