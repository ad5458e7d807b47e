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

// deleteUnlessCurrent has the requirement of CheckSuperseded.
func (m *Maintainer) deleteUnlessCurrent(state *index.State, key string, value *wire.Reference, done func(error)) {
	shard := state.Shard
	m.CheckSuperseded(state, key, value, func(isSuperseded bool, err error) {
		if isSuperseded {
			m.DeleteSuperseded(shard, value)
		}
		done(err)
	})
}

// CheckSuperseded requires a state in which the write of value is settled. Unless recent or the page of key refers to
// value there, no later state will. A page keeps its value even behind a record in recent: before wire.SafetyFormat, a
// delayed swap can remove that record. The swap that merges the record deletes the value.
func (m *Maintainer) CheckSuperseded(state *index.State, key string, value *wire.Reference, done func(isSuperseded bool, err error)) {
	if recent := state.FindRecent(key); recent != nil && index.RefersTo(recent, value) {
		done(false, nil)
		return
	}
	m.objects.FindRecord(m.newOperation(state.Shard), state.FindPage(key), key, func(paged wire.Record, err error) {
		done(err == nil && !index.RefersTo(&paged, value), err)
	})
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

// HasDeletionCapacity reports that the queues of deletions in memory are less than half full.
func (m *Maintainer) HasDeletionCapacity() bool {
	return m.unconfirmedDeletionCount < maxUnconfirmedDeletions/2 && m.objects.HasDeletionCapacity()
}
