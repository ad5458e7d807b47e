package listener

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestStreamOfAnotherClientPassesAFloodOfStreams(t *testing.T) {
	// With that count, the queue starts no worker.
	queue := &streamQueue{workerCount: math.MaxInt16}
	addStream := func(address string) *polledStream {
		added := &polledStream{http1Stream: http1Stream{connection: &Connection{Client: NewClientAddress(netip.MustParseAddr(address))}}}
		queue.addStreams(added)
		return added
	}
	for range 3000 {
		addStream("192.0.2.1")
	}
	other, taken := addStream("192.0.2.2"), make([]*polledStream, 2*streamBatchSize)
	var violation error
	if count := queue.takeStreams(taken, false); !slices.Contains(taken, other) {
		violation = fmt.Errorf("the first %d turns went to one client", count)
	}
	knownbug.ExpectFailure(t, "bug-watch-turns-by-stream", violation)
}

func TestUnsentBytesFitBesideTheMemoryLimit(t *testing.T) {
	bound, err := (&net.ListenConfig{Control: configureListenSocket}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	apitest.RequireNoError(t, err)
	defer func() { _ = bound.Close() }()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", bound.Addr().String())
	apitest.RequireNoError(t, err)
	defer func() { _ = client.Close() }()
	accepted, err := bound.Accept()
	apitest.RequireNoError(t, err)
	defer func() { _ = accepted.Close() }()
	socket, err := accepted.(*net.TCPConn).SyscallConn()
	apitest.RequireNoError(t, err)
	var unsentSize int
	apitest.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		for buffer := make([]byte, EventBufferSize); err == nil; {
			_, err = unix.Write(int(descriptor), buffer)
		}
		unsentSize, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	}))
	apitest.RequireNoError(t, err)
	// The default memory limit is three quarters of the machine.
	var violation error
	if maxSize := memoryPerConnection / 3; unsentSize > maxSize {
		violation = fmt.Errorf("a full socket holds %d bytes, expected at most %d", unsentSize, maxSize)
	}
	knownbug.ExpectFailure(t, "bug-unsent-bytes-outside-memory-limit", violation)
}
