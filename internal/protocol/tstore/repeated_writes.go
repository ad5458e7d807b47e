package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// writeKey identifies the attempts of one client's write, which reach a leader through several coordinators.
type writeKey struct {
	id  wire.WriteID
	key string
}

// repeatedWrites keeps the value of a write from entering the log again with each of its client's attempts.
//
// An attempt whose write is pending or has a result is replaced by a no-op, and gets the result that the state has at that
// entry. So it passes the commit, the lease and the zone confirmation like any write, which a cached result would not.
// See journal/bug-hedged-writes-repeat-values.md.
type repeatedWrites struct {
	*membership
	machine *stateMachine

	// pendingKeys holds, by nonce, the writes whose value is queued or undecided. pendingSizes has the sizes of those values,
	// and pendingSize their sum.
	pendingKeys  map[uint64]writeKey
	pendingSizes map[writeKey]int
	pendingSize  int
	// replaced holds the replaced commands, by the nonce of their no-op.
	replaced map[uint64]*wire.Command
}

// addsValue reports that write has a fresh value, and is no repeat. It requires a state.
func (r *repeatedWrites) addsValue(write *wire.Write) bool {
	return index.GetFreshValueSize(&write.Record) > 0 && r.pendingSizes[writeKey{write.ID, write.Record.Key}] == 0 &&
		!r.machine.state.HasWriteResult(write.ID, write.Record.Key, write.IDScope)
}

// replaceRepeat returns the command to append for command.
func (r *repeatedWrites) replaceRepeat(command *wire.Command) *wire.Command {
	write, isWrite := command.Body.(*wire.Write)
	// Copy sequences must be committed, and the entry of a repeat releases the copies that it refers to.
	if !isWrite || index.GetFreshValueSize(&write.Record) == 0 || len(command.CopySequences) > 0 || !r.machine.hasState() {
		return command
	}
	if r.replaced == nil {
		r.pendingKeys, r.pendingSizes, r.replaced = map[uint64]writeKey{}, map[writeKey]int{}, map[uint64]*wire.Command{}
	}
	if r.addsValue(write) {
		key := writeKey{write.ID, write.Record.Key}
		r.pendingKeys[command.Nonce], r.pendingSizes[key] = key, len(write.Record.Inline)
		r.pendingSize += len(write.Record.Inline)
		return command
	}
	// A later leader would take a no-op with the nonce of command for the write itself.
	noOp := &wire.Command{Body: &wire.NoOp{}, Nonce: r.endpoint.Random.Uint64() | 1}
	r.replaced[noOp.Nonce] = command
	return noOp
}

// resolveEffect must be called directly after each applied entry. It returns the effect for the proposers of that entry.
func (r *repeatedWrites) resolveEffect(effect index.Effect) index.Effect {
	if key, isWrite := r.pendingKeys[effect.Nonce]; isWrite {
		delete(r.pendingKeys, effect.Nonce)
		r.pendingSize -= r.pendingSizes[key]
		delete(r.pendingSizes, key)
	} else if command := r.replaced[effect.Nonce]; command != nil {
		delete(r.replaced, effect.Nonce)
		return index.Effect{Nonce: command.Nonce, Result: r.machine.state.GetRepeatResult(command)}
	}
	return effect
}

func (r *repeatedWrites) discardAll() {
	r.pendingKeys, r.pendingSizes, r.pendingSize, r.replaced = nil, nil, 0, nil
}
