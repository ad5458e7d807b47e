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
	// maxSettlementSize bounds the bytes of the values of one settlement.
	maxSettlementSize = 2 << 20
	// settlementSyncDelay is how long a holder may wait for a sync to share.
	settlementSyncDelay = time.Second
	// settlementIDLead is how far the ID of a settlement is ahead of the write ID floor. No clock affects it.
	settlementIDLead = time.Minute
)

// scheduleSettlement moves the oldest fresh values to the p-store once they exceed their budget. A value that is
// overwritten before its turn never gets there. See journal/fresh-values.md.
func (m *Maintainer) scheduleSettlement(s *schedule, state *index.State) {
	if state.GetFreshSize() <= m.config.FreshBudget || m.endpoint.Clock.Now() < s.nextSettlementAt || m.directory.Catalog.Version < state.Floors.CatalogVersion {
		return
	}
	s.nextSettlementAt = math.MaxInt64
	// A third of the default budget nearly fills one batch.
	size := min(state.GetFreshSize()-m.config.FreshBudget*2/3, maxSettlementSize)
	shard, settlement := state.Shard, &wire.Settlement{Records: state.GetOldestFreshRecords(size), CatalogVersion: m.getRosterVersion()}
	binary.BigEndian.PutUint64(settlement.ID[:], uint64(state.Floors.WriteIDTime.Add(settlementIDLead))<<16)
	binary.BigEndian.PutUint64(settlement.ID[8:], m.endpoint.Random.Uint64())
	finish := func(_ wire.Result, err error) {
		if s.nextSettlementAt = 0; err != nil {
			s.nextSettlementAt = m.endpoint.Clock.Now() + failureBackoff
		}
		m.scheduleIfLeader(shard)
	}
	newOperation := func() pstore.Operation {
		operation := m.newOperation(shard)
		// A backlog is settled without delay.
		if size <= m.config.FreshBudget {
			operation.SyncDelay = settlementSyncDelay
		}
		return operation
	}
	m.storeInlineValues(newOperation, settlement.Records, func(stored []*wire.Reference, err error) {
		if err == nil {
			m.groups.Propose(shard, wire.ClassMaintenance, wire.Command{Settlement: settlement}, m.newOperation(shard).Deadline, finish)
			return
		}
		if errors.Is(err, api.ErrDiskFull) {
			m.store.ReportFullDisks(shard)
		}
		m.objects.DeleteLater(shard, stored...)
		finish(wire.Result{}, err)
	})
}
