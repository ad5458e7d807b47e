package pstore

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxQueuedDeletions bounds one generation of deletions. The watermark collects what does not fit.
	maxQueuedDeletions = 1 << 18
	// deletionsPerNotice keeps a notice within one datagram.
	deletionsPerNotice = 30
	// A generation fills for one delay for each nodesPerFillDelay nodes, so that its notices stay large in any cluster.
	nodesPerFillDelay = 256
	// sweepEpochs is the number of epochs between two sweeps below the watermarks.
	sweepEpochs = 5
)

// collector deletes copies. Only committed facts reach it: an object that no state will refer to,
// or a watermark. It repeats a deletion until the holder confirms it, and the watermark is the backstop.
type collector struct {
	delay time.Duration
	// filling collects deletions by holder. They are sent between one and two delays after it closes.
	filling      map[wire.NodeID][]wire.Deletion
	fillingCount int
	// watermarks holds the watermark of each shard at the last sweep.
	watermarks []wire.Epoch
	// stored lists the deletions on the disk, oldest first.
	stored []storedDeletion
	// unconfirmed holds, by holder, the deletions to repeat.
	unconfirmed      map[wire.NodeID][]wire.Deletion
	unconfirmedCount int
	isRetryScheduled bool
	// repetitionDeadline is the timeout of the last repeated notice, whose deletions are not in unconfirmed until then.
	repetitionDeadline time.Duration
}

// DeleteLater deletes the copies of superseded objects after a delay, so that reads in progress finish.
func (s *Store) DeleteLater(shard wire.ShardID, references ...*wire.Reference) {
	for _, reference := range references {
		s.deleteObject(shard, reference, s.endpoint.GetRecordedTime())
	}
}

func (s *Store) deleteObject(shard wire.ShardID, reference *wire.Reference, decidedAt wire.Timestamp) {
	s.storeDeletionIfFull(shard, reference)
	s.queueCopyDeletions(shard, reference, decidedAt)
}

// mayBeFromLostHistory reports that a generation switch follows deletion, so that the shard may refer to the object again.
// The watermark collects it otherwise.
func (s *Store) mayBeFromLostHistory(deletion wire.Deletion) bool {
	shard := deletion.Object.Shard
	return s.directory.HasShard(shard) && s.directory.GetDescriptor(shard).Group.Epoch.FollowsSwitchAfter(deletion.DecidedAt)
}

// DeleteThrough has another node call DeleteSuperseded. A node that deletes many objects has many for each notice. A node
// whose disk is nearly full deletes them itself, so that it stores the deletions.
func (s *Store) DeleteThrough(node wire.NodeID, shard wire.ShardID, references []*wire.Reference) {
	if node == s.endpoint.Self || s.endpoint.Disk.IsNearlyFull() {
		s.DeleteSuperseded(shard, references...)
	} else {
		s.endpoint.Notify(node, wire.ClassMaintenance, &wire.SupersededNotice{Shard: shard, Objects: references})
	}
}

func (s *Store) handleSuperseded(_ rpc.Caller, notice *wire.SupersededNotice) {
	if !slices.Contains(notice.Objects, nil) {
		s.DeleteSuperseded(notice.Shard, notice.Objects...)
	}
}

func (s *Store) queueCopyDeletions(shard wire.ShardID, reference *wire.Reference, decidedAt wire.Timestamp) {
	for _, holder := range reference.Holders.GetNodes() {
		s.queueDeletion(holder, wire.Deletion{Object: getObjectID(shard, reference), Size: reference.Size, DecidedAt: wire.NewSwitchTime(decidedAt)})
	}
}

func (s *Store) queueDeletion(holder wire.NodeID, deletion wire.Deletion) {
	c := &s.collector
	if c.filling == nil {
		c.filling = map[wire.NodeID][]wire.Deletion{}
		s.endpoint.Clock.RunAfter(s.getFillDelay(), s.scheduleDeletions)
	}
	if c.fillingCount < maxQueuedDeletions {
		c.filling[holder] = append(c.filling[holder], deletion)
		c.fillingCount++
	}
}

// HasDeletionCapacity reports that the current generation of deletions is less than half full.
func (s *Store) HasDeletionCapacity() bool { return s.collector.fillingCount < maxQueuedDeletions/2 }

func (s *Store) getFillDelay() time.Duration {
	return s.collector.delay * time.Duration(max(1, len(s.directory.Catalog.Roster.Order)/nodesPerFillDelay))
}

func (s *Store) scheduleDeletions() {
	const burstCount = 16
	c := &s.collector
	generation := c.filling
	c.filling, c.fillingCount = nil, 0
	holders := slices.Sorted(maps.Keys(generation))
	for burst := range slices.Chunk(holders, len(holders)/burstCount+1) {
		s.endpoint.Clock.RunAfter(c.delay+s.endpoint.DrawDuration(c.delay), func() {
			for _, holder := range burst {
				for objects := range slices.Chunk(generation[holder], deletionsPerNotice) {
					s.sendDeletions(holder, objects)
				}
			}
		})
	}
}

func (s *Store) scheduleSweep() {
	interval := sweepEpochs * s.directory.Catalog.Settings.EpochDuration
	s.endpoint.Clock.RunAfter(interval/2+s.endpoint.DrawDuration(interval), func() {
		s.sweepBelowWatermarks()
		s.dropStoredDeletionsUnlessFull()
		s.scheduleSweep()
	})
}

func (s *Store) sweepBelowWatermarks() {
	var mutations []env.Mutation
	for index, swept := range s.collector.watermarks {
		shard := wire.ShardID(index)
		if watermark := s.directory.GetDescriptor(shard).Watermark; watermark > swept {
			s.collector.watermarks[shard] = watermark
			mutations = append(mutations, env.Mutation{
				Kind: env.MutationDeleteRange,
				Key:  getDiskKey(wire.ObjectID{Shard: shard}), End: getDiskKey(wire.ObjectID{Shard: shard, Epoch: watermark}),
			})
		}
	}
	if len(mutations) > 0 {
		s.endpoint.Disk.Write(mutations, nil)
	}
}
