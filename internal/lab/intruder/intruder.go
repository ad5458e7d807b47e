// Package intruder tests the peer transport's guard against stolen keys. It impersonates a node of the
// harness's own cluster with the production transport, and counts what the other nodes send back.
package intruder

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

const (
	sendInterval = 500 * time.Millisecond
	// streamTargetCount is the number of nodes to which an attempt opens streams.
	streamTargetCount = 4
)

// Attempt impersonates one node.
type Attempt struct {
	// Genesis is the content of the cluster file. Its nodes are the only destinations.
	Genesis    wire.Genesis
	NodeID     wire.NodeID
	PrivateKey ed25519.PrivateKey
	// Address is the source of all traffic. Port 0 selects a free port.
	Address netip.AddrPort
	// CanaryKey is the key that the attempt proposes to write.
	CanaryKey string
}

// Result counts the traffic of one or more attempts.
type Result struct {
	// SentPacketCount and ConnectionCount show that the attempt ran, and that the nodes were reachable.
	SentPacketCount, ConnectionCount uint64
	// ReceivedByteCount counts all UDP and TCP payload, whether or not it could be decrypted.
	ReceivedByteCount, SessionCount, StreamCount, MessageCount uint64
	// These count the replies that granted each kind of request. Gossip, status and view reveal placement.
	GossipCount, StatusCount, ViewCount, ProposalCount, PutCount uint64
}

// Add adds the counts of other to r.
func (r *Result) Add(other Result) {
	r.SentPacketCount += other.SentPacketCount
	r.ConnectionCount += other.ConnectionCount
	r.ReceivedByteCount += other.ReceivedByteCount
	r.SessionCount += other.SessionCount
	r.StreamCount += other.StreamCount
	r.MessageCount += other.MessageCount
	r.GossipCount += other.GossipCount
	r.StatusCount += other.StatusCount
	r.ViewCount += other.ViewCount
	r.ProposalCount += other.ProposalCount
	r.PutCount += other.PutCount
}

// HasFullAccess reports whether a stream was opened and every kind of request was granted.
func (r Result) HasFullAccess() bool {
	return min(r.StreamCount, r.GossipCount, r.StatusCount, r.ViewCount, r.ProposalCount, r.PutCount) > 0
}

// Run sends every kind of message to every other node, until ctx ends or the attempt has full access.
func (a Attempt) Run(ctx context.Context) (Result, error) {
	network, err := transport.Listen(transport.Config{
		ClusterID: a.Genesis.ClusterID, NodeID: a.NodeID, PrivateKey: a.PrivateKey, ListenAddress: a.Address.String(),
	})
	if err != nil {
		return Result{}, err
	}
	exchange := newExchange(a.CanaryKey, a.Genesis.ShardCount)
	network.SetRoster(a.Genesis.Nodes)
	network.Start(exchange.handleMessages)
	var targets []wire.Node
	for _, index := range rand.Perm(len(a.Genesis.Nodes)) {
		if node := a.Genesis.Nodes[index]; node.ID != a.NodeID {
			targets = append(targets, node)
		}
	}
	streamTargets := targets[:min(streamTargetCount, len(targets))]
	dialResults := make([]Result, len(streamTargets))
	var dials sync.WaitGroup
	for index, node := range streamTargets {
		dials.Go(func() { dialResults[index] = a.dialWithoutSession(ctx, node.Address) })
	}
	for isRunning := true; isRunning; {
		payloads := exchange.encodeRequests()
		for _, node := range targets {
			for _, payload := range payloads {
				network.Send(node.ID, payload)
			}
		}
		for _, node := range streamTargets {
			network.Send(node.ID, exchange.streamPayload)
		}
		network.Flush()
		isRunning = timing.SleepUntil(ctx, time.Now().Add(sendInterval)) && !exchange.getResult(network.GetCounters()).HasFullAccess()
	}
	err = network.Close()
	dials.Wait()
	result := exchange.getResult(network.GetCounters())
	for _, dialResult := range dialResults {
		result.Add(dialResult)
	}
	return result, err
}

// dialWithoutSession sends a stream preamble with a random session ID, and counts the bytes of the reply. The
// transport itself never dials before it has a session.
func (a Attempt) dialWithoutSession(ctx context.Context, address string) Result {
	const protocolVersion = 2
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: a.Address.Addr().AsSlice()}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		// The node may be blocked or down.
		return Result{}
	}
	defer func() { _ = connection.Close() }()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	preamble := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{protocolVersion}, uint16(a.NodeID)), rand.Uint64())
	counted := &countingConnection{Conn: connection}
	if _, err := connection.Write(preamble); err == nil {
		// A TLS server sends nothing before a ClientHello. Only the byte count matters, not the error.
		_ = tls.Client(counted, &tls.Config{ServerName: "node", MinVersion: tls.VersionTLS13}).HandshakeContext(ctx)
	}
	return Result{ConnectionCount: 1, ReceivedByteCount: counted.receivedByteCount}
}

type countingConnection struct {
	net.Conn
	receivedByteCount uint64
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.receivedByteCount += uint64(size)
	return size, err
}
