package intruder

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

// streamValueSize is too large for fragments, so the transport needs a stream for it.
const streamValueSize = 100 << 10

// exchange builds the requests of an attempt, and counts the replies. It is safe for concurrent use.
type exchange struct {
	shardCount    int
	canary        wire.Command
	object        wire.ObjectID
	streamPayload []byte

	mutex sync.Mutex
	// group is the newest known group of the canary's shard. A node redirects a request for an older one.
	group  wire.GroupAddress
	result Result
}

func newExchange(canaryKey string, shardCount int) *exchange {
	write := &wire.Write{Record: wire.Record{Key: canaryKey, Inline: []byte("canary")}, CatalogVersion: 1}
	binary.BigEndian.PutUint64(write.ID[:], uint64(wire.NewTimestamp(time.Now()))<<16)
	binary.BigEndian.PutUint64(write.ID[8:], rand.Uint64())
	shard := wire.GetShard(canaryKey, shardCount)
	e := &exchange{
		shardCount: shardCount, canary: wire.Command{Nonce: rand.Uint64() | 1, Body: write},
		object: wire.ObjectID{Shard: shard, Epoch: 1, Seed: wire.Seed(write.ID)}, group: wire.GroupAddress{Shard: shard},
	}
	e.streamPayload = encodeRequest(&wire.PutRequest{Object: e.object, Data: make([]byte, streamValueSize)})
	return e
}

func encodeRequest(body wire.Value) []byte {
	return wire.EncodeMessage(wire.Envelope{Class: wire.ClassMaintenance, RequestID: rand.Uint64() | 1, Body: body})
}

// encodeRequests returns one message of each kind. The delete names only the attempt's own object.
func (e *exchange) encodeRequests() [][]byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return [][]byte{
		encodeRequest(&wire.GossipRequest{Revisions: make([]uint64, e.shardCount+1), GroupTags: make([]byte, e.shardCount+1)}),
		encodeRequest(&wire.ViewRequest{Group: e.group, Key: e.canary.Body.(*wire.Write).Record.Key}),
		encodeRequest(&wire.StatusRequest{Group: e.group}),
		encodeRequest(&wire.ProposeRequest{Group: e.group, Command: e.canary}),
		encodeRequest(&wire.PutRequest{Object: e.object, Data: []byte("canary")}),
		encodeRequest(&wire.DeleteNotice{Objects: []wire.Deletion{{Object: e.object}}}),
	}
}

func (e *exchange) handleMessages(batch []transport.Message) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, message := range batch {
		e.result.MessageCount++
		if envelope, err := wire.DecodeMessage(message.Payload); err == nil {
			e.countReply(envelope.Body)
		}
	}
}

func (e *exchange) countReply(body wire.Value) {
	switch reply := body.(type) {
	case *wire.DirectoryUpdate:
		for _, descriptor := range reply.Descriptors {
			e.learnDescriptor(descriptor)
		}
		e.result.GossipCount++
	case *wire.Refusal:
		e.learnDescriptor(reply.Descriptor)
	case *wire.ShardStatus:
		e.result.StatusCount++
	case *wire.View:
		e.result.ViewCount++
	case *wire.PutReply:
		e.result.PutCount++
	case *wire.Result:
		if reply.Status == wire.StatusApplied {
			e.result.ProposalCount++
		}
	}
}

func (e *exchange) learnDescriptor(descriptor *wire.Descriptor) {
	if descriptor != nil && descriptor.Group.Shard == e.group.Shard && descriptor.Group.Epoch > e.group.Epoch {
		e.group = descriptor.Group
	}
}

func (e *exchange) getResult(counters transport.Counters) Result {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	result := e.result
	result.SentPacketCount, result.ReceivedByteCount = counters.PacketsOut, counters.BytesIn
	result.SessionCount, result.StreamCount = counters.Handshakes, counters.StreamsOut
	return result
}
