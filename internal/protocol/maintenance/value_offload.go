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
	request := wire.ValueOffloadRequest{
		Shard: state.Shard, Records: state.GetOldestFreshRecords(size), IDTime: state.Metadata.WriteIDTime.Add(valueOffloadIDLead),
		CatalogFloor: state.Metadata.CatalogVersion, IsDeferrable: size <= m.config.FreshBudget,
	}
	runOffload := m.runValueOffload
	if m.endpoint.GetActiveFormat() >= wire.SafetyFormat {
		runOffload = m.delegateValueOffload
	}
	runOffload(request, func(err error) {
		if errors.Is(err, api.ErrDiskFull) {
			m.store.ReportFullDisks(request.Shard)
		}
		if s.nextValueOffloadAt = 0; err != nil {
			s.nextValueOffloadAt = m.endpoint.Clock.Now() + failureBackoff
		}
		m.scheduleIfLeader(request.Shard)
	})
}

// delegateValueOffload has a random node run each batch of request, so that the leader sends a value once, and not to each holder.
func (m *Maintainer) delegateValueOffload(request wire.ValueOffloadRequest, done func(error)) {
	batches := selectBatches(request.Records, func(*wire.Record) bool { return true })
	rpc.RunParallel(len(batches), maxFlushJobs, func(position int, done func(error)) {
		part := request
		part.Records = nil
		for _, record := range batches[position] {
			part.Records = append(part.Records, *record)
		}
		m.callWorker(&part, flushTimeout, func(reply wire.Value) { done(getJobError(reply)) })
	}, done)
}

func (m *Maintainer) handleValueOffload(caller rpc.Caller, request *wire.ValueOffloadRequest) {
	m.serveJob(caller, request.Shard, request.CatalogFloor, &wire.Acknowledgement{}, func(done func(error)) { m.runValueOffload(*request, done) })
}

func (m *Maintainer) runValueOffload(request wire.ValueOffloadRequest, done func(error)) {
	shard, offload := request.Shard, &wire.ValueOffload{Records: request.Records, CatalogVersion: m.getRosterVersion()}
	binary.BigEndian.PutUint64(offload.ID[:], uint64(request.IDTime)<<16)
	binary.BigEndian.PutUint64(offload.ID[8:], m.endpoint.Random.Uint64())
	newOperation := func() pstore.Operation {
		operation := m.newOperation(shard)
		if operation.IsFeedValue = true; request.IsDeferrable {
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
