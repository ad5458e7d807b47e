package httpapi

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"golang.org/x/net/http2"
)

func TestHTTP2ConnectionThatClosesWithOpenStreamsIsFreed(t *testing.T) {
	f := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())})
	client := f.dialRawHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.sendHeaders(1, "GET", "/v1/kv/a", true)
	for hasHeaders := false; !hasHeaders; {
		frame, err := client.ReadFrame()
		requireNoError(t, err)
		hasHeaders = frame.Header().Type == http2.FrameHeaders
	}
	table := f.server.public.connections
	table.mutex.Lock()
	closed := weak.Make(table.connections[0])
	table.evict(table.connections[0])
	table.mutex.Unlock()
	for deadline := time.Now().Add(idleTimeout / 2); closed.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the closed connection is still reachable")
		}
	}
}

func TestOnlyIdleConnectionsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(10)
		idleSocket, busySocket := &fakeSocket{remote: "192.0.2.1"}, &fakeSocket{remote: "192.0.2.2"}
		table.add(idleSocket, time.Now())
		busy := table.add(busySocket, time.Now())
		busy.startRequest()
		go table.expireIdleConnections()
		time.Sleep(idleTimeout - time.Second)
		if table.getCount() != 2 {
			t.Error("a connection was closed before idleTimeout")
		}
		time.Sleep(idleCheckInterval + 2*time.Second)
		if table.getCount() != 1 || !idleSocket.isClosed {
			t.Errorf("isClosed is %t for the idle socket, and %t for the busy one", idleSocket.isClosed, busySocket.isClosed)
		}
		table.startDrain()
		requireNoError(t, busy.Close())
	})
}
