package listener

import "time"

// After maxEventWrites, a stream goes behind the others in its queue.
const maxEventWrites = 4

// startEvents follows the header of a response with an EventSource. The stream then has no goroutine while its socket
// accepts bytes. It uses a queue of its own, so that no read waits behind the followers of a popular key.
func (s *polledStream) startEvents() {
	s.queue, s.step = s.eventQueue, stepSendEvents
	// The pacer's next round waits for a goroutine. It would not wait for the queue, where the flood would then form again.
	s.onTurn = func(bool) { go s.sendEvents() }
	s.releaseEmptyParser()
	s.socket.setNonblocking(true)
	s.events = openEventStream(s.eventSource, s.connection, s.signalInput)
	s.sendEvents()
}

// sendEvents gives up the ownership.
func (s *polledStream) sendEvents() {
	for range maxEventWrites {
		s.ownership.Store(streamIsOwned)
		if s.socket.hasPeerClosed() {
			s.closeEvents()
			return
		}
		if !s.events.continueOrQueue(s.onTurn) {
			return
		}
		switch hasSent, isOpen := s.events.sendNext(s.stream); {
		case s.socket.hasUnsentBytes():
			go s.finishEventWrite(isOpen)
			return
		case !isOpen:
			s.closeEvents()
			return
		case !hasSent && s.ownership.CompareAndSwap(streamIsOwned, streamIsIdle):
			return
		}
	}
	s.queue.addStreams(s)
}

// finishEventWrite waits for a slow client.
func (s *polledStream) finishEventWrite(isOpen bool) {
	s.connection.table.evictForMemory(time.Now())
	s.socket.setNonblocking(false)
	isSent := s.sendUnsentBytes()
	if s.socket.setNonblocking(true); isSent && isOpen {
		s.queue.addStreams(s)
	} else {
		s.closeEvents()
	}
}

func (s *polledStream) closeEvents() {
	s.events.closeEventStream()
	s.closePolledStream()
}
