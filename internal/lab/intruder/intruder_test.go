package intruder

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

// startEchoNode adds a node to genesis that returns each message to its sender.
func startEchoNode(t *testing.T, genesis *wire.Genesis) (*transport.Transport, ed25519.PrivateKey) {
	t.Helper()
	id := wire.NodeID(len(genesis.Nodes))
	key := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(id)))
	network, err := transport.Listen(transport.Config{NodeID: id, PrivateKey: key, ListenAddress: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = network.Close() })
	network.Start(func(batch []transport.Message) {
		for _, message := range batch {
			network.Send(message.From, message.Payload)
		}
		network.Flush()
	})
	genesis.Nodes = append(genesis.Nodes,
		wire.Node{ID: id, Address: network.GetAddress().String(), PublicKeys: []wire.PublicKey{config.GetPublicKey(key)}})
	return network, key
}

func TestAttemptReceivesMessagesOnlyAtARosterAddress(t *testing.T) {
	genesis := wire.Genesis{ShardCount: 1}
	target, _ := startEchoNode(t, &genesis)
	impersonated, key := startEchoNode(t, &genesis)
	target.SetRoster(genesis.Nodes)
	runAttempt := func(address netip.AddrPort) Result {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		result, err := Attempt{Genesis: genesis, NodeID: 1, PrivateKey: key, Address: address, CanaryKey: "canary"}.Run(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	if result := runAttempt(netip.MustParseAddrPort("127.0.0.1:0")); result.ReceivedByteCount > 0 || result.SentPacketCount == 0 {
		t.Errorf("outside the roster the result is %+v, expected sent packets and no received byte", result)
	}
	if err := impersonated.Close(); err != nil {
		t.Fatal(err)
	}
	if result := runAttempt(impersonated.GetAddress()); result.ReceivedByteCount == 0 || result.MessageCount == 0 {
		t.Errorf("at the roster address the result is %+v, expected received bytes and messages", result)
	}
}
