package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// HasCriticalZone reports that the loss of one zone would leave the group of shard without a majority. A reset may
// then undo the entries that have no zone confirmation.
func (d *Directory) HasCriticalZone(shard wire.ShardID) bool {
	roster, members := d.Catalog.Roster, d.GetDescriptor(shard).GetNodes()
	memberZones := make([]string, len(members))
	for member, node := range members {
		memberZones[member] = roster.GetZone(node)
	}
	return len(roster.Zones.ListCriticalZones(memberZones)) > 0
}
