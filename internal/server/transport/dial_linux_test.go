package transport

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOutboundStreamSelectsItsPortAtConnect(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second, streamMessageSize)
	socket := readState(first, func() net.Conn { return first.peers[second.nodeID].connections[0].tls.NetConn() })
	connection, err := socket.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	var value int
	controlErr := connection.Control(func(descriptor uintptr) {
		value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
	})
	if err := errors.Join(controlErr, err); err != nil || value != 1 {
		t.Errorf("IP_BIND_ADDRESS_NO_PORT = %d with error %v, expected 1", value, err)
	}
}
