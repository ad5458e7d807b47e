package faultplan

import (
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DiskFaultBound keeps wipes and old disks within what recovery tolerates: k members of any one group, over
// the life of the group. It counts each fault against every group until every shard has rotated twice since
// the fault ended. It is safe for concurrent use.
type DiskFaultBound struct {
	mutex sync.Mutex
	// toleratedCount is zero until the first directory is observed.
	toleratedCount int
	faults         []diskFault
}

type diskFault struct {
	end time.Time
	// firstEpochs holds, for each shard, the first epoch that was seen to be drawn after end.
	firstEpochs map[int]wire.Epoch
}

// ObserveDirectory forgets the faults that directory shows to be healed. A stale directory is harmless.
func (b *DiskFaultBound) ObserveDirectory(directory []adminapi.GroupSummary) {
	if len(directory) == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	groupSize := len(directory[0].Members)
	for _, group := range directory {
		groupSize = min(groupSize, len(group.Members))
	}
	b.toleratedCount = placement.GetRollbackLimit(groupSize)
	b.faults = slices.DeleteFunc(b.faults, func(fault diskFault) bool {
		isHealed := true
		for shard, group := range directory {
			if fault.firstEpochs[shard] == 0 && group.DrawnAt.After(fault.end) {
				fault.firstEpochs[shard] = group.Epoch
			}
			isHealed = isHealed && fault.firstEpochs[shard] != 0 && group.Epoch > fault.firstEpochs[shard]
		}
		return isHealed
	})
}

// ReserveFault counts a fault that lasts until end and returns true, unless it would exceed the bound.
func (b *DiskFaultBound) ReserveFault(end time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.faults) >= b.toleratedCount {
		return false
	}
	b.faults = append(b.faults, diskFault{end, map[int]wire.Epoch{}})
	return true
}

// AssumeFault counts a fault that another machine, or an earlier process of this one, may have caused.
func (b *DiskFaultBound) AssumeFault(end time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.faults = append(b.faults, diskFault{end, map[int]wire.Epoch{}})
}
