package listener

import (
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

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

// Each connection receives the headers of all its streams between two garbage collections.
func TestHTTP2StreamsBeforeTheirAdmissionFitInTheMemoryLimit(t *testing.T) {
	const streamSize, connectionCount = 15_000, 2000
	table, streamCount := NewConnectionTable(GetDefaultMaxConnections(defaultMemoryLimit)), 0
	table.guard.readMemory = func() memoryUsage { return memoryUsage{liveSize: defaultMemoryLimit / 2, limit: defaultMemoryLimit} }
	for range connectionCount {
		connection := table.Add(&inputSocket{apitest.FakeSocket{Remote: "192.0.2.1"}}, time.Now())
		connection.isHTTP2 = true
		if _, err := connection.Read(make([]byte, 16*maxStreamsPerConnection)); err == nil {
			streamCount += maxStreamsPerConnection
		}
	}
	var violation error
	if streamCount*streamSize > defaultMemoryLimit/2 {
		violation = fmt.Errorf("net/http got the headers of %d streams, which need %d MiB", streamCount, streamCount*streamSize>>20)
	}
	knownbug.ExpectFailure(t, "bug-http2-streams-exceed-memory-limit", violation)
}
