package listener

// maxEventWrites is the turn of a stream with a large event, after which it goes behind the others.
const maxEventWrites = 4

// startEvents follows the header of a response with an EventSource. The stream then has no goroutine while its socket
// accepts bytes. It uses a queue of its own, so that no read waits behind the followers of a popular key.
func (s *polledStream) startEvents() {
	s.queue, s.step = s.eventQueue, stepSendEvents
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
