package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetWriteIDHorizon returns the time below which the cluster may have accepted a write ID whose lead the catalog has lost
// in a generation switch.
func (c *Catalog) GetWriteIDHorizon() wire.Timestamp {
	if epoch := c.Version.GetCatalogEpoch(); epoch != 0 {
		return epoch.GetWriteIDHorizon()
	}
	return 0
}

// EstimateWriteIDHorizon returns a time from which every data shard accepts the write IDs of correct clocks.
func (d *Directory) EstimateWriteIDHorizon() (horizon wire.Timestamp) {
	if d.Catalog.GetWriteIDHorizon() == 0 {
		return 0
	}
	for shard := range d.GetShardCount() {
		horizon = max(horizon, d.GetDescriptor(wire.ShardID(shard+1)).Group.Epoch.GetWriteIDHorizon())
	}
	return min(horizon, d.Catalog.GetWriteIDHorizon())
}
