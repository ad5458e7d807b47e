package listener

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestFullConnectionTableConvergesOnFairShares(t *testing.T) {
	table, now := NewConnectionTable(6), time.Now()
	addBusy := func(addresses ...string) (addedCount int) {
		for index := range 10 {
			if added := table.Add(&apitest.FakeSocket{Remote: addresses[index%len(addresses)]}, now); added != nil {
				added.startRequest()
				addedCount++
			}
		}
		return addedCount
	}
	// The two IPv6 addresses share a /64, so they are one client.
	counts := [4]int{addBusy("2001:db8::1", "2001:db8::2"), addBusy("192.0.2.1"), addBusy("192.0.2.2"), addBusy("2001:db8::3")}
	if counts != [4]int{6, 3, 2, 0} || table.GetCount() != 6 {
		t.Errorf("clients added %v connections, and the table has %d", counts, table.GetCount())
	}
}

func TestFullConnectionTableEvictsTheLongestIdleConnection(t *testing.T) {
	table, now := NewConnectionTable(3), time.Now()
	sockets := []*apitest.FakeSocket{{Remote: "192.0.2.1"}, {Remote: "192.0.2.2"}, {Remote: "192.0.2.3"}, {Remote: "192.0.2.4"}}
	table.Add(sockets[0], now).startRequest()
	for index, socket := range sockets[1:] {
		table.Add(socket, now.Add(time.Duration(index+1)*time.Millisecond))
	}
	if sockets[0].IsClosed || !sockets[1].IsClosed || sockets[2].IsClosed || len(table.clientCounts) != 3 {
		t.Error("expected the eviction of only the second connection")
	}
}

func TestClientsThatNeverReadLoseTheirConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewConnectionTable(800)
		for index := range 800 {
			clientSocket, serverSocket := net.Pipe()
			defer func() { _ = clientSocket.Close() }()
			connection := table.Add(&apitest.FakeSocket{Conn: serverSocket, Remote: fmt.Sprintf("2001:db8:%x::1", index)}, time.Now())
			connection.startRequest()
			go func() { _, _ = connection.Write([]byte("response")) }()
		}
		if table.Add(&apitest.FakeSocket{Remote: "192.0.2.1"}, time.Now()) != nil {
			t.Error("a connection was evicted before it had stalled")
		}
		time.Sleep(evictableDuration)
		if table.Add(&apitest.FakeSocket{Remote: "192.0.2.1"}, time.Now()) == nil {
			t.Error("stalled connections exclude a new client")
		}
		if table.evictStalled(time.Now()); table.GetCount() != 1 {
			t.Errorf("expected only the new connection to remain, got %d", table.GetCount())
		}
	})
}

func TestConnectionsFollowTheMemoryInUse(t *testing.T) {
	table, now := NewConnectionTable(1600), time.Now()
	var collectionCount uint64
	for _, test := range []struct{ connectionSize, minCount, maxCount int }{{200 << 10, 350, 450}, {1 << 30, 100, 100}, {10 << 10, 1600, 1600}} {
		table.guard.readMemory = func() memoryUsage {
			collectionCount++
			return memoryUsage{liveSize: uint64(len(table.connections) * test.connectionSize), limit: 100 << 20, collectionCount: collectionCount}
		}
		for range 2000 {
			now = now.Add(evictableDuration)
			table.Add(&apitest.FakeSocket{Remote: "192.0.2.1"}, now)
		}
		if count := table.GetCount(); count < test.minCount || count > test.maxCount {
			t.Errorf("%+v: the table has %d connections", test, count)
		}
	}
}

// inputSocket has endless input.
type inputSocket struct{ apitest.FakeSocket }

func (*inputSocket) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestShortageOfMemoryClosesOnlyTheHTTP2ConnectionsOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewConnectionTable(1600)
		table.guard.readMemory = func() memoryUsage { return memoryUsage{liveSize: 100 << 20, limit: 100 << 20} }
		addConnections := func(address string, count int) (last *Connection) {
			for range count {
				last = table.Add(&inputSocket{apitest.FakeSocket{Remote: address}}, time.Now())
				last.isHTTP2 = true
			}
			return last
		}
		reader, flood, input := addConnections("192.0.2.1", 1), addConnections("192.0.2.2", 100), make([]byte, pacedInputSize)
		// These bytes could open 32 streams.
		if _, err := flood.Read(input[:512]); err == nil {
			t.Error("a client with 100 connections kept one that had 512 bytes of input")
		}
		if _, err := reader.Read(input); err != nil {
			t.Errorf("the only connection of another client was closed: %v", err)
		}
		if _, err := reader.Read(input); err == nil {
			t.Error("that connection stayed open although it exceeded the rate of input")
		}
	})
}

func TestOnlyIdleConnectionsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewConnectionTable(10)
		idleSocket, busySocket := &apitest.FakeSocket{Remote: "192.0.2.1"}, &apitest.FakeSocket{Remote: "192.0.2.2"}
		table.Add(idleSocket, time.Now())
		busy := table.Add(busySocket, time.Now())
		busy.startRequest()
		go table.expireIdleConnections()
		time.Sleep(idleTimeout - time.Second)
		if table.GetCount() != 2 {
			t.Error("a connection was closed before idleTimeout")
		}
		time.Sleep(idleCheckInterval + 2*time.Second)
		if table.GetCount() != 1 || !idleSocket.IsClosed {
			t.Errorf("isClosed is %t for the idle socket, and %t for the busy one", idleSocket.IsClosed, busySocket.IsClosed)
		}
		table.startDrain()
		apitest.RequireNoError(t, busy.Close())
	})
}
