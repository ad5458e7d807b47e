package pstore

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A full cluster does not relocate, so no watermark collects what a lost DeleteNotice leaves. A node whose disk is full
// therefore stores its deletions until a sweep finds free space and none to repeat, and repeats them after a restart.
const (
	deletionDiskPrefix = 'x'
	maxStoredDeletions = 1 << 16
)

func (s *Store) storeDeletionIfFull(shard wire.ShardID, reference *wire.Reference) {
	if count := s.collector.storedCount; count == 0 && s.endpoint.Disk.GetSpaceLevel() == env.SpaceSufficient || count >= maxStoredDeletions {
		return
	}
	s.collector.storedCount++
	key := append(binary.BigEndian.AppendUint16([]byte{deletionDiskPrefix}, uint16(shard)), reference.Seed[:]...)
	s.endpoint.Disk.Write([]env.Mutation{{Key: key, Value: wire.EncodeDiskRecord(reference)}}, func() {})
}

func (s *Store) dropStoredDeletionsUnlessFull() {
	if s.collector.storedCount > 0 && !s.collector.isRetryScheduled && s.endpoint.Disk.GetSpaceLevel() == env.SpaceSufficient {
		s.collector.storedCount = 0
		s.endpoint.Disk.Write([]env.Mutation{{Kind: env.MutationDeleteRange, Key: []byte{deletionDiskPrefix}, End: []byte{deletionDiskPrefix + 1}}}, nil)
	}
}

// RepeatStoredDeletions queues the deletions that an earlier process has stored. It is for start-up only.
func (s *Store) RepeatStoredDeletions() error {
	return s.endpoint.Disk.Scan([]byte{deletionDiskPrefix}, func(key, value []byte) error {
		var reference wire.Reference
		if err := wire.DecodeDiskRecord(value, &reference); err != nil {
			return err
		}
		s.collector.storedCount++
		s.queueCopyDeletions(wire.ShardID(binary.BigEndian.Uint16(key[1:])), &reference)
		return nil
	})
}
