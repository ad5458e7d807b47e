package maintenance

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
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
	shard, offload := state.Shard, &wire.ValueOffload{Records: state.GetOldestFreshRecords(size), CatalogVersion: m.getRosterVersion()}
	binary.BigEndian.PutUint64(offload.ID[:], uint64(state.Metadata.WriteIDTime.Add(valueOffloadIDLead))<<16)
	binary.BigEndian.PutUint64(offload.ID[8:], m.endpoint.Random.Uint64())
	finish := func(_ wire.Result, err error) {
		if s.nextValueOffloadAt = 0; err != nil {
			s.nextValueOffloadAt = m.endpoint.Clock.Now() + failureBackoff
		}
		m.scheduleIfLeader(shard)
	}
	newOperation := func() pstore.Operation {
		operation := m.newOperation(shard)
		operation.IsFeedValue = true
		// A backlog is settled without delay.
		if size <= m.config.FreshBudget {
			operation.SyncDelay = valueOffloadSyncDelay
		}
		return operation
	}
	var copies newCopies
	m.storeInlineValues(newOperation, offload.Records, &copies, func(err error) {
		if err == nil {
			m.groups.Propose(shard, wire.ClassMaintenance, copies.newCommand(offload, 0), m.newOperation(shard).Deadline, finish)
			return
		}
		if errors.Is(err, api.ErrDiskFull) {
			m.store.ReportFullDisks(shard)
		}
		m.objects.DeleteLater(shard, copies.values...)
		finish(wire.Result{}, err)
	})
}
