//go:build !linux

package listener

import (
	"net"
	"syscall"
	"time"
)

// wrapListenSocket returns socket, because only Linux has a cheaper equivalent.
func wrapListenSocket(socket *net.TCPListener) (net.Listener, syscall.RawConn, error) {
	raw, err := socket.SyscallConn()
	return socket, raw, err
}

func configureListenSocket(_, _ string, _ syscall.RawConn) error { return nil }

func setBacklog(syscall.RawConn, int) {}

// getInputAge returns zero, because only Linux reports when data arrived.
func getInputAge(net.Conn) time.Duration { return 0 }

func writeWithMoreToFollow(socket net.Conn, buffer []byte) (int, error) { return socket.Write(buffer) }

func writeAsSeparatePacket(socket net.Conn, buffer []byte) (int, error) { return socket.Write(buffer) }

// getSocketUsage returns zero, so the socketBudget has no effect, and needs none of the next functions.
func getSocketUsage(net.Conn) socketUsage { return socketUsage{} }

func hasOpenWindow(net.Conn) bool { return true }

func setWriteThrottle(net.Conn, bool) {}
func discardOnClose(net.Conn)         {}
func shutDownSocket(net.Conn)         {}

func isReset(net.Conn) bool { return false }

func refuseQueuedConnection(syscall.RawConn, []byte) (ClientAddress, bool) {
	return ClientAddress{}, false
}

// socketPoller exists only on Linux. Elsewhere each connection has a goroutine.
type socketPoller struct{}

func startSocketPoller(*ConnectionTable, func([]PendingResponse), func()) (*socketPoller, error) {
	return nil, nil //nolint:nilnil // The listener works without one.
}

func (*socketPoller) startStream(net.Conn, Handler) {}
func (*socketPoller) stop()                         {}
