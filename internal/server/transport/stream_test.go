package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func dialNode(t *testing.T, target *testNode) net.Conn {
	socket, err := (&net.Dialer{LocalAddr: getTestAddress()}).Dial("tcp", target.config.ListenAddress)
	requireNoError(t, err)
	t.Cleanup(func() { closeSocket(socket) })
	requireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

// openRawStream authenticates to target as node 1, with the given key and session secrets.
func openRawStream(t *testing.T, target *testNode, key ed25519.PrivateKey, secrets *session) (*tls.Conn, error) {
	socket := dialNode(t, target)
	_, err := socket.Write(encodeStreamPreamble(1, secrets.id))
	requireNoError(t, err)
	certificate, err := newCertificate(key)
	requireNoError(t, err)
	if _, err := negotiateStreamKey(socket, []ed25519.PrivateKey{key}, nil); err != nil {
		return nil, err
	}
	connection := tls.Client(socket, newTLSConfig(certificate, target.getRosterEntry().PublicKeys, new(wire.PublicKey)))
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	return connection, exchangeStreamProofs(connection, secrets, 1, target.nodeID)
}

func startPairWithSession(t *testing.T) (first, second *testNode, established *session) {
	first, second = startPair(t)
	requireDelivery(t, first, second, 10)
	return first, second, readState(first, func() *session { return first.peers[2].current })
}

// Every connection here has the IP address of the real peer.
func TestStreamNeedsRosterKeyAndSession(t *testing.T) {
	first, second, established := startPairWithSession(t)
	stolenKey := first.config.PrivateKey
	cases := []struct {
		name    string
		key     ed25519.PrivateKey
		secrets *session
		cause   DropCause
	}{
		{"stolen key without a session", stolenKey, &session{}, DropUnknownSession},
		{"stolen key and session ID", stolenKey, &session{id: established.id}, DropAuthentication},
		{"session without the key", generateKey(t), established, DropAuthentication},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			initialDropCount := second.GetCounters().Drops[testCase.cause]
			if _, err := openRawStream(t, second, testCase.key, testCase.secrets); err == nil {
				t.Fatal("the stream was authenticated")
			}
			second.waitForDrops(t, testCase.cause, initialDropCount+1)
		})
	}
	if count := second.GetCounters().StreamsIn; count != 0 {
		t.Fatalf("StreamsIn is %d, expected 0", count)
	}
	requireDelivery(t, first, second, streamMessageSize)
}

func TestStreamClosesOnOversizedLength(t *testing.T) {
	first, second, established := startPairWithSession(t)
	connection, err := openRawStream(t, second, first.config.PrivateKey, established)
	requireNoError(t, err)
	requireNoError(t, (&streamConnection{tls: connection}).writeMessage([]byte("valid")))
	second.requireMessage(t, 1, []byte("valid"))
	_, err = connection.Write(binary.BigEndian.AppendUint32(nil, env.MaxMessageSize+1))
	requireNoError(t, err)
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("Read returned %v, expected EOF", err)
	}
}

func TestSilentConnectionsDoNotExcludePeers(t *testing.T) {
	first, second := startPair(t)
	for range maxUnauthenticatedCount + 1 {
		dialNode(t, second)
	}
	second.waitForDrops(t, DropQueueFull, 1)
	requireDelivery(t, first, second, streamMessageSize)
}

func TestStreamUsesListenAddressAsSource(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 by default")
	}
	first, second := startPairAt(t, "127.9.0.1:0", "127.9.0.2:0")
	requireDelivery(t, first, second, streamMessageSize)
	if received, err := io.ReadAll(dialNode(t, second)); len(received) != 0 || err != nil {
		t.Fatalf("a connection from outside the roster read %d bytes and error %v, expected EOF", len(received), err)
	}
	second.waitForDrops(t, DropUnknownSource, 1)
}

func TestStalledPeerDelaysNoOtherPeer(t *testing.T) {
	sender, healthy, stalled := startNode(t, newTestConfig(t, 1)), startNode(t, newTestConfig(t, 2)), listenNode(t, newTestConfig(t, 3))
	stalled.Start(func(batch []Message) {
		stalled.received <- batch[0]
		<-t.Context().Done()
	})
	connectNodes(sender, healthy, stalled)
	requireDelivery(t, sender, stalled, streamMessageSize)
	payload := make([]byte, 1<<20)
	for range maxStreamQueueLength {
		sender.Send(3, payload)
	}
	requireDelivery(t, sender, healthy, streamMessageSize)
	if drops := sender.GetCounters().Drops; drops[DropQueueFull] == 0 || drops[DropStreamFailure] != 0 {
		t.Fatalf("drops are %v, expected a full queue and a stream that has not yet failed", drops)
	}
}

func TestStreamReconnectsAfterRestart(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, streamMessageSize)
	requireNoError(t, second.Close())
	first.waitForStreamsToClose(t)
	restarted := startNode(t, second.config)
	connectNodes(first, restarted)
	requireDelivery(t, first, restarted, streamMessageSize)
}

func TestStreamIsReusedAndClosedWhenIdle(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	requireDelivery(t, first, second, streamMessageSize)
	requireDelivery(t, first, second, streamMessageSize)
	if count := first.GetCounters().StreamsOut; count != 1 {
		t.Fatalf("StreamsOut is %d, expected 1", count)
	}
	first.waitForStreamsToClose(t)
	second.waitForStreamsToClose(t)
}

func TestStreamToUnreachablePeerReleasesItsQueue(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t)
	proxy.setFilter(func(*testNode, []byte) bool { return false })
	proxy.first.sendNow(2, make([]byte, streamMessageSize))
	proxy.first.waitForDrops(t, DropStreamFailure, 1)
	proxy.first.waitForStreamsToClose(t)
}

func TestStreamRetriesAfterStalePingReply(t *testing.T) {
	first, second, staleSession := startPairWithSession(t)
	requireNoError(t, second.Close())
	restarted := listenNode(t, second.config)
	connectNodes(first, restarted)
	initialCount, payload := first.GetCounters().PacketsOut, generatePayload(streamMessageSize)
	first.sendNow(2, payload)
	waitUntil(t, "the ping is sent", func() bool { return first.GetCounters().PacketsOut > initialCount })
	first.mutex.Lock()
	first.peers[2].outbound.reportSession(staleSession)
	first.mutex.Unlock()
	restarted.startCollecting()
	restarted.requireMessage(t, 1, payload)
}
