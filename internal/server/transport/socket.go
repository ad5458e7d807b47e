package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// socketBufferSize is a request. Linux caps it at net.core.rmem_max and net.core.wmem_max.
	socketBufferSize = 4 << 20
	sendBatchSize    = 64
	// receiveBatchSize must not exceed sendBatchSize, because each datagram may need a reply.
	receiveBatchSize = 32
	// receiveBufferSize has an extra byte, which makes an oversized datagram invalid rather than truncated.
	receiveBufferSize = maxDatagramSize + 1
)

// addressedDatagram is a datagram with its source or destination.
type addressedDatagram struct {
	content []byte
	address netip.AddrPort
	// isForUnresponsivePeer selects datagramSocket.unresponsiveRawConnection for an outbound datagram.
	isForUnresponsivePeer bool
}

// sendBatch is a reusable set of outbound datagrams. The zero value is empty.
type sendBatch struct {
	count     int
	datagrams [sendBatchSize]addressedDatagram
	writer    datagramWriter
}

func (b *sendBatch) isFull() bool { return b.count == sendBatchSize }

// getBuffer returns the empty buffer for the next datagram. The batch must not be full.
func (b *sendBatch) getBuffer() []byte {
	if buffer := b.datagrams[b.count].content; buffer != nil {
		return buffer[:0]
	}
	return make([]byte, 0, maxDatagramSize)
}

// addDatagram appends a datagram that was built in the result of getBuffer. The caller holds Transport.mutex.
func (b *sendBatch) addDatagram(content []byte, to *peer, now time.Duration) {
	b.datagrams[b.count] = addressedDatagram{content: content, address: to.address, isForUnresponsivePeer: to.responses.recordSend(now)}
	b.count++
}

// datagramSocket is a UDP socket with batched reads and writes.
type datagramSocket struct {
	network       string
	connection    *net.UDPConn
	rawConnection syscall.RawConn
	// unresponsiveConnection only sends: to unresponsive peers, and while connection is full.
	// Where it is nil, unresponsiveRawConnection is rawConnection.
	unresponsiveConnection    *net.UDPConn
	unresponsiveRawConnection syscall.RawConn
	// unresponsiveMutex guards those two fields once the transport has started.
	unresponsiveMutex sync.Mutex
	isClosed          atomic.Bool
	segmentation      segmentationState
}

func listenForDatagrams(network string, address *net.UDPAddr) (*datagramSocket, error) {
	connection, err := net.ListenUDP(network, address)
	if err != nil {
		return nil, err
	}
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	// Some systems refuse a size above their limit. The default size then applies.
	_ = connection.SetReadBuffer(socketBufferSize)
	_ = connection.SetWriteBuffer(socketBufferSize)
	socket := &datagramSocket{network: network, connection: connection, rawConnection: rawConnection, unresponsiveRawConnection: rawConnection}
	socket.segmentation.detectSupport(rawConnection)
	return socket, nil
}

func (s *datagramSocket) close() error {
	s.isClosed.Store(true)
	s.unresponsiveMutex.Lock()
	var err error
	if s.unresponsiveConnection != nil {
		err = s.unresponsiveConnection.Close()
	}
	s.unresponsiveMutex.Unlock()
	return errors.Join(err, s.connection.Close())
}

// writeBatch sends and empties batch. An error, such as a full socket buffer or a firewall's refusal, drops
// only the datagram that caused it.
func (s *datagramSocket) writeBatch(batch *sendBatch, counters *atomicCounters) {
	for datagrams := batch.datagrams[:batch.count]; len(datagrams) > 0; {
		sentCount := batch.writer.writeDatagrams(s, datagrams)
		if sentCount == 0 {
			counters.addDrops(DropSocketError, 1)
			datagrams = datagrams[1:]
			continue
		}
		counters.packetsOut.Add(uint64(sentCount))
		counters.bytesOut.Add(getTotalSize(datagrams[:sentCount]))
		datagrams = datagrams[sentCount:]
	}
	batch.count = 0
}

func getTotalSize(datagrams []addressedDatagram) (byteCount uint64) {
	for index := range datagrams {
		byteCount += uint64(len(datagrams[index].content))
	}
	return byteCount
}
