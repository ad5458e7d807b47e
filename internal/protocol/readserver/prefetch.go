package readserver

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// answerSource identifies the immutable object that determines a key's answer: the value of its record in recent,
// or else its page, with a version of zero. It is zero if the answer needs no object.
type answerSource struct {
	version wire.Version
	seed    wire.Seed
}

func getAnswerSource(location index.Location) answerSource {
	switch record := location.Record; {
	case record == nil:
		return answerSource{seed: location.Page.Object.Seed}
	case record.Value != nil:
		return answerSource{version: record.Version, seed: record.Value.Seed}
	default:
		return answerSource{}
	}
}

// prefetch resolves a key during its barrier, from a state that may be stale. Its reply counts only if the state
// after the barrier has the same answerSource.
type prefetch struct {
	key             string
	resolveLocation func(index.Location, func(*wire.ReadReply))

	// source is zero unless the prefetch is running or has succeeded.
	source answerSource
	reply  *wire.ReadReply
	waiter func(*wire.ReadReply)
}

func (p *prefetch) start(state *index.State) {
	location := state.LocateKey(p.key)
	if p.source = getAnswerSource(location); p.source == (answerSource{}) {
		return
	}
	p.resolveLocation(location, func(reply *wire.ReadReply) {
		if p.reply = reply; reply == nil {
			p.source = answerSource{}
		}
		if p.waiter != nil {
			p.waiter(reply)
		}
	})
}

// finish passes the answer of state, which has passed the barrier, to done.
func (p *prefetch) finish(state *index.State, done func(*wire.ReadReply)) {
	switch location := state.LocateKey(p.key); {
	case p.source == (answerSource{}) || p.source != getAnswerSource(location):
		p.resolveLocation(location, done)
	case p.reply != nil:
		done(p.reply)
	default:
		p.waiter = done
	}
}
