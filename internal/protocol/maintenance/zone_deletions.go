package maintenance

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// After the loss of a critical zone, a reset starts from the state of a member outside it. So an object that any state
// has referred to is deleted only once such a member has synced a state that does not.
const (
	// maxUnconfirmedDeletions bounds the objects that wait for that on one node. The watermark collects any others.
	maxUnconfirmedDeletions = 1 << 15
	// minConfirmationDelay separates two confirmations of one shard. The delay doubles with each failure.
	minConfirmationDelay = time.Second
	maxConfirmationDelay = 32 * time.Second
)

// deletionQueue holds the superseded objects of one shard that wait for a zone confirmation.
type deletionQueue struct {
	shard wire.ShardID
	// generation is that of the group that superseded objects. A reset group may refer to them again.
	generation wire.Generation
	objects    []*wire.Reference
	// diskKeys has the keys of those objects that are also queued on the disk, oldest first.
	diskKeys [][]byte
}

// DeleteSuperseded deletes objects that a committed entry has superseded.
func (m *Maintainer) DeleteSuperseded(shard wire.ShardID, objects ...*wire.Reference) {
	m.deleteSupersededThrough(m.endpoint.Self, shard, objects)
}

func (m *Maintainer) deleteSupersededThrough(collector wire.NodeID, shard wire.ShardID, objects []*wire.Reference) {
	if !m.directory.HasCriticalZone(shard) {
		m.objects.DeleteThrough(collector, shard, objects)
		return
	}
	queue := m.openDeletionQueue(shard, m.directory.GetDescriptor(shard).Group.Epoch.GetGeneration())
	objects = objects[:min(len(objects), max(0, maxUnconfirmedDeletions-m.unconfirmedDeletionCount))]
	for _, object := range objects {
		queue.objects = append(queue.objects, new(*object))
		m.unconfirmedDeletionCount++
	}
	m.storeQueuedDeletionsIfFull(queue, objects)
}

func (m *Maintainer) openDeletionQueue(shard wire.ShardID, generation wire.Generation) *deletionQueue {
	queue := m.deletionQueues[shard]
	if queue == nil || queue.generation != generation {
		queue = &deletionQueue{shard: shard, generation: generation}
		m.deletionQueues[shard] = queue
		m.scheduleConfirmation(queue, 0)
	}
	return queue
}

// scheduleConfirmation commits an entry after those that superseded queue.objects, and deletes them once it has its result.
func (m *Maintainer) scheduleConfirmation(queue *deletionQueue, delay time.Duration) {
	m.endpoint.Clock.RunAfter(delay, func() {
		shard, objectCount, diskKeyCount := queue.shard, len(queue.objects), len(queue.diskKeys)
		if objectCount == 0 {
			if m.deletionQueues[shard] == queue {
				delete(m.deletionQueues, shard)
			}
			return
		}
		m.groups.Propose(shard, wire.ClassMaintenance, wire.Command{Body: &wire.NoOp{}}, m.newImportOperation(shard).Deadline, func(result wire.Result, err error) {
			switch {
			case m.directory.GetDescriptor(shard).Group.Epoch.GetGeneration() != queue.generation:
			case err != nil || result.Status != wire.StatusApplied:
				m.scheduleConfirmation(queue, min(2*max(delay, minConfirmationDelay), maxConfirmationDelay))
				return
			default:
				m.objects.DeleteSuperseded(shard, queue.objects[:objectCount]...)
			}
			m.deleteDiskKeys(queue, diskKeyCount)
			queue.objects = slices.Delete(queue.objects, 0, objectCount)
			m.unconfirmedDeletionCount -= objectCount
			m.scheduleConfirmation(queue, minConfirmationDelay)
		})
	})
}
