package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// startProxyAfterRestart returns two nodes with a confirmed session, which the second has then lost.
func startProxyAfterRestart(t *testing.T) *testProxy {
	proxy := startProxy(t)
	requireDelivery(t, proxy.first, proxy.second, 10)
	requireDelivery(t, proxy.second, proxy.first, 10)
	proxy.second.mutex.Lock()
	defer proxy.second.mutex.Unlock()
	proxy.second.peers[1].current = nil
	return proxy
}

const returnedOfferType = packetData | packetReturnedFlag | packetOfferFlag

func TestContactAfterARestartAddsTwoDatagrams(t *testing.T) {
	proxy := startProxyAfterRestart(t)
	recording := proxy.startRecording()
	requireDelivery(t, proxy.first, proxy.second, maxUnfragmentedSize)
	requireDelivery(t, proxy.second, proxy.first, 10)
	var kinds []packetType
	for _, datagram := range recording() {
		kinds = append(kinds, packetType(datagram[1]))
	}
	if expected := []packetType{packetData, returnedOfferType, packetAccept, packetData}; !slices.Equal(kinds, expected) {
		t.Fatalf("packet types are %v, expected %v", kinds, expected)
	}

	// A replay must not derive the key again, even while no session can send.
	proxy.first.mutex.Lock()
	proxy.first.peers[2].current.sendCount = maxSendCount
	proxy.first.mutex.Unlock()
	proxy.injectDatagram(proxy.first, recording()[1])
	proxy.first.waitForDrops(t, DropReplay, 1)
	proxy.first.requireHandshakeCount(t, 2)
}

func TestFullDatagramIsReturnedWithoutAnOffer(t *testing.T) {
	proxy := startProxyAfterRestart(t)
	recording := proxy.startRecording()
	requireDelivery(t, proxy.first, proxy.second, maxUnfragmentedSize+100)
	if returned := recording()[1]; packetType(returned[1]) != packetData|packetReturnedFlag {
		t.Fatalf("the returned datagram has type %#x and %d bytes", returned[1], len(returned))
	}
}

func TestInvalidReturnedOfferIsFollowedByAHello(t *testing.T) {
	proxy := startProxyAfterRestart(t)
	proxy.setFilter(func(_ *testNode, datagram []byte) bool {
		if packetType(datagram[1]) == returnedOfferType {
			datagram[len(datagram)-1] ^= 1
		}
		return true
	})
	requireDelivery(t, proxy.first, proxy.second, 10)
	proxy.first.waitForDrops(t, DropAuthentication, 1)
}

// The offer has a valid signature, and names the current session. Its sender has not seen a datagram of that session.
func TestReturnedOfferNeedsAValidTag(t *testing.T) {
	proxy := startProxyAfterRestart(t)
	forgedIdentity, err := newIdentity(testClusterID, 2, proxy.second.config.PrivateKey, 0)
	requireNoError(t, err)
	id := readState(proxy.first, func() sessionID { return proxy.first.peers[2].current.id })
	forged := slices.Concat(appendPacketPrefix(nil, returnedOfferType, 2), id[:], make([]byte, 100))
	proxy.injectDatagram(proxy.first, appendHandshakeBlock(forged, &handshakeBlock{credential: forgedIdentity.credential}))
	proxy.first.waitForDrops(t, DropAuthentication, 1)
	proxy.first.requireHandshakeCount(t, 1)
}

func TestSpoofedDatagramsGetOneOfferInAnInterval(t *testing.T) {
	first, _ := startPair(t)
	first.mutex.Lock()
	defer first.mutex.Unlock()
	spoofed := append(appendPacketPrefix(nil, packetData, 2), bytes.Repeat([]byte{1}, sealedHeaderSize+tagSize-packetPrefixSize)...)
	batch, now := new(sendBatch), first.getTime()
	for index := range 20 {
		first.returnDatagram(batch, first.peers[2], spoofed, now+offerInterval/10*time.Duration(index))
	}
	if size, expected := getTotalSize(batch.datagrams[:batch.count]), uint64(20*len(spoofed)+2*handshakeBlockSize); size != expected {
		t.Fatalf("the replies have %d bytes, expected %d", size, expected)
	}
}
