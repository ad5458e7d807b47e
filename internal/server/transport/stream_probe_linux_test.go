package transport

import (
	"crypto/tls"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStreamProbeIsPaddedOnlyAboveTheStandardSegmentSize(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	for segmentSize, expected := range map[int]bool{1460: false, 8960: true} {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				requireNoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize))
			})
		}}
		socket, err := dialer.Dial("tcp4", listener.Addr().String())
		requireNoError(t, err)
		configuration := &tls.Config{MinVersion: tls.VersionTLS13}
		newPaddedClient(socket, configuration)
		closeSocket(socket)
		if isPadded := len(configuration.NextProtos) > 0; isPadded != expected {
			t.Errorf("segmentSize=%d: isPadded is %t, expected %t", segmentSize, isPadded, expected)
		}
	}
}
