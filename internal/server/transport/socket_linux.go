package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file calls recvmmsg and sendmmsg with RawSyscall6, which is valid because MSG_DONTWAIT never blocks.
// The batch methods of golang.org/x/net use Syscall6, which wakes the runtime's sysmon thread after every
// idle period. That doubles the CPU time of a round trip at low rates (journal/transport.md).

// messageHeader is struct mmsghdr of sendmmsg(2).
type messageHeader struct {
	unix.Msghdr
	transferredSize uint32
}

// socketAddress is struct sockaddr_in or struct sockaddr_in6. The element type aligns it.
type socketAddress [unix.SizeofSockaddrInet6 / 4]uint32

func (a *socketAddress) getBytes() *[unix.SizeofSockaddrInet6]byte {
	return (*[unix.SizeofSockaddrInet6]byte)(unsafe.Pointer(a))
}

// encodeAddress uses AF_INET for an IPv4 address, which Linux also accepts on a dual-stack socket.
func (a *socketAddress) encodeAddress(address netip.AddrPort) {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a.getBytes()[2:], address.Port())
	if address.Addr().Is4() {
		encoded := (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
		encoded.Family, encoded.Addr = unix.AF_INET, address.Addr().As4()
	} else {
		encoded := (*unix.RawSockaddrInet6)(unsafe.Pointer(a))
		encoded.Family, encoded.Addr = unix.AF_INET6, address.Addr().As16()
	}
}

func (a *socketAddress) decodeAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(a.getBytes()[2:])
	if encoded := (*unix.RawSockaddrInet4)(unsafe.Pointer(a)); encoded.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(encoded.Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16((*unix.RawSockaddrInet6)(unsafe.Pointer(a)).Addr).Unmap(), port)
}

// messageVector is the argument of recvmmsg or sendmmsg.
type messageVector struct {
	headers   [sendBatchSize]messageHeader
	buffers   [sendBatchSize]unix.Iovec
	addresses [sendBatchSize]socketAddress
	// errno is that of the last system call.
	errno syscall.Errno
}

// setBuffer prepares the header at index for buffer, which is not empty.
func (v *messageVector) setBuffer(index int, buffer []byte) {
	v.buffers[index].Base = &buffer[0]
	v.buffers[index].SetLen(len(buffer))
	v.headers[index].Msghdr = unix.Msghdr{
		Name:    &v.addresses[index].getBytes()[0],
		Namelen: unix.SizeofSockaddrInet6,
		Iov:     &v.buffers[index],
		Iovlen:  1,
	}
}

// transferDatagrams returns the number of datagrams that the system call transferred, or 0 on an error.
func (v *messageVector) transferDatagrams(systemCall, descriptor uintptr, count int) int {
	for {
		result, _, errno := unix.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&v.headers)), uintptr(count), unix.MSG_DONTWAIT, 0, 0)
		if v.errno = errno; errno == 0 {
			return int(result)
		}
		if errno != unix.EINTR {
			return 0
		}
	}
}

// datagramWriter is the reusable state of sendmmsg.
type datagramWriter struct {
	vector   messageVector
	controls [sendBatchSize]segmentControl
	// pendingCount and sentCount count the headers of vector, each of which has one run of datagrams.
	pendingCount, sentCount int
	// send is created once, because a closure for each call would allocate.
	send func(descriptor uintptr)
}

// writeDatagrams returns how many leading datagrams the kernel accepted. It never blocks.
func (w *datagramWriter) writeDatagrams(socket *datagramSocket, datagrams []addressedDatagram) (acceptedCount int) {
	if w.send == nil {
		w.send = func(descriptor uintptr) {
			w.sentCount = w.vector.transferDatagrams(unix.SYS_SENDMMSG, descriptor, w.pendingCount)
		}
	}
	w.prepareHeaders(datagrams, socket.segmentation.isEnabled)
	w.sendHeaders(socket, datagrams[0].isForUnresponsivePeer)
	if w.sentCount == 0 && w.vector.headers[0].Iovlen > 1 && w.vector.errno != unix.EAGAIN {
		socket.segmentation.startPause()
		w.prepareHeaders(datagrams, func() bool { return false })
		w.sendHeaders(socket, datagrams[0].isForUnresponsivePeer)
	}
	for index := range w.sentCount {
		acceptedCount += int(w.vector.headers[index].Iovlen)
	}
	return acceptedCount
}

// prepareHeaders takes the leading datagrams that use the same socket.
func (w *datagramWriter) prepareHeaders(datagrams []addressedDatagram, maySegment func() bool) {
	v := &w.vector
	w.pendingCount = 0
	for start := 0; start < len(datagrams) && datagrams[start].isForUnresponsivePeer == datagrams[0].isForUnresponsivePeer; w.pendingCount++ {
		runLength := countSegments(datagrams[start:])
		if runLength > 1 && !maySegment() {
			runLength = 1
		}
		for index := start; index < start+runLength; index++ {
			v.setBuffer(index, datagrams[index].content)
		}
		v.addresses[start].encodeAddress(datagrams[start].address)
		header := &v.headers[w.pendingCount].Msghdr
		if *header = v.headers[start].Msghdr; runLength > 1 {
			header.SetIovlen(runLength)
			w.controls[w.pendingCount].attachTo(header, len(datagrams[start].content))
		}
		start += runLength
	}
}

// sendHeaders sets sentCount.
func (w *datagramWriter) sendHeaders(socket *datagramSocket, isForUnresponsivePeer bool) {
	if !isForUnresponsivePeer && !w.sendPending(socket.rawConnection) {
		return
	}
	socket.unresponsiveMutex.Lock()
	defer socket.unresponsiveMutex.Unlock()
	// Hosts that are down can fill any buffer, and a new socket has an empty one. If it cannot be opened, the datagram is lost.
	if full := socket.unresponsiveConnection; w.sendPending(socket.unresponsiveRawConnection) && full != nil && socket.openUnresponsiveConnection() == nil {
		_ = full.Close() // The kernel still sends what it has queued.
		w.sendPending(socket.unresponsiveRawConnection)
	}
}

// sendPending sets sentCount, and reports whether the send buffer of connection was full.
func (w *datagramWriter) sendPending(connection syscall.RawConn) (isFull bool) {
	w.sentCount = 0
	return connection.Control(w.send) == nil && w.vector.errno == unix.EAGAIN
}

// readBatches calls handle for each read until the socket is closed. The buffers are reused afterwards.
//
// A loop of RawConn.Read calls would make a read that fails with EAGAIN before every wait, because each
// call discards the runtime's record of readiness. This loop stays inside one call instead. A partial batch
// shows that the socket was drained, and the runtime records any later arrival, so it can wait at once.
func (s *datagramSocket) readBatches(handle func([]addressedDatagram)) error {
	vector, buffers := new(messageVector), new([receiveBatchSize][receiveBufferSize]byte)
	for index := range buffers {
		vector.setBuffer(index, buffers[index][:])
	}
	datagrams := make([]addressedDatagram, receiveBatchSize)
	return s.rawConnection.Read(func(descriptor uintptr) (isDone bool) {
		for !s.isClosed.Load() {
			count := vector.transferDatagrams(unix.SYS_RECVMMSG, descriptor, receiveBatchSize)
			for index := range count {
				datagrams[index].content = buffers[index][:vector.headers[index].transferredSize]
				datagrams[index].address = vector.addresses[index].decodeAddress()
				vector.setBuffer(index, buffers[index][:])
			}
			if count > 0 {
				handle(datagrams[:count])
			}
			if count < receiveBatchSize {
				return false
			}
			wakeSystemMonitor()
		}
		return true
	})
}

// wakeSystemMonitor makes a system call that is not raw. The runtime's sysmon thread would otherwise sleep until
// the next Go timer, and only sysmon preempts a goroutine that a flood keeps busy, or polls the other sockets.
func wakeSystemMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// openUnresponsiveConnection binds a second socket to the same address. The first one gets SO_REUSEPORT only now, so
// that its own bind has failed if the port was taken.
func (s *datagramSocket) openUnresponsiveConnection() error {
	enableReuse := func(_, _ string, connection syscall.RawConn) error {
		return setSocketOption(connection, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
	}
	if err := enableReuse("", "", s.rawConnection); err != nil {
		return err
	}
	opened, err := (&net.ListenConfig{Control: enableReuse}).ListenPacket(context.Background(), s.network, s.connection.LocalAddr().String())
	if err != nil {
		return err
	}
	connection := opened.(*net.UDPConn)
	rawConnection, err := connection.SyscallConn()
	if err == nil {
		// The program returns the index of the socket that receives a datagram, which is always the first.
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
		err = setSocketOption(s.rawConnection, func(descriptor int) error {
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
		})
	}
	if err != nil {
		return errors.Join(err, connection.Close())
	}
	_ = connection.SetWriteBuffer(socketBufferSize) // Linux caps the size, and reports no error.
	s.unresponsiveConnection, s.unresponsiveRawConnection = connection, rawConnection
	return nil
}

func setSocketOption(connection syscall.RawConn, set func(descriptor int) error) (err error) {
	controlErr := connection.Control(func(descriptor uintptr) { err = set(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// deferPortSelection makes connect, and not bind, select the source port of a stream. A port that bind selects
// is unusable for every other destination, also during TIME_WAIT.
func deferPortSelection(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	controlErr := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, optionErr)
}

// getMaxSegmentSize returns math.MaxInt if the MSS of socket is unknown.
func getMaxSegmentSize(socket net.Conn) int {
	size := math.MaxInt
	if connection, isSystemSocket := socket.(syscall.Conn); isSystemSocket {
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				if value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err == nil {
					size = value
				}
			})
		}
	}
	return size
}
