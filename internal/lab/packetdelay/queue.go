package packetdelay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// The constants of linux/netfilter/nfnetlink_queue.h and linux/netfilter.h.
const (
	messagePacket       = unix.NFNL_SUBSYS_QUEUE << 8
	messageConfig       = unix.NFNL_SUBSYS_QUEUE<<8 | 2
	messageVerdictBatch = unix.NFNL_SUBSYS_QUEUE<<8 | 3

	attributeCommand, attributeParameters, attributeMaxLength, attributeFlagMask, attributeFlags = 1, 2, 3, 4, 5
	attributeVerdict                                                                             = 2

	commandBind, copyMetadata, flagKeepsSegmentation, verdictAccept = 1, 1, 4, 1
)

// packetIDOffset follows the netlink header, the netfilter header and the header of the first attribute.
const packetIDOffset = unix.NLMSG_HDRLEN + 4 + unix.NLA_HDRLEN

// notificationBufferSize holds the notifications of about 80,000 packets. Without CAP_NET_ADMIN in the initial
// user namespace, net.core.rmem_max limits it.
const notificationBufferSize = 32 << 20

// kernelQueue is one netfilter queue. The kernel keeps its packets, and numbers them consecutively from 1.
type kernelQueue struct {
	number     uint16
	connection *netlink.Conn
	socket     syscall.RawConn
	// lastID is the ID of the last packet whose notification was read.
	lastID uint32
}

func openKernelQueue(number uint16, maxLength uint32) (*kernelQueue, error) {
	connection, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	queue := &kernelQueue{number: number, connection: connection}
	if err := queue.bindSocket(maxLength); err != nil {
		return nil, errors.Join(fmt.Errorf("bind netfilter queue %d, which needs CONFIG_NETFILTER_NETLINK_QUEUE: %w", number, err), connection.Close())
	}
	return queue, nil
}

func (q *kernelQueue) bindSocket(maxLength uint32) (err error) {
	if q.socket, err = q.connection.SyscallConn(); err != nil {
		return err
	}
	// A gap in the IDs reports an overflow instead of ENOBUFS.
	if err := errors.Join(q.connection.SetReadBuffer(notificationBufferSize), q.connection.SetOption(netlink.NoENOBUFS, true)); err != nil {
		return err
	}
	flags := binary.BigEndian.AppendUint32(nil, flagKeepsSegmentation)
	message, err := q.buildMessage(messageConfig, netlink.Acknowledge, []netlink.Attribute{
		{Type: attributeCommand, Data: []byte{commandBind, 0, 0, 0}},
		{Type: attributeParameters, Data: []byte{0, 0, 0, 0, copyMetadata}},
		{Type: attributeMaxLength, Data: binary.BigEndian.AppendUint32(nil, maxLength)},
		{Type: attributeFlagMask, Data: flags},
		{Type: attributeFlags, Data: flags},
	})
	if err == nil {
		_, err = q.connection.Execute(message)
	}
	return err
}

func (q *kernelQueue) buildMessage(kind netlink.HeaderType, flags netlink.HeaderFlags, attributes []netlink.Attribute) (netlink.Message, error) {
	encoded, err := netlink.MarshalAttributes(attributes)
	header := binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, q.number)
	return netlink.Message{Header: netlink.Header{Type: kind, Flags: netlink.Request | flags}, Data: append(header, encoded...)}, err
}

// readArrivals advances lastID without blocking. It returns the number of new packets, and of those that the kernel
// dropped because the socket was full.
func (q *kernelQueue) readArrivals() (arrivedCount, droppedCount int, err error) {
	previousID := q.lastID
	var readErr error
	err = q.socket.Control(func(descriptor uintptr) {
		// The kernel discards the rest of each notification.
		var head [packetIDOffset + 4]byte
		for {
			if _, readErr = unix.Read(int(descriptor), head[:]); readErr != nil {
				return
			}
			if binary.NativeEndian.Uint16(head[4:]) == messagePacket {
				q.lastID = binary.BigEndian.Uint32(head[packetIDOffset:])
				arrivedCount++
			}
		}
	})
	if !errors.Is(readErr, unix.EAGAIN) {
		err = errors.Join(err, readErr)
	}
	return arrivedCount, int(q.lastID-previousID) - arrivedCount, err
}

// releasePackets delivers every packet up to lastID, in order.
func (q *kernelQueue) releasePackets(lastID uint32) error {
	verdict := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, verdictAccept), lastID)
	message, err := q.buildMessage(messageVerdictBatch, 0, []netlink.Attribute{{Type: attributeVerdict, Data: verdict}})
	if err == nil {
		_, err = q.connection.Send(message)
	}
	return err
}
