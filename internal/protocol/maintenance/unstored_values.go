package maintenance

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CollectUnstoredValues takes index.Effect.Unstored, and the state after that entry.
func (m *Maintainer) CollectUnstoredValues(state *index.State, records []wire.Record) {
	for _, record := range records {
		m.deleteUnlessCurrent(state, record.Key, record.Value, func(error) {})
	}
}

// deleteUnlessCurrent requires a state in which the write of value is settled. Unless key has value there, it never will.
func (m *Maintainer) deleteUnlessCurrent(state *index.State, key string, value *wire.Reference, done func(error)) {
	shard := state.Shard
	compareRecord := func(current wire.Record, err error) {
		if err == nil && !index.RefersTo(&current, value) {
			m.DeleteSuperseded(shard, value)
		}
		done(err)
	}
	if recent := state.FindRecent(key); recent != nil {
		compareRecord(*recent, nil)
	} else {
		m.objects.FindRecord(m.newOperation(shard), state.FindPage(key), key, compareRecord)
	}
}

func (m *Maintainer) handleReleaseValue(caller rpc.Caller, request *wire.ReleaseValueRequest) {
	undecided := &wire.Result{Status: wire.StatusOutdated}
	m.store.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		if !state.HasWriteResult(request.ID, request.Key, request.IDScope) {
			caller.Reply(undecided)
			return
		}
		m.deleteUnlessCurrent(state, request.Key, &request.Value, func(err error) {
			if err != nil {
				caller.Reply(undecided)
			} else {
				caller.Reply(&wire.Acknowledgement{})
			}
		})
	})
}

func (m *Maintainer) handleAdmission(caller rpc.Caller, request *wire.AdmissionRequest) {
	m.store.ServeBehindBarrier(caller, request.Group, func(state *index.State) {
		caller.Reply(&wire.Result{Status: state.GetAdmissionStatus(&request.Write, request.Token)})
	})
}
