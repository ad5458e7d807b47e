package listener

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func openSocketPair(t *testing.T) (clientSocket, serverSocket net.Conn) {
	return openSocketPairAt(t, "127.0.0.1:0")
}

func openSocketPairAt(t *testing.T, address string) (clientSocket, serverSocket net.Conn) {
	bound, err := (&net.ListenConfig{Control: configureListenSocket}).Listen(t.Context(), "tcp", address)
	apitest.RequireNoError(t, err)
	listener, _, err := wrapListenSocket(bound.(*net.TCPListener))
	apitest.RequireNoError(t, err)
	clientSocket, err = (&net.Dialer{}).DialContext(t.Context(), "tcp", listener.Addr().String())
	apitest.RequireNoError(t, err)
	serverSocket, err = listener.Accept()
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { _, _, _ = listener.Close(), clientSocket.Close(), serverSocket.Close() })
	return clientSocket, serverSocket
}

func TestAgeOfARequestIncludesItsTimeInTheKernel(t *testing.T) {
	const expectedAge = 20 * time.Millisecond
	clientSocket, serverSocket := openSocketPair(t)
	_, err := clientSocket.Write([]byte(apitest.RawGet))
	apitest.RequireNoError(t, err)
	for sentAt := time.Now(); getInputAge(serverSocket) < expectedAge && time.Since(sentAt) < apitest.Timeout; {
		runtime.Gosched()
	}
	now := time.Now()
	request := &Request{Origin: Origin{Connection: NewConnectionTable(1).Add(serverSocket, now), ArrivedAt: now}, Headers: NetHTTPHeaders{}}
	if request.AdmitRequest(); now.Sub(request.ArrivedAt) < expectedAge {
		t.Errorf("expected an age of at least %v, got %v", expectedAge, now.Sub(request.ArrivedAt))
	}
}

func TestYieldRunsAGoroutineWhoseSocketIsReady(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	yielder, err := newPollerYielder()
	apitest.RequireNoError(t, err)
	defer yielder.closePipe()
	clientSocket, serverSocket := openSocketPair(t)
	var hasReceived atomic.Bool
	go func() {
		_, err := serverSocket.Read(make([]byte, 1))
		hasReceived.Store(err == nil)
	}()
	yielder.yieldToPoller()
	_, err = clientSocket.Write([]byte{0})
	apitest.RequireNoError(t, err)
	// One poll runs its goroutines in any order, and the kernel may deliver the byte a little later.
	for range 100 {
		yielder.yieldToPoller()
	}
	if !hasReceived.Load() {
		t.Error("the goroutine did not run")
	}
}
