package directory

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// retainedEpochCount is the number of a shard's epochs whose group IDs a process keeps.
const retainedEpochCount = 32

// groupHistory holds the groups of one shard: the newest for each epoch modulo retainedEpochCount.
type groupHistory []knownGroup

type knownGroup struct {
	epoch wire.Epoch
	id    wire.GroupID
}

// IsFork reports whether this process has seen another committed group with the shard and epoch of address.
func (d *Directory) IsFork(address wire.GroupAddress) bool {
	return address.Epoch != 0 && d.HasShard(address.Shard) &&
		slices.ContainsFunc(d.histories[address.Shard], func(known knownGroup) bool { return known.epoch == address.Epoch && known.id != address.ID })
}

// recordGroups adds the group of descriptor and its predecessor to the history of their shard.
func (d *Directory) recordGroups(descriptor *wire.Descriptor) {
	history := &d.histories[descriptor.Group.Shard]
	for _, address := range []wire.GroupAddress{descriptor.Group, descriptor.Predecessor} {
		index := slices.IndexFunc(*history, func(known knownGroup) bool { return known.epoch%retainedEpochCount == address.Epoch%retainedEpochCount })
		if added := (knownGroup{address.Epoch, address.ID}); index < 0 && address.Epoch != 0 {
			*history = append(*history, added)
		} else if index >= 0 && address.Epoch >= (*history)[index].epoch {
			(*history)[index] = added
		}
	}
}
