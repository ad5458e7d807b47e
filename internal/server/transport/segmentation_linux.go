package transport

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// With UDP segmentation offload, a run of datagrams to one peer passes the network stack once, and the device or its
// driver splits it. The datagrams on the wire are the same. See journal/datagrams.md.
const (
	// maxRunSize is the largest payload of a UDP packet over IPv4.
	maxRunSize = 1<<16 - 1 - 20 - 8
	// segmentationPause follows a run that the kernel has refused. It does so for a device without checksum offload,
	// and for a path whose MTU requires IP fragments, both of which can change.
	segmentationPause = 10 * time.Second
)

// segmentationState decides whether a socket sends runs. It is goroutine-safe.
type segmentationState struct {
	isSupported bool
	// pausedAt is nil until a run has been refused.
	pausedAt atomic.Pointer[time.Time]
}

// detectSupport must precede the first send. Linux before 4.18 would ignore UDP_SEGMENT, and send a run as one datagram.
func (s *segmentationState) detectSupport(connection syscall.RawConn) {
	s.isSupported = setSocketOption(connection, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, 0)
	}) == nil
}

func (s *segmentationState) isEnabled() bool {
	pausedAt := s.pausedAt.Load()
	return s.isSupported && (pausedAt == nil || time.Since(*pausedAt) >= segmentationPause)
}

func (s *segmentationState) startPause() { s.pausedAt.Store(new(time.Now())) }

// countSegments returns the length of the run that starts datagrams. Its datagrams have one destination, and all but
// the last have the size of the first. The last may be smaller.
func countSegments(datagrams []addressedDatagram) int {
	first := &datagrams[0]
	segmentSize, count := len(first.content), 1
	for count < min(len(datagrams), maxRunSize/segmentSize) && len(datagrams[count-1].content) == segmentSize {
		next := &datagrams[count]
		if next.address != first.address || next.isForUnresponsivePeer != first.isForUnresponsivePeer || len(next.content) > segmentSize {
			break
		}
		count++
	}
	return count
}

// segmentControl is the control message UDP_SEGMENT of udp(7).
type segmentControl struct {
	header      unix.Cmsghdr
	segmentSize uint16
}

// attachTo makes the kernel split the buffers of message into datagrams of segmentSize.
func (c *segmentControl) attachTo(message *unix.Msghdr, segmentSize int) {
	c.header.Level, c.header.Type, c.segmentSize = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(segmentSize)
	c.header.SetLen(unix.CmsgLen(int(unsafe.Sizeof(c.segmentSize))))
	message.Control = (*byte)(unsafe.Pointer(c))
	message.SetControllen(int(unsafe.Sizeof(*c)))
}
