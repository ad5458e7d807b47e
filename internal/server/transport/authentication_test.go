package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// findDatagram returns the first datagram of the given type from node 1.
func findDatagram(t *testing.T, datagrams [][]byte, kind packetType) []byte {
	t.Helper()
	index := slices.IndexFunc(datagrams, func(datagram []byte) bool {
		return bytes.HasPrefix(datagram, appendPacketPrefix(nil, kind, 1))
	})
	if index < 0 {
		t.Fatalf("node 1 sent no packet of type %d", kind)
	}
	return bytes.Clone(datagrams[index])
}

func TestDatagramsAreEncryptedAndFitTheMTU(t *testing.T) {
	proxy := startProxy(t)
	recording := proxy.startRecording()
	payload := bytes.Repeat([]byte("cleartext"), 2000)
	proxy.first.sendNow(2, payload)
	proxy.second.requireMessage(t, 1, payload)
	for _, datagram := range recording() {
		if len(datagram) > 1452 || bytes.Contains(datagram, []byte("cleartext")) {
			t.Fatalf("a datagram of %d bytes is oversized or not encrypted", len(datagram))
		}
	}
}

func TestReplayedDatagramsAreNotDelivered(t *testing.T) {
	proxy := startProxy(t)
	first, second := proxy.first, proxy.second
	recording := proxy.startRecording()
	requireDelivery(t, first, second, 10)
	requireDelivery(t, second, first, 10)
	requireDelivery(t, first, second, 10)
	replayPackets := func() {
		for _, kind := range []packetType{packetHello, packetAccept, packetData} {
			proxy.injectDatagram(second, findDatagram(t, recording(), kind))
		}
	}
	replayPackets()
	second.waitForDrops(t, DropReplay, 2)
	requireDelivery(t, first, second, 10)

	// A node that has lost the session must not create it again from a replay.
	second.mutex.Lock()
	second.peers[1].current = nil
	second.mutex.Unlock()
	proxy.setFilter(func(*testNode, []byte) bool { return false })
	initialDropCount := second.GetCounters().Drops[DropUnknownSession]
	replayPackets()
	second.waitForDrops(t, DropUnknownSession, initialDropCount+2)
	second.requireNoMessage(t)
	second.requireHandshakeCount(t, 1)
}

func TestModifiedDatagramsAreNotDelivered(t *testing.T) {
	proxy := startProxy(t)
	requireDelivery(t, proxy.first, proxy.second, 10)
	requireDelivery(t, proxy.second, proxy.first, 10)
	withheld := make(chan []byte, 1)
	proxy.setFilter(func(to *testNode, datagram []byte) bool {
		if to == proxy.second && len(datagram) > sealedHeaderSize+tagSize {
			withheld <- datagram
		}
		return false
	})
	proxy.first.sendNow(2, []byte("original"))
	original := <-withheld
	for index := range original {
		modified := bytes.Clone(original)
		modified[index] ^= 0x10
		proxy.injectDatagram(proxy.second, modified)
		proxy.injectDatagram(proxy.second, original[:index])
	}
	proxy.injectDatagram(proxy.second, original)
	proxy.second.requireMessage(t, 1, []byte("original"))
	proxy.setFilter(nil)
	requireDelivery(t, proxy.first, proxy.second, 10)
}

func TestStolenKeyFromAnotherAddressGetsNoAnswer(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, 10)
	config := first.config
	config.ListenAddress = "127.0.0.1:0"
	impostor := startNode(t, config)
	impostor.SetRoster([]wire.Node{second.getRosterEntry()})
	impostor.sendNow(2, []byte("forged"))
	impostor.sendNow(2, make([]byte, streamMessageSize))
	second.waitForDrops(t, DropUnknownSource, 2)
	requireDelivery(t, first, second, 10)
	second.requireHandshakeCount(t, 1)
	if count := impostor.GetCounters().PacketsIn; count != 0 {
		t.Fatalf("the impostor received %d datagrams", count)
	}
}

// The forged packets have valid signatures and the roster source address, but their sender sees no reply.
func TestStolenKeysWithSpoofedSourceHaveNoEffect(t *testing.T) {
	proxy := startProxy(t)
	first, second := proxy.first, proxy.second
	forgedIdentity, err := newIdentity(testClusterID, 1, first.config.PrivateKey, 0)
	requireNoError(t, err)
	// An attacker who was once a peer may also know the current credential of the target.
	second.mutex.Lock()
	targetBlock := handshakeBlock{echo: challenge{7}, credential: second.getPendingHandshake(second.peers[1], second.getTime()).identity.credential}
	second.mutex.Unlock()
	forgedSession, err := forgedIdentity.deriveSession(2, second.getRosterEntry().PublicKeys, &targetBlock)
	requireNoError(t, err)
	accept, _ := forgedSession.sealDatagram(make([]byte, 0, maxDatagramSize), 1, []queuedFrame{{frame: frame{payload: []byte("forged")}}})
	injectForgeries := func() {
		for _, kind := range []packetType{packetHello, packetOffer} {
			proxy.injectDatagram(second, appendHandshakeBlock(appendPacketPrefix(nil, kind, 1), forgedSession.unconfirmedBlock))
		}
		for _, kind := range []packetType{packetAccept, packetData, packetData | packetReturnedFlag} {
			proxy.injectDatagram(second, append(appendPacketPrefix(nil, kind, 1), accept[packetPrefixSize:]...))
		}
	}
	// Forgeries precede every real datagram, during the handshake and after it.
	injectForgeries()
	proxy.setFilter(func(to *testNode, _ []byte) bool {
		if to == second {
			injectForgeries()
		}
		return true
	})
	for range 3 {
		requireDelivery(t, first, second, 10)
		requireDelivery(t, second, first, 10)
	}
	first.requireHandshakeCount(t, 1)
	second.requireHandshakeCount(t, 1)
	if drops := second.GetCounters().Drops; drops[DropAuthentication] != 0 || drops[DropUnknownSession] < 16 {
		t.Fatalf("drops are %v, expected every forgery to be rejected before any cryptography", drops)
	}
}

func TestReturnedPacketNeedsValidTag(t *testing.T) {
	proxy := startProxy(t)
	recording := proxy.startRecording()
	requireDelivery(t, proxy.first, proxy.second, 10)
	returned := findDatagram(t, recording(), packetAccept)
	appendPacketPrefix(returned[:0], packetAccept|packetReturnedFlag, 2)
	returned[len(returned)-1] ^= 1
	proxy.injectDatagram(proxy.first, returned)
	proxy.first.waitForDrops(t, DropAuthentication, 1)
	requireDelivery(t, proxy.first, proxy.second, 10)
	proxy.first.requireHandshakeCount(t, 1)
}

func TestWrongClusterIDIsRejected(t *testing.T) {
	config := newTestConfig(t, 2)
	config.ClusterID = wire.ClusterID{2}
	first, second := startNode(t, newTestConfig(t, 1)), startNode(t, config)
	connectNodes(first, second)
	first.sendNow(2, []byte("other cluster"))
	first.waitForDrops(t, DropAuthentication, 1)
	first.requireHandshakeCount(t, 0)
	second.requireHandshakeCount(t, 0)
	second.requireNoMessage(t)
}

func TestKeyOutsideTheRosterIsRejectedUntilItIsAdded(t *testing.T) {
	first, second := startPair(t)
	first.config.PrivateKey = generateKey(t)
	first.SetPrivateKey(first.config.PrivateKey)
	first.sendNow(2, []byte("unknown key"))
	second.waitForDrops(t, DropAuthentication, 1)
	second.requireHandshakeCount(t, 0)
	connectNodes(first, second)
	requireDelivery(t, first, second, 10)
}
