package maintenance

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A full cluster does not relocate, so no watermark collects the objects of a lost deletionQueue. A node whose disk is
// nearly full therefore stores each reference under queuedDeletionDiskPrefix, the shard, the generation and the seed.
const queuedDeletionDiskPrefix = 'y'

func (m *Maintainer) storeQueuedDeletionsIfFull(queue *deletionQueue, objects []*wire.Reference) {
	if len(objects) == 0 || !m.endpoint.Disk.IsNearlyFull() {
		return
	}
	prefix := binary.BigEndian.AppendUint16([]byte{queuedDeletionDiskPrefix}, uint16(queue.shard))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(queue.generation))
	mutations := make([]env.Mutation, len(objects))
	for index, object := range objects {
		mutations[index] = env.Mutation{Key: slices.Concat(prefix, object.Seed[:]), Value: wire.EncodeDiskRecord(object)}
		queue.diskKeys = append(queue.diskKeys, mutations[index].Key)
	}
	m.endpoint.Disk.Write(mutations, func() {})
}

// deleteDiskKeys deletes the first keyCount of queue.diskKeys.
func (m *Maintainer) deleteDiskKeys(queue *deletionQueue, keyCount int) {
	if keyCount == 0 {
		return
	}
	mutations := make([]env.Mutation, keyCount)
	for index := range mutations {
		mutations[index] = env.Mutation{Kind: env.MutationDelete, Key: queue.diskKeys[index]}
	}
	m.endpoint.Disk.Write(mutations, nil)
	queue.diskKeys = slices.Delete(queue.diskKeys, 0, keyCount)
}

// LoadDeletionQueues queues the objects that an earlier process has stored. They need a new zone confirmation in their
// own generation. It is for start-up only.
func (m *Maintainer) LoadDeletionQueues() error {
	return m.endpoint.Disk.Scan([]byte{queuedDeletionDiskPrefix}, func(key, value []byte) error {
		var object wire.Reference
		if err := wire.DecodeDiskRecord(value, &object); err != nil {
			return err
		}
		queue := m.openDeletionQueue(wire.ShardID(binary.BigEndian.Uint16(key[1:])), wire.Generation(binary.BigEndian.Uint32(key[3:])))
		queue.objects, queue.diskKeys = append(queue.objects, &object), append(queue.diskKeys, bytes.Clone(key))
		m.unconfirmedDeletionCount++
		return nil
	})
}
