package directory

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// catalogDelta is what one merge must derive again. Only a change of the membership, an address, a host, a zone,
// a drain or the tolerated faults decodes the whole roster. A key, a step or an absence updates a copy of it, with the same result.
type catalogDelta struct {
	needsRebuild bool
	hasSettings  bool
	// entries replace the nodes at entryIndexes.
	entries      []wire.Node
	entryIndexes []int
	absences     []wire.Record
}

// Merge applies view, which must hold every record after a version that is not above c.Version.
func (c *Catalog) Merge(view *wire.View) {
	if view.Version <= c.Version {
		return
	}
	if view.Version.ReplacesCatalog(c.Version) && c.OnDivergence != nil {
		defer c.OnDivergence(c.listRevocations())
	}
	compaction := findTombstoneCompaction(view)
	mutations := c.dropTombstones(compaction)
	delta := catalogDelta{needsRebuild: c.Version < c.laterVersion}
	if view.Version.ReplacesCatalog(c.Version) || c.Version < compaction.Version {
		c.records.Clear()
		c.createOnlyPrefixes.Clear()
		c.changes, delta.needsRebuild, delta.hasSettings = changeLog{startVersion: view.Version}, true, true
		mutations = []env.Mutation{{Kind: env.MutationDeleteRange, Key: []byte(catalogDiskPrefix), End: []byte{catalogDiskPrefix[0] + 1}}}
	} else {
		c.changes.addView(view)
	}
	mutations = slices.Grow(mutations, len(view.Records))
	for _, record := range view.Records {
		c.setRecord(record)
		delta.addRecord(c.Roster, record)
		mutations = append(mutations, env.Mutation{Key: []byte(catalogDiskPrefix + record.Key), Value: wire.EncodeDiskRecord(&record)})
	}
	c.Version = view.Version
	c.endpoint.Disk.Write(mutations, func() {})
	c.applyDelta(&delta)
}

func (d *catalogDelta) addRecord(roster *Roster, record wire.Record) {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) }
	switch {
	case hasPrefix(tokenKeyPrefix), hasPrefix(catalogtable.AuditKeyPrefix), hasPrefix(subjectKeyPrefix), record.Key == catalogtable.TombstoneCompactionKey:
	case record.Key == settingsKey, record.Key == restoreKey, record.Key == stopsKey, record.Key == successionKey:
		d.hasSettings = true
	case d.needsRebuild:
	case hasPrefix(absenceKeyPrefix):
		d.absences = append(d.absences, record)
	default:
		node, isNode := decodeNode(record)
		index, exists := roster.findIndex(node.ID)
		if d.needsRebuild = !isNode || !exists || !hasSamePlacement(&roster.Nodes[index], &node); !d.needsRebuild {
			d.entries, d.entryIndexes = append(d.entries, node), append(d.entryIndexes, index)
		}
	}
}

func decodeNode(record wire.Record) (node wire.Node, isValid bool) {
	isValid = strings.HasPrefix(record.Key, nodeKeyPrefix) && decodeRecord(record, &node) && record.Key == getNodeKey(nodeKeyPrefix, node.ID)
	return node, isValid
}

// hasSamePlacement is false for a node that is leaving, because the version of its record is part of that of the holder set.
func hasSamePlacement(first, second *wire.Node) bool {
	return first.Address == second.Address && first.Host == second.Host && first.Zone == second.Zone &&
		first.IsDraining == second.IsDraining && !first.IsLeaving() && !second.IsLeaving()
}

func (c *Catalog) applyDelta(delta *catalogDelta) {
	if delta.hasSettings {
		c.decodeSettings()
		delta.needsRebuild = delta.needsRebuild || placement.GetFaults(c.Settings) != c.Roster.Faults
	}
	if delta.needsRebuild {
		c.rebuildRoster()
		c.endpoint.SetRoster(c.Roster.Nodes)
	} else {
		c.updateEntries(delta.entries, delta.entryIndexes)
		c.updateAbsences(delta.absences)
	}
	if delta.hasSettings || delta.needsRebuild {
		c.onChange()
	}
	if hasEntries := delta.needsRebuild || len(delta.entries) > 0; hasEntries && c.OnRosterChange != nil {
		c.OnRosterChange()
	}
}

// updateEntries copies the list of nodes once, because snapshots on other goroutines share it.
func (c *Catalog) updateEntries(entries []wire.Node, indexes []int) {
	if len(entries) == 0 {
		return
	}
	roster := *c.Roster
	roster.Nodes = slices.Clone(roster.Nodes)
	for position, index := range indexes {
		roster.StepCounts[roster.Nodes[index].PendingSteps&wire.AllSteps]--
		roster.StepCounts[entries[position].PendingSteps&wire.AllSteps]++
		roster.Nodes[index] = entries[position]
	}
	c.Roster = &roster
	c.endpoint.Network.UpdateKeys(roster.Nodes, indexes)
}

func (c *Catalog) updateAbsences(records []wire.Record) {
	if len(records) == 0 {
		return
	}
	roster, version := *c.Roster, c.Roster.Holders.Version
	isChanged := map[string]bool{}
	for _, record := range records {
		version, isChanged[record.Key] = max(version, record.Version), true
	}
	roster.AbsentNodes = slices.DeleteFunc(slices.Clone(roster.AbsentNodes), func(id wire.NodeID) bool { return isChanged[getNodeKey(absenceKeyPrefix, id)] })
	for _, record := range records {
		roster.addAbsence(record)
	}
	slices.Sort(roster.AbsentNodes)
	roster.Holders = roster.Holders.ReplaceAbsentNodes(roster.AbsentNodes, version)
	c.Roster = &roster
}

// decodeSettings decodes the records that exist once: the settings, the restore and the stop reservations.
func (c *Catalog) decodeSettings() {
	var settings wire.Settings
	if record, _ := c.records.Get(settingsKey); decodeRecord(record, &settings) && settings.EpochDuration > 0 && settings.RelocationPeriod > 0 {
		settings.EpochDuration = min(settings.EpochDuration, maxEpochDuration)
		c.Settings = settings
	}
	if record, _ := c.records.Get(restoreKey); !decodeRecord(record, &c.Restore) {
		c.Restore = wire.Restore{}
	}
	stopsRecord, _ := c.records.Get(stopsKey)
	// Snapshots share the previous slice, which decoding would reuse.
	c.stops, c.stopVersion = wire.StopReservations{}, stopsRecord.Version
	decodeRecord(stopsRecord, &c.stops)
	if record, _ := c.records.Get(successionKey); record.Version != c.successionVersion {
		c.Succession, c.successionVersion = wire.Succession{}, record.Version
		if decodeRecord(record, &c.Succession); c.OnSuccessionChange != nil {
			c.OnSuccessionChange()
		}
	}
}

// rebuildRoster decodes every node, and derives all that follows from the roster.
func (c *Catalog) rebuildRoster() {
	roster := &Roster{Sizes: c.tuning, Faults: placement.GetFaults(c.Settings)}
	c.visitRecords(nodeKeyPrefix, func(record wire.Record) {
		if id := record.Key[len(nodeKeyPrefix):]; len(id) == 2 {
			roster.NextNodeID = wire.NodeID(binary.BigEndian.Uint16([]byte(id))) + 1
		}
		if node, isNode := decodeNode(record); isNode {
			roster.Nodes = append(roster.Nodes, node)
		}
	})
	if c.Version < c.laterVersion {
		roster.Nodes = c.laterNodes
	}
	roster.computePlacement(c.shards)
	c.setHolders(roster)
	c.Roster, c.FenceVersion = roster, c.computeFenceVersion()
	c.RosterVersion, c.unjoinedNodes = c.computeRosterVersion(), c.listUnjoinedNodes()
}
