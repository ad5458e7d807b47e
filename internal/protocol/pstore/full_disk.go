package pstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkDiskAdmits returns the refusal of request, or nil. A deleted value is collected only once its page has been
// rewritten, so such a page may use the reserve of a disk that is otherwise full.
func (s *Store) checkDiskAdmits(request *wire.PutRequest) *wire.Refusal {
	switch level := s.endpoint.Disk.GetSpaceLevel(); {
	case level == env.SpaceExhausted || level != env.SpaceSufficient && !request.FreesSpace:
		return &wire.Refusal{Reason: wire.RefusalDiskFull}
	case level == env.SpaceSufficient && s.endpoint.Disk.IsOverloaded():
		return &wire.Refusal{Reason: wire.RefusalOverloaded}
	}
	return nil
}

// failIfDisksAreFull records the reply of a target, and ends the put if too few nodes with free space remain.
func (p *put) failIfDisksAreFull(from *target, reply wire.Value) bool {
	if refusal, isRefusal := reply.(*wire.Refusal); !isRefusal || refusal.Reason != wire.RefusalDiskFull || from.isFull || from.isSynced {
		return false
	}
	from.isFull = true
	p.fullCount++
	if min(len(p.store.directory.Catalog.Roster.Order), maxTargetFactor*p.copyCount)-p.fullCount >= p.requiredCount && !p.areOtherZonesFull() {
		return false
	}
	p.race.Finish()
	p.store.space.recordShortage()
	p.reportFailure(api.ErrDiskFull)
	return true
}

// areOtherZonesFull reports that the nodes that have not refused the put as full are all in one zone, which needs another.
func (p *put) areOtherZonesFull() bool {
	roster := p.store.directory.Catalog.Roster
	return slices.ContainsFunc(roster.Zones.LargeZones, func(zone string) bool {
		return !slices.ContainsFunc(roster.Nodes, func(node wire.Node) bool {
			if node.IsDraining || node.Zone == zone {
				return false
			}
			index := p.findTargetIndex(node.ID)
			return index < 0 || !p.targets[index].isFull || p.targets[index].isSynced
		})
	})
}

// reportTimeout names full disks as the cause if the put would have succeeded with them.
func (p *put) reportTimeout() {
	if p.fullCount > 0 && p.syncedCount+p.fullCount >= p.requiredCount {
		// The silent nodes may have space, so this proves no shortage.
		p.store.space.confirmShortage()
		p.reportFailure(api.ErrDiskFull)
	} else {
		p.reportFailure(api.ErrUnavailable)
	}
}

func (p *put) reportFailure(err error) {
	// Retries would otherwise fill the remaining disks with copies that are in no reference.
	for _, target := range p.targets {
		if target.isSynced || target.isContacted && !target.isFull {
			p.store.queueDeletion(target.node, wire.Deletion{Object: p.request.Object, Size: p.reference.Size})
		}
	}
	p.done(nil, err)
}
