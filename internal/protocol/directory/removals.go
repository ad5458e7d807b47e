package directory

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getResetKey(shard wire.ShardID) string {
	return string(binary.BigEndian.AppendUint16([]byte(resetKeyPrefix), uint16(shard)))
}

// FindReset returns the first group after the last reset of shard, or nil.
func (c *Catalog) FindReset(shard wire.ShardID) *wire.Descriptor {
	descriptor := new(wire.Descriptor)
	if record, _ := c.records.Get(getResetKey(shard)); !decodeRecord(record, descriptor) {
		return nil
	}
	return descriptor
}

func (c *Catalog) computeFenceVersion() (version wire.Version) {
	c.visitRecords(resetKeyPrefix, func(record wire.Record) { version = max(version, record.Version) })
	c.visitRecords(nodeKeyPrefix, func(record wire.Record) {
		if record.IsTombstone {
			version = max(version, record.Version)
		}
	})
	return version
}

// computeRosterVersion counts a divergence as a change, because it may have undone one.
func (c *Catalog) computeRosterVersion() wire.Version {
	version := max(c.FenceVersion, c.Version.GetCatalogEpoch().GetFirstCatalogVersion())
	c.visitRecords(initialKeyPrefix, func(record wire.Record) { version = max(version, record.Version) })
	c.visitRecords(unjoinedKeyPrefix, func(record wire.Record) { version = max(version, record.Version) })
	return version
}

// CompareRoster returns the nodes that have been voters since version. totalCount counts the nodes that
// were voters at any time since then, a replaced node apart from its replacement.
func (c *Catalog) CompareRoster(version wire.Version) (retained []wire.NodeID, totalCount int) {
	isAdded, previousNextID := map[wire.NodeID]bool{}, wire.NodeID(len(c.genesisNodes))
	c.visitRecords(initialKeyPrefix, func(record wire.Record) {
		switch id := wire.NodeID(0); {
		case !decodeRecord(record, &id):
		case record.Version > version:
			isAdded[id] = true
		default:
			previousNextID = max(previousNextID, id+1)
		}
	})
	for _, node := range c.Roster.Nodes {
		if joinVersion, hasJoined := c.getFirstJoin(node.ID); !hasJoined {
			continue
		} else if !isAdded[node.ID] && joinVersion <= version {
			retained = append(retained, node.ID)
		} else if isAdded[node.ID] && node.ID < previousNextID {
			totalCount++
		}
	}
	c.visitRecords(nodeKeyPrefix, func(record wire.Record) {
		unjoined, exists := c.records.Get(unjoinedKeyPrefix + record.Key[len(nodeKeyPrefix):])
		if (!exists || unjoined.IsTombstone) && (!record.IsTombstone || record.Version > version) {
			totalCount++
		}
	})
	return retained, totalCount
}
