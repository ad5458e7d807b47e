package sim

import (
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// ObjectKeyPrefix starts the disk keys of object copies. A key names the same object on every node.
const ObjectKeyPrefix = "o"

// DiskImage is the durable content of one node's disk at one time.
type DiskImage struct {
	simenv.Image
	mayBeUnreadable bool
	// clusterFile is outside the data directory, so RestoreDiskImage ignores it.
	clusterFile clusterFile
	history     diskHistory
}

// SaveDiskImage returns the durable content of a node's disk, in constant time.
func (c *Cluster) SaveDiskImage(id wire.NodeID) DiskImage {
	return DiskImage{Image: c.nodes[id].machine.Disk.SaveImage(), mayBeUnreadable: c.nodes[id].mayBeUnreadable, clusterFile: c.nodes[id].clusterFile, history: c.nodes[id].diskHistory}
}

// RestoreDiskImage crashes a node and replaces its disk. The node stays stopped.
func (c *Cluster) RestoreDiskImage(id wire.NodeID, image DiskImage) {
	c.Logger.Info("restore disk image", "node", id)
	c.replaceDisk(id, image)
}

// WipeDisk crashes a node and gives it an empty disk with a random ID. The node stays stopped.
func (c *Cluster) WipeDisk(id wire.NodeID) {
	c.Logger.Info("wipe disk", "node", id)
	c.replaceDisk(id, DiskImage{Image: simenv.NewEmptyImage(wire.DiskID(c.Random.Uint64()))})
}

func (c *Cluster) replaceDisk(id wire.NodeID, image DiskImage) {
	c.Crash(id)
	c.nodes[id].machine.Disk.RestoreImage(image.Image)
	c.nodes[id].mayBeUnreadable = image.mayBeUnreadable
	c.nodes[id].diskHistory = diskHistory{slices.Clip(image.history.writes), slices.Clip(image.history.entries)}
}

// retainedValuesKeyPrefix starts the records that only schedule deletions. A node skips a damaged one, and starts anyway.
const retainedValuesKeyPrefix = "retained/"

// FlipBit inverts a random bit of the durable value of diskKey, on a running or stopped node. It returns
// false if the value is absent or empty.
func (c *Cluster) FlipBit(id wire.NodeID, diskKey string) bool {
	if !c.nodes[id].machine.Disk.FlipBit(diskKey) {
		return false
	}
	c.Logger.Info("flip bit", "node", id, "key", diskKey)
	if strings.HasPrefix(diskKey, ObjectKeyPrefix) {
		c.nodes[id].hasLatentDamage = true
	} else if !strings.HasPrefix(diskKey, retainedValuesKeyPrefix) {
		c.nodes[id].mayBeUnreadable = true
	}
	return true
}
