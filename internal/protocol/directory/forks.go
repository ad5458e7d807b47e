package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// retainedEpochCount is the number of a shard's epochs whose group IDs a process keeps.
const retainedEpochCount = 32

// groupHistory holds the groups of one shard, indexed by epoch modulo retainedEpochCount.
type groupHistory [retainedEpochCount]wire.GroupAddress

// IsFork reports whether this process has seen another committed group with the shard and epoch of address.
func (d *Directory) IsFork(address wire.GroupAddress) bool {
	if address.Epoch == 0 || !d.HasShard(address.Shard) {
		return false
	}
	known := d.histories[address.Shard][address.Epoch%retainedEpochCount]
	return known.Epoch == address.Epoch && known != address
}

// recordGroups adds the group of descriptor and its predecessor to the history of their shard.
func (d *Directory) recordGroups(descriptor *wire.Descriptor) {
	for _, address := range []wire.GroupAddress{descriptor.Group, descriptor.Predecessor} {
		if known := &d.histories[descriptor.Group.Shard][address.Epoch%retainedEpochCount]; address.Epoch >= known.Epoch {
			*known = address
		}
	}
}
