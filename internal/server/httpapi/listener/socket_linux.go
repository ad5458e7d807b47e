package listener

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking TCP socket with RawSyscall. The methods of net.TCPConn use
// Syscall, which wakes the runtime's sysmon thread, and lets it hand the processor to another thread during a
// write that takes 20 µs. journal/speed.md has the measurements.
type rawSocket struct {
	socketDescriptor
	reader, writer rawTransfer

	// The remaining fields implement polledSocket, and belong to the one goroutine that runs its stream at a time.
	isNonblocking, isDrained bool
	unsent                   []byte
	// hasHangup is set by the poller. The end of the input then causes no further event.
	hasHangup atomic.Bool
}

// rawTransfer is the reusable state of one direction, because a closure for each call would allocate.
type rawTransfer struct {
	mutex sync.Mutex
	// systemCall is recvfrom or sendto, which skip the checks that read and write make for files.
	systemCall, flags uintptr
	// await is Read or Write of syscall.RawConn, which applies the deadline. attempt is its argument, once needed.
	await   func(syscall.RawConn, func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool
	buffer  []byte
	count   int
	errno   syscall.Errno
}

// newRawSocket takes the ownership of descriptor, a non-blocking socket.
func newRawSocket(descriptor uintptr, local, remote net.Addr) *rawSocket {
	socket := &rawSocket{socketDescriptor: socketDescriptor{descriptor: descriptor, local: local, remote: remote}}
	socket.reader = rawTransfer{systemCall: unix.SYS_RECVFROM, await: syscall.RawConn.Read}
	socket.writer = rawTransfer{systemCall: unix.SYS_SENDTO, await: syscall.RawConn.Write}
	return socket
}

func (transfer *rawTransfer) runSystemCall(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := unix.RawSyscall6(transfer.systemCall, descriptor, uintptr(unsafe.Pointer(&transfer.buffer[0])), uintptr(len(transfer.buffer)), transfer.flags, 0, 0)
		if errno != unix.EINTR {
			transfer.count, transfer.errno = int(count), errno
			return errno != unix.EAGAIN
		}
	}
}

// transferBytes makes one system call that transfers part of buffer, which is not empty.
func (socket *rawSocket) transferBytes(transfer *rawTransfer, operation string, buffer []byte) (_ int, err error) {
	if transfer.buffer = buffer; socket.isNonblocking {
		err = socket.useDescriptor(func(descriptor uintptr) { transfer.runSystemCall(descriptor) })
	} else {
		err = socket.awaitTransfer(transfer)
	}
	transfer.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case transfer.errno == unix.EAGAIN:
		return 0, errWouldBlock
	case transfer.errno != 0:
		return 0, &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, transfer.errno)}
	default:
		return transfer.count, nil
	}
}

func (socket *rawSocket) awaitTransfer(transfer *rawTransfer) error {
	if transfer.attempt == nil {
		transfer.attempt = transfer.runSystemCall
	}
	return socket.useFile(func(_ *os.File, raw syscall.RawConn) error { return transfer.await(raw, transfer.attempt) })
}

// Read implements net.Conn.
func (socket *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	socket.reader.mutex.Lock()
	defer socket.reader.mutex.Unlock()
	if socket.isNonblocking && socket.isDrained {
		return 0, errWouldBlock
	}
	count, err := socket.transferBytes(&socket.reader, "read", buffer)
	// After a short read, further input causes an event, so no system call need fail.
	socket.isDrained = count < len(buffer) && !socket.hasHangup.Load()
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (socket *rawSocket) Write(buffer []byte) (int, error) { return socket.writeWithFlags(buffer, 0) }

// writeWithMoreToFollow is Write, but the kernel may hold buffer back until the next Write.
func writeWithMoreToFollow(socket net.Conn, buffer []byte) (int, error) {
	return writeWithFlags(socket, buffer, unix.MSG_MORE)
}

func writeWithFlags(socket net.Conn, buffer []byte, flags uintptr) (int, error) {
	if wrapped, isWrapped := socket.(*rawSocket); isWrapped {
		return wrapped.writeWithFlags(buffer, flags)
	}
	return socket.Write(buffer)
}

func (socket *rawSocket) writeWithFlags(buffer []byte, flags uintptr) (totalCount int, _ error) {
	socket.writer.mutex.Lock()
	defer socket.writer.mutex.Unlock()
	socket.writer.flags = flags | unix.MSG_NOSIGNAL
	for totalCount < len(buffer) && len(socket.unsent) == 0 {
		count, err := socket.transferBytes(&socket.writer, "write", buffer[totalCount:])
		if totalCount += count; errors.Is(err, errWouldBlock) {
			break
		} else if err != nil {
			return totalCount, err
		}
	}
	if totalCount < len(buffer) {
		socket.unsent = append(socket.unsent, buffer[totalCount:]...)
	}
	return len(buffer), nil
}

func (socket *rawSocket) setNonblocking(isNonblocking bool) { socket.isNonblocking = isNonblocking }
func (socket *rawSocket) recordInputEvent()                 { socket.isDrained = false }
func (socket *rawSocket) hasPeerClosed() bool               { return socket.hasHangup.Load() }
func (socket *rawSocket) hasUnsentBytes() bool              { return len(socket.unsent) > 0 }

func (socket *rawSocket) takeUnsentBytes() (unsent []byte) {
	unsent, socket.unsent = socket.unsent, nil
	return unsent
}

// getInputAge returns the time since the kernel last received data for socket, or zero. It includes the wait in the
// accept queue, in the poller and in the scheduler.
func getInputAge(socket net.Conn) time.Duration {
	return time.Duration(getTCPInfo(socket).Last_data_recv) * time.Millisecond
}

// isReset reports whether the peer has reset socket, which then cannot send a response.
func isReset(socket net.Conn) bool { return getTCPInfo(socket).State == unix.BPF_TCP_CLOSE }

// getTCPInfo returns the zero value after an error.
func getTCPInfo(socket net.Conn) unix.TCPInfo {
	return readSocketOption[unix.TCPInfo](socket, unix.IPPROTO_TCP, unix.TCP_INFO)
}
