package maintenance

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxValueOffloadSize bounds the bytes of the values of one value offload.
	maxValueOffloadSize = 2 << 20
	// Up to maxBundlingNodeCount nodes, half of the budget gives each holder several copies in one bundle.
	maxBundlingNodeCount = 512
	// valueOffloadSyncDelay is how long a holder may wait for a sync to share.
	valueOffloadSyncDelay = time.Second
	// valueOffloadIDLead is how far the ID of a value offload is ahead of the write ID floor. No clock affects it.
	valueOffloadIDLead = time.Minute
)

// getRetainedFreshSize returns the size of the fresh values that a value offload leaves. In a larger cluster the copies
// of one offload rarely share a holder, so a large one would only lengthen the leader's burst of messages.
func (m *Maintainer) getRetainedFreshSize() int {
	if len(m.directory.Catalog.Roster.Order) <= maxBundlingNodeCount {
		return m.config.FreshBudget / 2
	}
	return m.config.FreshBudget * 5 / 6
}

// scheduleValueOffload moves the oldest fresh values to the p-store once they exceed their budget. A value that is
// overwritten before its turn never gets there. See journal/fresh-values.md.
func (m *Maintainer) scheduleValueOffload(s *schedule, state *index.State) {
	if state.GetFreshSize() <= m.config.FreshBudget || m.endpoint.Clock.Now() < s.nextValueOffloadAt || m.directory.Catalog.Version < state.Metadata.CatalogVersion {
		return
	}
	s.nextValueOffloadAt = math.MaxInt64
	size := min(state.GetFreshSize()-m.getRetainedFreshSize(), maxValueOffloadSize)
	shard := state.Shard
	finish := func(err error) {
		if errors.Is(err, api.ErrDiskFull) {
			m.store.ReportFullDisks(shard)
		}
		if s.nextValueOffloadAt = 0; err != nil {
			s.nextValueOffloadAt = m.endpoint.Clock.Now() + failureBackoff
		}
		m.scheduleIfLeader(shard)
	}
	request := &wire.ValueOffloadRequest{Group: m.directory.GetDescriptor(shard).Group, FirstVersion: state.GetOldestFreshRecords(0, 1)[0].Version, Size: size}
	if m.endpoint.GetActiveFormat() < wire.SafetyFormat {
		m.runValueOffload(state, request, finish)
		return
	}
	// Every member has the values, and the leader's link carries the appends already.
	m.callWorker(m.directory.GetMembers(shard), request, flushTimeout, func(reply wire.Value) { finish(getJobError(reply)) })
}

// handleValueOffload needs no barrier: a value that has been replaced meanwhile only makes its copies garbage.
func (m *Maintainer) handleValueOffload(caller rpc.Caller, request *wire.ValueOffloadRequest) {
	state := m.store.GetAppliedState(request.Group)
	if state == nil {
		caller.Refuse(wire.RefusalUnavailable)
		return
	}
	m.serveJob(caller, state.Shard, state.Metadata.CatalogVersion, &wire.Acknowledgement{}, func(done func(error)) { m.runValueOffload(state, request, done) })
}

func (m *Maintainer) runValueOffload(state *index.State, request *wire.ValueOffloadRequest, done func(error)) {
	shard, offload := state.Shard, &wire.ValueOffload{Records: state.GetOldestFreshRecords(request.FirstVersion, request.Size), CatalogVersion: m.getRosterVersion()}
	if len(offload.Records) == 0 {
		done(api.ErrUnavailable)
		return
	}
	offload.CorrectionEpoch = state.Metadata.CorrectionEpoch
	binary.BigEndian.PutUint64(offload.ID[:], uint64(state.Metadata.WriteIDTime.Add(valueOffloadIDLead))<<16)
	binary.BigEndian.PutUint64(offload.ID[8:], m.endpoint.Random.Uint64())
	newOperation := func() pstore.Operation {
		operation := m.newOperation(shard)
		operation.IsFeedValue = true
		// A backlog is settled without delay.
		if request.Size <= m.config.FreshBudget {
			operation.SyncDelay = valueOffloadSyncDelay
		}
		return operation
	}
	var copies newCopies
	m.storeInlineValues(newOperation, offload.Records, &copies, func(err error) {
		if err != nil {
			m.objects.DeleteLater(shard, copies.values...)
			done(err)
			return
		}
		m.groups.Propose(shard, wire.ClassMaintenance, copies.newCommand(offload, 0), m.newOperation(shard).Deadline, func(_ wire.Result, err error) { done(err) })
	})
}
