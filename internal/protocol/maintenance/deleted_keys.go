package maintenance

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// deletedShareDivisor is the inverse of the share of a page's keys whose deletion causes a flush. So a deletion
// rewrites at most that many records.
const deletedShareDivisor = 4

// flushDeletedKeys flushes the pages with many tombstones in recent. A tombstone is small, so recent can stay
// within its budget while it hides any amount of data. A leader flushes every tombstone if it knows of a full disk.
func (m *Maintainer) flushDeletedKeys(s *schedule, state *index.State, ranges []index.Range) {
	isFull := m.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient || m.endpoint.Clock.Now() < m.fullPeers.knownUntil
	var due []index.Range
	for _, summary := range ranges {
		if keyCount := summary.Page.RecordCount; keyCount > 0 && summary.TombstoneCount > 0 && (isFull || summary.TombstoneCount*deletedShareDivisor >= keyCount) {
			due = append(due, summary)
		} else if keyCount > 0 && summary.TombstoneCount > 0 {
			m.searchFullPeer()
		}
	}
	slices.SortStableFunc(due, func(first, second index.Range) int { return second.TombstoneCount - first.TombstoneCount })
	for ; len(due) > 0 && s.flushCount < maxFlushJobs/2; due = due[1:] {
		m.startJob(s, state, due[0].Page, noValue)
	}
}

// fullPeerSearch is what a leader knows of the free space of other nodes.
type fullPeerSearch struct {
	nextAt, knownUntil time.Duration
}

// searchFullPeer probes a sample of the roster, at most once in fullPeerInterval.
func (m *Maintainer) searchFullPeer() {
	const fullPeerInterval, sampleSize = 5 * time.Second, 8
	now, nodes := m.endpoint.Clock.Now(), m.directory.Catalog.Roster.Order
	if now < m.fullPeers.nextAt {
		return
	}
	m.fullPeers.nextAt = now + fullPeerInterval
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: stepTimeout, Deadline: now + stepTimeout}
	race.RunRound = func(int) {
		for _, position := range m.endpoint.Random.Perm(len(nodes))[:min(sampleSize, len(nodes))] {
			race.Call(nodes[position], &wire.ProbeRequest{IsForJob: true}, func(reply wire.Value) {
				accepted, _ := reply.(*wire.ProbeReply)
				refusal, _ := reply.(*wire.Refusal)
				if accepted != nil && accepted.IsDiskFull || refusal != nil && refusal.Reason == wire.RefusalDiskFull {
					m.fullPeers.knownUntil = now + fullPeerInterval
				}
			})
		}
	}
	m.endpoint.StartRace(race)
}

// importsOnlyDeletions reports that the new pages have none of the imported keys.
func (r *rewrite) importsOnlyDeletions() bool {
	imported := slices.Sorted(slices.Values(r.swap.ImportedKeys))
	return !slices.ContainsFunc(r.records, func(record wire.Record) bool {
		_, isImported := slices.BinarySearch(imported, wire.HashKey(record.Key))
		return isImported
	})
}

// isSpaceFreed reports whether the flush of view stores no more bytes than it supersedes, its tombstones included.
// replaced holds the values in its pages that its records replace.
func isSpaceFreed(view *wire.View, replaced []*wire.Reference) bool {
	addedSize := 0
	for _, record := range view.Records {
		if record.IsTombstone {
			addedSize -= page.GetRecordSize(&record)
		} else {
			addedSize += page.GetRecordSize(&record)
		}
	}
	for _, value := range replaced {
		addedSize -= int(value.Size)
	}
	return len(view.Records) > 0 && addedSize <= 0
}
