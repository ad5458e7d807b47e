package transport

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// socketBufferSize is a request. Linux caps it at net.core.rmem_max and net.core.wmem_max.
	socketBufferSize = 4 << 20
	sendBatchSize    = 64
	// receiveBatchSize must not exceed sendBatchSize, because each datagram may need a reply.
	receiveBatchSize = 32
)

// sendBatch is a reusable set of outbound datagrams.
type sendBatch struct {
	count     int
	messages  [sendBatchSize]ipv4.Message
	buffers   [sendBatchSize][1][]byte
	addresses [sendBatchSize]net.UDPAddr
	ips       [sendBatchSize][net.IPv6len]byte
}

func newSendBatch() *sendBatch {
	batch := new(sendBatch)
	for index := range batch.messages {
		batch.addresses[index].IP = batch.ips[index][:]
		batch.messages[index] = ipv4.Message{Buffers: batch.buffers[index][:], Addr: &batch.addresses[index]}
	}
	return batch
}

func (b *sendBatch) isFull() bool { return b.count == sendBatchSize }

// getBuffer returns the empty buffer for the next datagram. The batch must not be full.
func (b *sendBatch) getBuffer() []byte {
	if b.buffers[b.count][0] == nil {
		b.buffers[b.count][0] = make([]byte, 0, maxDatagramSize)
	}
	return b.buffers[b.count][0][:0]
}

// addDatagram appends a datagram that was built in the result of getBuffer.
func (b *sendBatch) addDatagram(datagram []byte, destination netip.AddrPort) {
	b.buffers[b.count][0] = datagram
	b.ips[b.count] = destination.Addr().As16()
	b.addresses[b.count].Port = int(destination.Port())
	b.addresses[b.count].Zone = destination.Addr().Zone()
	b.count++
}

type receivedDatagram struct {
	content []byte
	source  netip.AddrPort
}

// datagramSocket is a UDP socket with batched reads and writes. The batch methods of package ipv4 work for
// IPv6 too. They use recvmmsg and sendmmsg on Linux, and one call for each datagram elsewhere.
type datagramSocket struct {
	connection *net.UDPConn
	writer     *ipv4.PacketConn
	isClosed   atomic.Bool
}

func listenForDatagrams(network string, address *net.UDPAddr) (*datagramSocket, error) {
	connection, err := net.ListenUDP(network, address)
	if err != nil {
		return nil, err
	}
	// Some systems refuse a size above their limit. The default size then applies.
	_ = connection.SetReadBuffer(socketBufferSize)
	_ = connection.SetWriteBuffer(socketBufferSize)
	return &datagramSocket{connection: connection, writer: ipv4.NewPacketConn(connection)}, nil
}

func (s *datagramSocket) close() error {
	s.isClosed.Store(true)
	return s.connection.Close()
}

// writeBatch sends and empties batch without blocking. An error, such as a full socket buffer or a
// firewall's refusal, drops only the datagram that caused it.
func (s *datagramSocket) writeBatch(batch *sendBatch, counters *atomicCounters) {
	for messages := batch.messages[:batch.count]; len(messages) > 0; {
		sentCount, err := s.writer.WriteBatch(messages, unix.MSG_DONTWAIT)
		if err != nil || sentCount <= 0 {
			counters.addDrops(DropSocketError, 1)
			messages = messages[1:]
			continue
		}
		byteCount := 0
		for index := range sentCount {
			byteCount += messages[index].N
		}
		counters.packetsOut.Add(uint64(sentCount))
		counters.bytesOut.Add(uint64(byteCount))
		messages = messages[sentCount:]
	}
	batch.count = 0
}

// readBatches calls handle for each read until the socket is closed. The buffers are reused afterwards.
//
// A plain loop of ReadBatch calls makes a read that fails with EAGAIN before every wait, because each call
// discards the runtime's record of readiness. This loop stays inside one RawConn.Read instead. A partial
// batch shows that the socket was drained, and the runtime records any later arrival, so it can wait at once.
func (s *datagramSocket) readBatches(handle func([]receivedDatagram)) error {
	rawConnection, err := s.connection.SyscallConn()
	if err != nil {
		return err
	}
	direct := &directConnection{UDPConn: s.connection}
	reader := ipv4.NewPacketConn(direct)
	messages := make([]ipv4.Message, receiveBatchSize)
	if runtime.GOOS != "linux" {
		messages = messages[:1]
	}
	for index := range messages {
		// The extra byte makes an oversized datagram invalid rather than truncated.
		messages[index].Buffers = [][]byte{make([]byte, maxDatagramSize+1)}
	}
	datagrams := make([]receivedDatagram, len(messages))
	return rawConnection.Read(func(descriptor uintptr) (isDone bool) {
		direct.raw.descriptor = descriptor
		for !s.isClosed.Load() {
			count, err := reader.ReadBatch(messages, unix.MSG_DONTWAIT)
			if errors.Is(err, syscall.EINTR) {
				continue
			}
			if err != nil {
				return false
			}
			for index := range count {
				message := &messages[index]
				source, _ := message.Addr.(*net.UDPAddr)
				datagrams[index] = receivedDatagram{message.Buffers[0][:message.N], unmapAddress(source.AddrPort())}
			}
			handle(datagrams[:count])
			if count < len(messages) {
				return false
			}
		}
		return true
	})
}

// directConnection gives package ipv4 a descriptor whose read lock the caller already holds.
type directConnection struct {
	*net.UDPConn
	raw directRawConnection
}

func (c *directConnection) SyscallConn() (syscall.RawConn, error) { return &c.raw, nil }

// directRawConnection runs each operation once, and never waits for readiness.
type directRawConnection struct{ descriptor uintptr }

func (c *directRawConnection) Control(operate func(uintptr)) error {
	operate(c.descriptor)
	return nil
}

func (c *directRawConnection) Read(operate func(uintptr) bool) error {
	operate(c.descriptor)
	return nil
}

func (c *directRawConnection) Write(operate func(uintptr) bool) error { return c.Read(operate) }
