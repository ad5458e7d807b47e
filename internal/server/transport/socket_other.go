//go:build !linux

package transport

import (
	"math"
	"net"
	"syscall"
)

// deferPortSelection does nothing, since only Linux has IP_BIND_ADDRESS_NO_PORT.
func deferPortSelection(string, string, syscall.RawConn) error { return nil }

// segmentationState is empty, since only Linux has UDP_SEGMENT.
type segmentationState struct{}

func (*segmentationState) detectSupport(syscall.RawConn) {}

// datagramWriter makes one system call for each datagram, since only Linux has sendmmsg.
type datagramWriter struct{}

// writeDatagrams returns how many leading datagrams the kernel accepted.
func (*datagramWriter) writeDatagrams(socket *datagramSocket, datagrams []addressedDatagram) int {
	if _, err := socket.connection.WriteToUDPAddrPort(datagrams[0].content, datagrams[0].address); err != nil {
		return 0
	}
	return 1
}

// readBatches calls handle for each datagram until the socket is closed. The buffer is reused afterwards.
func (s *datagramSocket) readBatches(handle func([]addressedDatagram)) error {
	buffer, datagrams := make([]byte, receiveBufferSize), make([]addressedDatagram, 1)
	for !s.isClosed.Load() {
		if size, source, err := s.connection.ReadFromUDPAddrPort(buffer); err == nil {
			datagrams[0] = addressedDatagram{content: buffer[:size], address: unmapAddress(source)}
			handle(datagrams)
		}
	}
	return nil
}

// openUnresponsiveConnection does nothing, so unresponsive peers share the main socket.
func (*datagramSocket) openUnresponsiveConnection() error { return nil }

// getMaxSegmentSize returns math.MaxInt if the MSS of socket is unknown.
func getMaxSegmentSize(net.Conn) int { return math.MaxInt }
