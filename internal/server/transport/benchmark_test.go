package transport

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRoundTrip echoes one flush of messages at a time. cpu-ns/op covers both nodes.
func BenchmarkRoundTrip(b *testing.B) {
	for _, load := range []struct{ size, messageCount int }{{1024, 1}, {1024, 32}, {50, 20}, {16 << 10, 1}, {1 << 20, 1}} {
		b.Run(fmt.Sprintf("size=%d/messages=%d", load.size, load.messageCount), func(b *testing.B) {
			client, server := startNode(b, newTestConfig(b, 1)), listenNode(b, newTestConfig(b, 2))
			server.Start(func(batch []Message) {
				for _, message := range batch {
					server.Send(message.From, message.Payload)
				}
				server.Flush()
			})
			connectNodes(client, server)
			payload := generatePayload(load.size)
			b.ReportAllocs()
			initialCPUTime := getProcessCPUTime(b)
			for b.Loop() {
				for range load.messageCount {
					client.Send(2, payload)
				}
				client.Flush()
				for range load.messageCount {
					<-client.received
				}
			}
			b.ReportMetric(float64(getProcessCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

// newSessionFactory returns a function that does the public-key work of one side of a handshake.
func newSessionFactory(b *testing.B) func() *session {
	peerKey := generateKey(b)
	localIdentity, err := newIdentity(testClusterID, 1, generateKey(b), 0)
	requireNoError(b, err)
	peerIdentity, err := newIdentity(testClusterID, 2, peerKey, 0)
	requireNoError(b, err)
	return func() *session {
		created, err := localIdentity.deriveSession(2, []wire.PublicKey{getPublicKey(peerKey)}, &handshakeBlock{credential: peerIdentity.credential})
		requireNoError(b, err)
		return created
	}
}

func BenchmarkDeriveSession(b *testing.B) {
	createSession := newSessionFactory(b)
	for b.Loop() {
		createSession()
	}
}

// BenchmarkRejectSpoofedPacket excludes the socket calls.
func BenchmarkRejectSpoofedPacket(b *testing.B) {
	for name, kind := range map[string]packetType{"hello": packetHello, "offer": packetOffer, "data": packetData} {
		b.Run(name, func(b *testing.B) {
			first, second := startPair(b)
			r, source := newReceiver(first.Transport), second.GetAddress()
			datagram := append(appendPacketPrefix(nil, kind, 2), generatePayload(handshakeBlockSize)...)
			for b.Loop() {
				r.replies.count = 0
				r.handleDatagram(datagram, source)
			}
		})
	}
}

func BenchmarkEmptyFlush(b *testing.B) {
	first, _ := startPair(b)
	for b.Loop() {
		first.Flush()
	}
}

// BenchmarkSetRoster times an unchanged roster of 4,096 peers, and reports their memory with sessions.
func BenchmarkSetRoster(b *testing.B) {
	getHeapSize := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	node, createSession := listenNode(b, newTestConfig(b, 0)), newSessionFactory(b)
	roster := make([]wire.Node, 4096)
	for index := range roster {
		address := fmt.Sprintf("127.9.%d.%d:7000", index/256, index%256)
		roster[index] = wire.Node{ID: wire.NodeID(index + 1), Address: address, PublicKeys: make([]wire.PublicKey, 1)}
	}
	initialHeapSize := getHeapSize()
	node.SetRoster(roster)
	for _, p := range node.peers {
		p.current = createSession()
		p.current.unconfirmedBlock = nil
	}
	bytesPerPeer := (getHeapSize() - initialHeapSize) / float64(len(roster))
	for b.Loop() {
		node.SetRoster(roster)
	}
	b.ReportMetric(bytesPerPeer, "B/peer")
}
