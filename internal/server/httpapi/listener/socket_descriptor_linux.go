package listener

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socketDescriptor owns an accepted socket, and implements net.Conn except for Read and Write. It enters the runtime's poller only
// when a goroutine must wait for it. Most connections carry only reads, for which socketPoller waits, and in an overload their
// setup is the largest cost. See journal/overload-report.md.
type socketDescriptor struct {
	descriptor    uintptr
	local, remote net.Addr

	// mutex is held for reading during each use of descriptor outside file, so that Close cannot pass its number to another socket.
	mutex    sync.RWMutex
	isClosed bool
	// file, unless nil, owns descriptor.
	file *os.File
	raw  syscall.RawConn
}

// useDescriptor runs use, which must not block, unless the socket is closed.
func (socket *socketDescriptor) useDescriptor(use func(descriptor uintptr)) error {
	socket.mutex.RLock()
	defer socket.mutex.RUnlock()
	if socket.isClosed {
		return net.ErrClosed
	}
	use(socket.descriptor)
	return nil
}

// useFile runs use, which may wait for the socket until a deadline or Close.
func (socket *socketDescriptor) useFile(use func(*os.File, syscall.RawConn) error) error {
	file, raw, err := socket.openFile()
	if err != nil {
		return err
	}
	if err = use(file, raw); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	// Package os has its own errors for a closed file.
	if closedErr := socket.useDescriptor(func(uintptr) {}); closedErr != nil {
		return closedErr
	}
	return err
}

func (socket *socketDescriptor) openFile() (_ *os.File, _ syscall.RawConn, err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.isClosed {
		return nil, nil, net.ErrClosed
	}
	if socket.file == nil {
		socket.file = os.NewFile(socket.descriptor, "tcp")
		socket.raw, err = socket.file.SyscallConn()
	}
	return socket.file, socket.raw, err
}

// Close implements net.Conn. Without SO_LINGER, the system call does not block.
func (socket *socketDescriptor) Close() error {
	socket.mutex.Lock()
	wasClosed, file := socket.isClosed, socket.file
	socket.isClosed = true
	socket.mutex.Unlock()
	switch {
	case wasClosed:
		return net.ErrClosed
	case file != nil:
		return file.Close()
	default:
		closeDescriptor(socket.descriptor)
		return nil
	}
}

// closeDescriptor has no result, because Linux releases descriptor also after an error.
func closeDescriptor(descriptor uintptr) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, descriptor, 0, 0) }

// CloseWrite is that of net.TCPConn.
func (socket *socketDescriptor) CloseWrite() (shutdownErr error) {
	if err := socket.useDescriptor(func(descriptor uintptr) { shutdownErr = unix.Shutdown(int(descriptor), unix.SHUT_WR) }); err != nil {
		return err
	}
	return os.NewSyscallError("shutdown", shutdownErr)
}

// LocalAddr implements net.Conn. It returns the address of the listen socket, which may be a wildcard.
func (socket *socketDescriptor) LocalAddr() net.Addr { return socket.local }

// RemoteAddr implements net.Conn.
func (socket *socketDescriptor) RemoteAddr() net.Addr { return socket.remote }

// SetDeadline implements net.Conn.
func (socket *socketDescriptor) SetDeadline(deadline time.Time) error {
	return socket.useFile(func(file *os.File, _ syscall.RawConn) error { return file.SetDeadline(deadline) })
}

// SetReadDeadline implements net.Conn.
func (socket *socketDescriptor) SetReadDeadline(deadline time.Time) error {
	return socket.useFile(func(file *os.File, _ syscall.RawConn) error { return file.SetReadDeadline(deadline) })
}

// SetWriteDeadline implements net.Conn.
func (socket *socketDescriptor) SetWriteDeadline(deadline time.Time) error {
	return socket.useFile(func(file *os.File, _ syscall.RawConn) error { return file.SetWriteDeadline(deadline) })
}
