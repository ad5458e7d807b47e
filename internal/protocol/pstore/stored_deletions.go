package pstore

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A full cluster does not relocate, so no watermark collects what a lost DeleteNotice leaves. A node whose disk is nearly
// full therefore stores its deletions until a sweep finds them confirmed and has free space, and repeats them after a restart.
const (
	deletionDiskPrefix = 'x'
	maxStoredDeletions = 1 << 16
)

type storedDeletion struct {
	diskKey []byte
	// By deliveryDeadline, each of its notices is confirmed or in collector.unconfirmed.
	deliveryDeadline time.Duration
}

func (s *Store) trackStoredDeletion(diskKey []byte) {
	deadline := s.endpoint.Clock.Now() + s.getFillDelay() + 2*s.collector.delay + deletionTimeout
	s.collector.stored = append(s.collector.stored, storedDeletion{diskKey, deadline})
}

func (s *Store) storeDeletionIfFull(shard wire.ShardID, reference *wire.Reference) {
	if !s.endpoint.Disk.IsNearlyFull() || len(s.collector.stored) >= maxStoredDeletions {
		return
	}
	key := append(binary.BigEndian.AppendUint16([]byte{deletionDiskPrefix}, uint16(shard)), reference.Seed[:]...)
	s.trackStoredDeletion(key)
	s.endpoint.Disk.Write([]env.Mutation{{Key: key, Value: wire.EncodeDiskRecord(reference)}}, func() {})
}

func (s *Store) dropStoredDeletionsUnlessFull() {
	c := &s.collector
	if len(c.stored) == 0 || c.isRetryScheduled || s.endpoint.Clock.Now() <= c.repetitionDeadline || s.endpoint.Disk.GetSpaceLevel() != env.SpaceSufficient {
		return
	}
	var mutations []env.Mutation
	for ; len(c.stored) > 0 && c.stored[0].deliveryDeadline < s.endpoint.Clock.Now(); c.stored = c.stored[1:] {
		mutations = append(mutations, env.Mutation{Kind: env.MutationDelete, Key: c.stored[0].diskKey})
	}
	if len(mutations) > 0 {
		s.endpoint.Disk.Write(mutations, nil)
	}
}

// RepeatStoredDeletions queues the deletions that an earlier process has stored. It is for start-up only.
func (s *Store) RepeatStoredDeletions() error {
	return s.endpoint.Disk.Scan([]byte{deletionDiskPrefix}, func(key, value []byte) error {
		var reference wire.Reference
		if err := wire.DecodeDiskRecord(value, &reference); err != nil {
			return err
		}
		s.trackStoredDeletion(bytes.Clone(key))
		// The record has no time of its own.
		s.queueCopyDeletions(wire.ShardID(binary.BigEndian.Uint16(key[1:])), &reference, reference.PlacedAt)
		return nil
	})
}
