package directory

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// An added node has a record with unjoinedKeyPrefix until it first joins. The tombstone dates that join.
const unjoinedKeyPrefix = "unjoined/"

// getFirstJoin returns version zero for a node of the first roster, or of format 3 or earlier.
func (c *Catalog) getFirstJoin(id wire.NodeID) (version wire.Version, hasJoined bool) {
	record, exists := c.records.Get(getNodeKey(unjoinedKeyPrefix, id))
	return record.Version, !exists || record.IsTombstone
}

// HasJoined reports whether the node id of the roster has ever joined. No other node has been a member of a group.
func (c *Catalog) HasJoined(id wire.NodeID) bool {
	_, hasJoined := c.getFirstJoin(id)
	return hasJoined
}

// ListVoters returns the nodes that count in the quorums of leases and fences: those that have ever joined. It
// returns none while the roster is from a cluster file that is newer than the catalog, which does not say who has.
func (c *Catalog) ListVoters() (voters []wire.Node) {
	for _, node := range c.Roster.Nodes {
		if c.HasJoined(node.ID) && c.Version >= c.laterVersion {
			voters = append(voters, node)
		}
	}
	return voters
}

func (c *Catalog) listUnjoinedNodes() (ids []wire.NodeID) {
	c.visitRecords(unjoinedKeyPrefix, func(record wire.Record) {
		if id := wire.NodeID(0); decodeRecord(record, &id) {
			ids = append(ids, id)
		}
	})
	return ids
}
