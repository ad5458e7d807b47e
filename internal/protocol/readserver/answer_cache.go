package readserver

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// cachedAnswerOverhead approximates the memory of a cachedAnswer and its page, without the key and the value.
const cachedAnswerOverhead = 400

// cachedAnswer is the reply for key, with the value, in every state in which its answerSource is source. It saves the searches of
// recent, of the page table and of the page, never the barrier. It lives in the cache of objects, and so within its capacity.
type cachedAnswer struct {
	key string
	// generation is that of the last state that was confirmed to have source, or zero. page is nil for a record in recent.
	generation uint64
	page       *wire.Page
	reply      wire.ReadReply
	source     answerSource
}

// stateTracker numbers the states of one shard. A State changes only by applying an entry, and a new group, a snapshot
// and a reset each have a State of their own.
type stateTracker struct {
	state      *index.State
	applied    wire.Position
	generation uint64
}

func (t *stateTracker) getGeneration(state *index.State) uint64 {
	if state != t.state || state.Applied != t.applied {
		*t = stateTracker{state, state.Applied, t.generation + 1}
	}
	return t.generation
}

// getAnswerSeed returns the cache key of the answer for key. Keys with one hash only displace each other.
func getAnswerSeed(key string) (seed wire.Seed) {
	binary.LittleEndian.PutUint64(seed[len(seed)-8:], uint64(wire.HashKey(key)))
	return seed
}

// findCachedAnswer returns the last answer for key, which may be stale, or nil.
func (s *Server) findCachedAnswer(key string) *cachedAnswer {
	if answer, _ := s.objects.GetDerived(getAnswerSeed(key)).(*cachedAnswer); answer != nil && answer.key == key {
		return answer
	}
	return nil
}

// confirmAnswer reports whether answer is that of state, and then counts it as a read of its page.
func (s *Server) confirmAnswer(answer *cachedAnswer, shard wire.ShardID, state *index.State) bool {
	if generation := s.shards[shard].states.getGeneration(state); answer.generation != generation {
		if getAnswerSource(state.LocateKey(answer.key)) != answer.source {
			return false
		}
		answer.generation = generation
	}
	if answer.page != nil {
		s.OnPagedRead(shard, answer.page)
	}
	return true
}

// resolveAndCacheAnswer is resolveAsMember. It caches only an answer whose objects were cached already, so keys that are
// read once take no further memory.
func (s *Server) resolveAndCacheAnswer(operation pstore.Operation, location index.Location, request *wire.ReadRequest, done func(*wire.ReadReply)) {
	isImmediate := true
	s.resolveAsMember(operation, location, request, func(reply *wire.ReadReply) {
		if source := getAnswerSource(location); isImmediate && reply != nil && len(reply.Value) > 0 && source != (answerSource{}) {
			answer := &cachedAnswer{key: request.Key, page: location.Page, reply: *reply, source: source}
			s.objects.AddDerived(getAnswerSeed(request.Key), answer, cachedAnswerOverhead+len(answer.key)+cap(reply.Value))
		}
		done(reply)
	})
	isImmediate = false
}
