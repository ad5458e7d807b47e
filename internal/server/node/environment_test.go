package node

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
)

type recordingNetwork struct {
	env.Network
	payloads []byte
}

func (n *recordingNetwork) Send(_ wire.NodeID, payload []byte) {
	n.payloads = append(n.payloads, payload...)
}

func TestMessagesReachTheTransportOnlyAfterTheBatch(t *testing.T) {
	recorder := &recordingNetwork{}
	network := &batchedNetwork{Network: recorder, resumption: newResumptionDetector(getGenerationReader())}
	loop := eventloop.New(eventloop.Hooks{EndBatch: network.releaseMessages})
	loop.Run(func() {
		network.Send(1, []byte("a"))
		loop.RunAfterBatch(func() {
			if len(recorder.payloads) > 0 {
				t.Error("a message left before the RunAfterBatch callback")
			}
			network.Send(2, []byte("b"))
		})
	})
	loop.Run(func() { network.Send(1, []byte("c")) })
	if string(recorder.payloads) != "abc" {
		t.Errorf("the transport received %q, expected %q", recorder.payloads, "abc")
	}
}

func TestSystemSourceNeverRepeatsItsBuffer(t *testing.T) {
	values := map[uint64]bool{}
	for _, source := range []*systemSource{{}, {}} {
		for range 1000 {
			values[source.Uint64()] = true
		}
	}
	if len(values) != 2000 {
		t.Errorf("2000 draws gave %d distinct values", len(values))
	}
}
