package sim_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// A slow link holds the replies to the pings of a hedge until the value has almost arrived.
func TestFetchIsNotDuplicatedWhileItFillsTheLink(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	value := bytes.Repeat([]byte("v"), 1<<20)
	s.saveValue("large", value)
	s.RunFor(5 * time.Second)
	reader := excludeNodes(s.ListNodes(), s.scanKey("large").ValueHolders...)[0]
	values := dropMessages(s.fixture, func(sent message, _ *wire.GetReply) bool { return sent.to == reader })
	read := new(future[api.ReadResult])
	sim.StartCall(s.Cluster, reader, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: "large"}, done)
	}, read.complete)
	s.waitForMessage("a holder sends the value", values)
	queued := dropMessages(s.fixture, func(sent message, _ wire.Value) bool { return sent.to == reader })
	s.RunFor(time.Second)
	s.removeRules(queued)
	s.deliver(queued.messages...)
	s.RunFor(20 * time.Millisecond)
	s.require(len(values.messages) == 1, "%d holders sent the value, expected 1", len(values.messages))

	// The first transfer never ends, so a later round must replace it.
	s.removeRules(values)
	s.waitUntil("the read ends", func() bool { return read.isDone })
	s.require(read.err == nil && bytes.Equal(read.result.Value, value), "the read returned %d bytes and error %v", len(read.result.Value), read.err)
}
