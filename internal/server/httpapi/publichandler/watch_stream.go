package publichandler

import (
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const (
	// maxCopiedEventBytes leaves room in a write for the longest event other than a change.
	maxCopiedEventBytes = listener.EventBufferSize - publicapi.MaxWatchResumeSize - 128
	// A browser's EventSource reconnects after a time from minRetryMillis to maxRetryMillis.
	minRetryMillis, maxRetryMillis = 500, 3000
)

// watchStream carries one watch from the event loop, as an api.Follower, to its connection, as a listener.EventSource.
// It holds only the newest unsent state of each key and the newest proof, so a slow follower needs no more memory than a fast one.
type watchStream struct {
	handler    *Handler
	connection *listener.Connection
	// stop and startedAt belong to the event loop. The watch starts no earlier than startedAt.
	stop      func()
	startedAt time.Time

	// The mutex is never held during an encoding or a write, so the event loop does not wait for those.
	mutex sync.Mutex
	wake  func()
	// changes is indexed by key. The keys take turns from nextIndex on, so one that always changes cannot starve another.
	changes                []*changeEvent
	changeCount, nextIndex int
	// current is the encoded proof. It follows all of changes, and is dropped at currentExpiresAt.
	current          []byte
	currentExpiresAt time.Time
	end              *publicapi.WatchEnd

	// large is the event that takes several writes, of which largeOffset bytes were taken. Both belong to the caller of TakeBytes.
	large       *changeEvent
	largeOffset int
}

func newWatchStream(handler *Handler, connection *listener.Connection, keyCount int) *watchStream {
	return &watchStream{handler: handler, connection: connection, wake: func() {}, changes: make([]*changeEvent, keyCount)}
}

// HandleChange implements api.Follower.
func (s *watchStream) HandleChange(keyIndex int, state *api.KeyState) {
	if state.Attachment == nil {
		state.Attachment = &changeEvent{state: state}
	}
	s.mutex.Lock()
	if s.changes[keyIndex] == nil {
		s.changeCount++
	}
	s.changes[keyIndex] = state.Attachment.(*changeEvent)
	s.unlockAndWake()
}

// HandleCurrent implements api.Follower.
func (s *watchStream) HandleCurrent(proof api.WatchProof) {
	s.mutex.Lock()
	encoded := append(s.current[:0], "event: "+publicapi.WatchEventCurrent+"\ndata: {\"as_of_ms\":"...)
	encoded = append(strconv.AppendInt(encoded, proof.AsOf.Milliseconds(), 10), `,"resume":"`...)
	s.current = append(base64.RawURLEncoding.AppendEncode(encoded, proof.Resume), "\"}\n\n"...)
	s.currentExpiresAt = s.startedAt.Add(proof.AsOf + api.MaxProofAge)
	s.unlockAndWake()
}

// HandleEnd implements api.Follower.
func (s *watchStream) HandleEnd(err error, shard wire.ShardID) {
	end := &publicapi.WatchEnd{Shard: int(shard)}
	if !errors.Is(err, api.ErrMaxWatchAge) {
		end.Problem = nodeaccess.GetProblem(err).Type
	}
	s.setEnd(end)
}

// End implements listener.EventSource.
func (s *watchStream) End(problem *publicapi.Problem) {
	s.setEnd(&publicapi.WatchEnd{Problem: problem.Type})
}

// setEnd drops the unsent changes, whose memory no budget counts any more.
func (s *watchStream) setEnd(end *publicapi.WatchEnd) {
	s.mutex.Lock()
	if s.end == nil {
		s.end = end
	}
	clear(s.changes)
	s.changeCount = 0
	s.unlockAndWake()
}

func (s *watchStream) unlockAndWake() {
	wake := s.wake
	s.mutex.Unlock()
	wake()
}

// Start implements listener.EventSource.
func (s *watchStream) Start(wake func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wake = wake
}

// TakeBytes implements listener.EventSource.
func (s *watchStream) TakeBytes(buffer []byte) (data []byte, isLast bool) {
	if s.large != nil && s.largeOffset == len(s.large.encoded) {
		s.releaseLargeEvent()
	}
	for s.large == nil {
		event, end := s.takeEvent(&buffer)
		switch {
		case end != nil:
			buffer = strconv.AppendInt(append(buffer, "retry: "...), minRetryMillis+rand.Int64N(maxRetryMillis-minRetryMillis), 10)
			return appendJSONEvent(append(buffer, '\n'), publicapi.WatchEventEnd, end), true
		case event == nil:
			return buffer, false
		case len(buffer)+len(event.getEncoding()) <= maxCopiedEventBytes:
			buffer = append(buffer, event.encoded...)
		case event.tryAddSender(s.handler.largeEvents, s):
			s.large, s.largeOffset = event, 0
		default:
			s.connection.EvictStalledConnections(time.Now())
			s.End(publicapi.ErrOverloaded)
		}
	}
	if len(buffer) > 0 {
		return buffer, false
	}
	data = s.large.encoded[s.largeOffset:min(s.largeOffset+listener.EventBufferSize, len(s.large.encoded))]
	s.largeOffset += len(data)
	return data, false
}

// takeEvent returns the end, or else the next change. If there is neither, it appends the proof to buffer.
func (s *watchStream) takeEvent(buffer *[]byte) (event *changeEvent, end *publicapi.WatchEnd) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.end != nil {
		return nil, s.end
	}
	if s.changeCount == 0 {
		if len(s.current) > 0 && time.Until(s.currentExpiresAt) > 0 {
			*buffer = append(*buffer, s.current...)
		}
		s.current = s.current[:0]
		return nil, nil
	}
	for ; event == nil; s.nextIndex = (s.nextIndex + 1) % len(s.changes) {
		event, s.changes[s.nextIndex] = s.changes[s.nextIndex], nil
	}
	s.changeCount--
	return event, nil
}

func (s *watchStream) releaseLargeEvent() {
	s.large.removeSender(s.handler.largeEvents, s)
	s.large = nil
}

// Close implements listener.EventSource.
func (s *watchStream) Close() {
	if s.large != nil {
		s.releaseLargeEvent()
	}
	// Submit waits while the event loop's queue is full.
	go s.handler.node.Backend.Submit(func(api.Operations) { s.stop() })
}
