package listener

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listenSocket accepts a rawSocket with one system call, where net.TCPListener makes four and wakes the runtime's sysmon thread.
type listenSocket struct {
	file     *os.File
	raw      syscall.RawConn
	address  net.Addr
	isClosed atomic.Bool
}

// configureListenSocket is a net.ListenConfig.Control. Accepted sockets inherit the options.
func configureListenSocket(_, _ string, raw syscall.RawConn) (optionErr error) {
	if err := raw.Control(func(descriptor uintptr) {
		optionErr = errors.Join(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSocketBytes),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	}); err != nil {
		return err
	}
	return os.NewSyscallError("setsockopt", optionErr)
}

// wrapListenSocket returns a cheaper equivalent of socket, which it closes unless there is an error.
func wrapListenSocket(socket *net.TCPListener) (net.Listener, syscall.RawConn, error) {
	// The syscall.RawConn of a net.TCPListener cannot wait for a connection.
	file, err := socket.File()
	if err != nil {
		return nil, nil, err
	}
	raw, err := file.SyscallConn()
	if err = errors.Join(err, socket.Close()); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &listenSocket{file: file, raw: raw, address: socket.Addr()}, raw, nil
}

// Accept implements net.Listener.
func (socket *listenSocket) Accept() (net.Conn, error) {
	var descriptor uintptr
	var remote netip.AddrPort
	var errno syscall.Errno
	err := socket.raw.Read(func(listenDescriptor uintptr) (isDone bool) {
		descriptor, remote, errno = acceptDescriptor(listenDescriptor)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil && socket.isClosed.Load():
		return nil, net.ErrClosed
	case err != nil:
		return nil, err
	case errno != 0:
		return nil, os.NewSyscallError("accept4", errno)
	default:
		return newRawSocket(descriptor, socket.address, net.TCPAddrFromAddrPort(remote)), nil
	}
}

// Addr implements net.Listener.
func (socket *listenSocket) Addr() net.Addr { return socket.address }

// Close implements net.Listener.
func (socket *listenSocket) Close() error {
	socket.isClosed.Store(true)
	return socket.file.Close()
}

// acceptDescriptor takes the oldest connection from the accept queue, and fails with EAGAIN if there is none.
func acceptDescriptor(listenDescriptor uintptr) (descriptor uintptr, remote netip.AddrPort, errno syscall.Errno) {
	var encoded unix.RawSockaddrInet6
	for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ECONNABORTED; {
		size := uint32(unsafe.Sizeof(encoded))
		descriptor, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, listenDescriptor, uintptr(unsafe.Pointer(&encoded)), uintptr(unsafe.Pointer(&size)),
			unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	}
	address, port := netip.AddrFrom16(encoded.Addr), (*[2]byte)(unsafe.Pointer(&encoded.Port))
	if encoded.Family == unix.AF_INET {
		address = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&encoded)).Addr)
	}
	return descriptor, netip.AddrPortFrom(address, uint16(port[0])<<8|uint16(port[1])), errno
}

// setBacklog changes the length of the accept queue of socket. It fails only if socket is closed.
func setBacklog(socket syscall.RawConn, length int) {
	_ = socket.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), length) })
}

// refuseQueuedConnection takes one connection from the accept queue of socket, sends it message, and closes it. It returns false if
// there was none.
func refuseQueuedConnection(socket syscall.RawConn, message []byte) (client ClientAddress, wasQueued bool) {
	_ = socket.Control(func(listenDescriptor uintptr) {
		descriptor, remote, errno := acceptDescriptor(listenDescriptor)
		if client, wasQueued = NewClientAddress(remote.Addr()), errno == 0; !wasQueued {
			return
		}
		if len(message) > 0 {
			_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)), unix.MSG_NOSIGNAL, 0, 0)
		}
		closeDescriptor(descriptor)
	})
	return client, wasQueued
}
