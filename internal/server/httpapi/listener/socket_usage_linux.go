package listener

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useRawDescriptor does nothing for a socket that is closed, or of another type than rawSocket.
func useRawDescriptor(socket net.Conn, use func(descriptor uintptr)) {
	if wrapped, isWrapped := socket.(*rawSocket); isWrapped {
		_ = wrapped.useDescriptor(use)
	}
}

// readSocketOption returns the zero value after an error.
func readSocketOption[Value any](socket net.Conn, level, name uintptr) (value Value) {
	useRawDescriptor(socket, func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(value))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, level, name, uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return value
}

func getSocketUsage(socket net.Conn) socketUsage {
	sizes := readSocketOption[[unix.SK_MEMINFO_VARS]uint32](socket, unix.SOL_SOCKET, unix.SO_MEMINFO)
	return socketUsage{sendSize: int64(sizes[unix.SK_MEMINFO_WMEM_QUEUED]), receiveSize: int64(sizes[unix.SK_MEMINFO_RMEM_ALLOC])}
}

// setWriteThrottle makes socket start a packet only if it has no unsent bytes, or restores the default.
func setWriteThrottle(socket net.Conn, isThrottled bool) {
	maxUnsentSize := maxUnsentSocketBytes
	if isThrottled {
		maxUnsentSize = 1
	}
	useRawDescriptor(socket, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// hasOpenWindow reports whether the peer's receive window has room for throttledWriteSize. Before Linux 5.4 it is always false.
func hasOpenWindow(socket net.Conn) bool { return getTCPInfo(socket).Snd_wnd >= throttledWriteSize }

// writeAsSeparatePacket is Write, but the kernel appends no later bytes to its packet. Those would ignore setWriteThrottle.
func writeAsSeparatePacket(socket net.Conn, buffer []byte) (int, error) {
	return writeWithFlags(socket, buffer, unix.MSG_EOR)
}

// discardOnClose makes Close send a reset, and free the unsent bytes.
func discardOnClose(socket net.Conn) {
	useRawDescriptor(socket, func(descriptor uintptr) {
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

// shutDownSocket has the effect of Close on the peer and on blocked calls, but keeps the descriptor.
func shutDownSocket(socket net.Conn) {
	useRawDescriptor(socket, func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
}
