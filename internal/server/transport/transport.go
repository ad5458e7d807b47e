// Package transport carries authenticated, encrypted messages between the nodes of the roster.
//
// Small messages share UDP datagrams, medium messages are fragmented, and large messages use TLS streams.
// Delivery is best effort. docs/transport.md has the wire format, the limits and the security argument.
package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxBindAttemptCount limits the search for a port that is free for both UDP and TCP.
const maxBindAttemptCount = 16

// Config identifies the local node.
type Config struct {
	ClusterID  wire.ClusterID
	NodeID     wire.NodeID
	PrivateKey ed25519.PrivateKey
	// ListenAddress is the host and port to bind. Port 0 selects a free port. A specific IP address is
	// also the source address of outbound streams.
	ListenAddress string
	// MemoryLimit is that of the whole process, and sizes the queues. Zero selects defaultMemoryLimit.
	MemoryLimit int64
	// OnBeacon, unless nil, receives the sender of a beacon that BeaconKey authenticates, if the roster is small and lacks it.
	OnBeacon  func(sender wire.NodeID)
	BeaconKey []byte
	// Logger may be nil.
	Logger *slog.Logger
}

// Message is a payload from an authenticated peer. The receiver owns Payload and may retain it.
type Message struct {
	From    wire.NodeID
	Payload []byte
}

// Transport implements env.Network. All methods are goroutine-safe.
//
// The lock order is flushMutex, mutex, outbox.mutex. Only flushMutex is held during a socket call, and no
// lock is held during a call of deliver or the public-key operations for one peer.
type Transport struct {
	clusterID wire.ClusterID
	nodeID    wire.NodeID
	logger    *slog.Logger
	onBeacon  func(sender wire.NodeID)
	beaconKey []byte
	startTime time.Time
	socket    *datagramSocket
	listener  *net.TCPListener
	counters  atomicCounters
	outbox    outbox
	limits    queueLimits
	failures  chan error
	// inboundBytes has a capacity of limits.inboundBytes.
	inboundBytes *semaphore.Weighted

	// lifetime is cancelled by Close, under mutex. Goroutines start under mutex while it is not cancelled.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	goroutines     sync.WaitGroup

	// flushMutex guards flushBatch, and keeps datagrams in counter order.
	flushMutex sync.Mutex
	flushBatch *sendBatch
	// hasReadyPeers is set whenever readyPeers is not empty.
	hasReadyPeers atomic.Bool

	// mutex guards the fields below, and every peer and session.
	mutex       sync.Mutex
	deliver     func(batch []Message)
	privateKey  ed25519.PrivateKey
	retiredKeys []ed25519.PrivateKey
	identity    *identity
	peers       map[wire.NodeID]*peer
	peerIPs     map[netip.Addr]struct{}
	sender      senderState
	streams     streamState
}

var _ env.Network = (*Transport)(nil)

// Listen binds a UDP socket and a TCP listener to the same port. The roster is initially empty.
func Listen(config Config) (*Transport, error) {
	if len(config.PrivateKey) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("PrivateKey has %d bytes, expected %d", len(config.PrivateKey), ed25519.PrivateKeySize)
	}
	socket, listener, err := bindSockets(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers on %q: %w", config.ListenAddress, err)
	}
	t := &Transport{
		clusterID:  config.ClusterID,
		nodeID:     config.NodeID,
		logger:     config.Logger,
		onBeacon:   config.OnBeacon,
		beaconKey:  config.BeaconKey,
		startTime:  time.Now(),
		socket:     socket,
		listener:   listener,
		flushBatch: new(sendBatch),
		privateKey: config.PrivateKey,
		sender:     newSenderState(),
		failures:   make(chan error, 1),
		limits:     newQueueLimits(config.MemoryLimit),
	}
	t.inboundBytes = semaphore.NewWeighted(int64(t.limits.inboundBytes))
	if t.logger == nil {
		t.logger = slog.New(slog.DiscardHandler)
	}
	if err := socket.openUnresponsiveConnection(); err != nil {
		t.logger.Warn("could not open a second UDP socket, so hosts of this subnet that are down can fill the send buffer", "error", err)
	}
	t.lifetime, t.cancelLifetime = context.WithCancel(context.Background())
	return t, nil
}

func bindSockets(listenAddress string) (*datagramSocket, *net.TCPListener, error) {
	address, err := net.ResolveTCPAddr("tcp", listenAddress)
	if err != nil {
		return nil, nil, err
	}
	family := ""
	if address.IP.To4() != nil {
		family = "4"
	}
	for attemptCount := 1; ; attemptCount++ {
		listener, err := net.ListenTCP("tcp"+family, address)
		if err != nil {
			return nil, nil, err
		}
		port := listener.Addr().(*net.TCPAddr).Port
		socket, err := listenForDatagrams("udp"+family, &net.UDPAddr{IP: address.IP, Port: port, Zone: address.Zone})
		if err == nil {
			return socket, listener, nil
		}
		err = errors.Join(err, listener.Close())
		if address.Port != 0 || attemptCount == maxBindAttemptCount {
			return nil, nil, err
		}
	}
}

// GetAddress returns the bound IP address and port.
func (t *Transport) GetAddress() netip.AddrPort {
	return unmapAddress(t.listener.Addr().(*net.TCPAddr).AddrPort())
}

// Start begins receiving. Only the first call has an effect, and no handshake completes before it.
//
// Transport goroutines call deliver, possibly concurrently, with the messages of one batched read. deliver
// may call any method except Close. The batch slice is reused after deliver returns.
func (t *Transport) Start(deliver func(batch []Message)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deliver != nil || t.isClosed() {
		return
	}
	t.deliver = deliver
	t.goroutines.Go(newReceiver(t).receiveDatagrams)
	t.goroutines.Go(t.acceptStreams)
}

// SetPrivateKey selects the key for new handshakes. Existing sessions and streams continue. Peers reject
// the new key until it is in their roster.
func (t *Transport) SetPrivateKey(key ed25519.PrivateKey) {
	if len(key) != ed25519.PrivateKeySize {
		t.logger.Error("ignored a private key of invalid size", "size", len(key))
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.privateKey = key
	t.identity = nil
}

// Close discards queued messages, closes every socket and waits for calls of deliver to return.
func (t *Transport) Close() error {
	t.mutex.Lock()
	wasClosed := t.isClosed()
	t.cancelLifetime()
	t.replacePeers(nil)
	t.sender.stopRetryTimer()
	t.mutex.Unlock()
	var err error
	if !wasClosed {
		err = errors.Join(t.socket.close(), t.listener.Close())
	}
	t.goroutines.Wait()
	return err
}

func (t *Transport) isClosed() bool { return t.lifetime.Err() != nil }

// getTime returns the monotonic time since Listen, plus an offset so that zero is in the distant past.
func (t *Transport) getTime() time.Duration { return time.Since(t.startTime) + time.Hour }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
