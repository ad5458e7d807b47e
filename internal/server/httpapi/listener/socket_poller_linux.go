package listener

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxPolledEventCount = 256

// socketPoller reports the input of polled streams. Its edge-triggered epoll instance is itself a file in the runtime's
// poller, so waiting takes no thread, and peers' sockets get their turn between two polls.
type socketPoller struct {
	file              *os.File
	raw               syscall.RawConn
	table             *ConnectionTable
	queue, eventQueue *streamQueue

	// mutex is the last in the lock order of socketBudget, so its holder must take no other lock.
	mutex sync.Mutex
	// streams is indexed by descriptor. An event of a closed socket may reach its successor, which only reads in vain.
	streams []*polledStream
}

// startSocketPoller returns a poller that the caller must stop. Its event streams call yield to let other work go first.
func startSocketPoller(table *ConnectionTable, startResponses func([]PendingResponse), yield func()) (*socketPoller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(descriptor))
	}
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	poller := &socketPoller{file: file, raw: raw, table: table, queue: startStreamQueue(startResponses, func() {}), eventQueue: startStreamQueue(nil, yield)}
	go poller.pollSockets()
	return poller, nil
}

// stop does not wait for pollSockets, which may be running an event loop that has stalled.
func (poller *socketPoller) stop() {
	_ = poller.file.SetReadDeadline(time.Unix(1, 0))
	poller.queue.stop()
	poller.eventQueue.stop()
}

// startStream serves stream, a Connection or a TLS stream over one, until it is closed.
func (poller *socketPoller) startStream(stream net.Conn, handler Handler) {
	socket, isRaw := getConnection(stream).Conn.(*rawSocket)
	if !isRaw {
		go ServeHTTP1(stream, handler)
		return
	}
	polled := newPolledStream(stream, handler, socket, poller.queue, poller.eventQueue)
	if err := poller.addStream(polled, socket); err != nil {
		polled.closePolledStream()
		return
	}
	polled.continueStream(true)
}

// addStream sets polled.onClosed, also after an error. The kernel removes a socket from the instance when it is closed.
func (poller *socketPoller) addStream(polled *polledStream, socket *rawSocket) error {
	polled.onClosed = func() {}
	var pollerErr, addErr error
	socketErr := socket.useDescriptor(func(descriptor uintptr) {
		poller.replaceStream(int(descriptor), nil, polled)
		polled.onClosed = func() { poller.replaceStream(int(descriptor), polled, nil) }
		pollerErr = poller.raw.Control(func(instance uintptr) {
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
			addErr = unix.EpollCtl(int(instance), unix.EPOLL_CTL_ADD, int(descriptor), &event)
		})
	})
	return errors.Join(socketErr, pollerErr, addErr)
}

// replaceStream sets the stream of descriptor, if that is previous or previous is nil.
func (poller *socketPoller) replaceStream(descriptor int, previous, next *polledStream) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	for len(poller.streams) <= descriptor {
		poller.streams = append(poller.streams, nil)
	}
	if previous == nil || poller.streams[descriptor] == previous {
		poller.streams[descriptor] = next
	}
}

// pollSockets runs the first batch of each poll itself, so that a single request passes to no other goroutine.
func (poller *socketPoller) pollSockets() {
	defer func() { _ = poller.file.Close() }()
	events, worker := make([]unix.EpollEvent, maxPolledEventCount), poller.queue.newWorker()
	ready, unread := make([]*polledStream, 0, maxPolledEventCount), make([]*Connection, 0, maxPolledEventCount)
	// Read returns only after stop.
	_ = poller.raw.Read(func(instance uintptr) (isDone bool) {
		for eventCount, hasYielded := len(events), true; eventCount == len(events); hasYielded = false {
			eventCount = readEvents(instance, events)
			ready, unread = poller.appendIdleStreams(ready[:0], unread[:0], events[:eventCount])
			for _, connection := range unread {
				connection.chargeUnreadInput()
			}
			clear(unread)
			if hasYielded && len(ready) > 0 {
				poller.table.pacers.anonymousRequests.RecordYield()
			}
			if len(ready) > streamBatchSize {
				poller.queue.addStreams(ready[streamBatchSize:]...)
				clear(ready[streamBatchSize:])
			}
			worker.runStreams(ready[:min(len(ready), streamBatchSize)])
		}
		return false
	})
}

// readEvents has a timeout of zero, so it cannot be interrupted, and fails only for invalid arguments.
func readEvents(instance uintptr, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, instance, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	return int(count)
}

// appendIdleStreams records events, and appends the streams that the caller has thereby come to own to ready.
// It appends the connections whose input may stay unread to unread.
func (poller *socketPoller) appendIdleStreams(ready []*polledStream, unread []*Connection, events []unix.EpollEvent) ([]*polledStream, []*Connection) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	for _, event := range events {
		stream := poller.streams[event.Fd]
		if stream == nil {
			continue
		}
		if event.Events != unix.EPOLLIN {
			stream.socket.(*rawSocket).hasHangup.Store(true)
		}
		isIdle := stream.recordEvent()
		if isIdle {
			ready = append(ready, stream)
		}
		if event.Events == unix.EPOLLIN && (!isIdle || stream.connection.eventStreamCount.Load() > 0) {
			unread = append(unread, stream.connection)
		}
	}
	return ready, unread
}
