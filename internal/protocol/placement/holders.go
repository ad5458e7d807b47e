package placement

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetMinCopiesOutsideZone returns how many copies of every object must be outside a zone of zoneSize nodes: half
// of what uniform placement puts there, from 1 to 4. It is 0 if under 1/64 of the nodes are outside,
// because a copy of every object would give them over maxLoadFactor times their share.
func GetMinCopiesOutsideZone(nodeCount, zoneSize, copyCount int) int {
	const maxLoadFactor = 4
	outsideCount := nodeCount - zoneSize
	if outsideCount == 0 || outsideCount*MaxCopyCount*maxLoadFactor < nodeCount {
		return 0
	}
	return min(max(copyCount*outsideCount/nodeCount/2, 1), 4)
}

// HolderSet is the immutable set of the nodes whose copies count: those that are neither draining nor absent.
type HolderSet struct {
	// Version is the catalog version at which a node last left or entered the set.
	Version wire.Version
	// TargetCount is the number of copies that each object should have in the set.
	TargetCount int
	// zones is indexed by node ID. Zones are numbered from 1, and 0 is a node outside the set.
	zones []uint16
	// minOutsideCounts is indexed by zone.
	minOutsideCounts []int
	// leavingZones has the zone of each node that is being removed, or 0 if that zone has no active node.
	leavingZones []uint16
	// leavingNodes is sorted.
	leavingNodes []wire.NodeID
	// requiredCount is GetRequiredCopyCount for the set.
	requiredCount int
	// withAbsent is the set that also has the absent nodes.
	withAbsent *HolderSet
	// zoneSizes is indexed by zone, and includes the absent nodes. copyCount is that of the roster.
	zoneSizes []int
	copyCount int
}

// NewHolderSet returns the set for a roster. nodes is sorted by ID, and absent has no duplicates.
func NewHolderSet(nodes []wire.Node, absent []wire.NodeID, copyCount int, version wire.Version) *HolderSet {
	set, zoneNumbers := &HolderSet{zoneSizes: []int{0}, copyCount: copyCount}, map[string]uint16{}
	for _, node := range nodes {
		if node.IsLeaving() {
			set.leavingNodes = append(set.leavingNodes, node.ID)
		}
		if node.IsDraining {
			continue
		}
		if zoneNumbers[node.Zone] == 0 {
			zoneNumbers[node.Zone], set.zoneSizes = uint16(len(set.zoneSizes)), append(set.zoneSizes, 0)
		}
		set.zones = append(set.zones, make([]uint16, max(0, int(node.ID)+1-len(set.zones)))...)
		set.zones[node.ID] = zoneNumbers[node.Zone]
		set.zoneSizes[zoneNumbers[node.Zone]]++
	}
	for _, node := range nodes {
		if zone := zoneNumbers[node.Zone]; node.IsLeaving() && !slices.Contains(set.leavingZones, zone) {
			set.leavingZones = append(set.leavingZones, zone)
		}
	}
	set.withAbsent = set
	set.computeCopyCounts(set.zoneSizes)
	return set.ReplaceAbsentNodes(absent, version)
}

// ReplaceAbsentNodes returns the set of the same roster at version, in which exactly the nodes of absent are absent.
func (s *HolderSet) ReplaceAbsentNodes(absent []wire.NodeID, version wire.Version) *HolderSet {
	set, zoneSizes := *s.withAbsent, slices.Clone(s.zoneSizes)
	if set.Version = version; len(absent) > 0 {
		set.zones = slices.Clone(set.zones)
	}
	for _, node := range absent {
		if zone := set.getZone(node); zone != 0 {
			set.zones[node] = 0
			zoneSizes[zone]--
		}
	}
	set.computeCopyCounts(zoneSizes)
	return &set
}

// computeCopyCounts sets the counts that follow from the number of holders in each zone.
func (s *HolderSet) computeCopyCounts(zoneSizes []int) {
	nodeCount := 0
	for _, zoneSize := range zoneSizes {
		nodeCount += zoneSize
	}
	s.TargetCount, s.minOutsideCounts = min(s.copyCount, nodeCount), []int{0}
	for _, zoneSize := range zoneSizes[1:] {
		s.minOutsideCounts = append(s.minOutsideCounts, GetMinCopiesOutsideZone(nodeCount, zoneSize, s.TargetCount))
	}
	s.requiredCount = GetRequiredCopyCount(nodeCount, s.copyCount)
}

// NeedsOtherZone reports that holders are all in one zone, although the roster calls for a copy outside it. The
// absence of the other zones does not waive that.
func (s *HolderSet) NeedsOtherZone(holders []wire.NodeID) bool {
	s = s.withAbsent
	index := slices.IndexFunc(holders, s.HasNode)
	if index < 0 {
		return false
	}
	zone := s.getZone(holders[index])
	return s.minOutsideCounts[zone] > 0 && s.countOutsideZone(holders, zone) == 0
}

// MayReplaceHolders reports whether a reference that lists before may list after instead. It may omit a holder only if
// the copies that count reach TargetCount, and also suffice for a write. Absences lower only the first of these.
func (s *HolderSet) MayReplaceHolders(before, after []wire.NodeID) bool {
	if !slices.ContainsFunc(before, func(holder wire.NodeID) bool { return !slices.Contains(after, holder) }) {
		return true
	}
	counted := s.SelectCountedHolders(after)
	return s.CountCopies(counted) == s.TargetCount && len(counted) >= s.withAbsent.requiredCount && !s.NeedsOtherZone(counted)
}

// SelectCountedHolders returns the holders that are in the set.
func (s *HolderSet) SelectCountedHolders(holders []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(holders), func(holder wire.NodeID) bool { return !s.HasNode(holder) })
}

func (s *HolderSet) getZone(node wire.NodeID) uint16 {
	if int(node) >= len(s.zones) {
		return 0
	}
	return s.zones[node]
}

// HasNode reports whether a copy on node counts.
func (s *HolderSet) HasNode(node wire.NodeID) bool { return s.getZone(node) != 0 }

func (s *HolderSet) countOutsideZone(holders []wire.NodeID, zone uint16) (count int) {
	for _, holder := range holders {
		if holderZone := s.getZone(holder); holderZone != 0 && holderZone != zone {
			count++
		}
	}
	return count
}

// GetZoneDeficit returns how many further copies holders need to meet GetMinCopiesOutsideZone, summed over their zones.
func (s *HolderSet) GetZoneDeficit(holders []wire.NodeID) (deficit int) {
	visited := make([]uint16, 0, MaxCopyCount)
	for _, holder := range holders {
		if zone := s.getZone(holder); !slices.Contains(visited, zone) {
			visited = append(visited, zone)
			deficit += max(0, s.minOutsideCounts[zone]-s.countOutsideZone(holders, zone))
		}
	}
	return deficit
}

// ReducesZoneDeficit reports whether a further copy on node lowers the zone deficit of holders.
func (s *HolderSet) ReducesZoneDeficit(holders []wire.NodeID, node wire.NodeID) bool {
	return s.GetZoneDeficit(append(slices.Clip(holders), node)) < s.GetZoneDeficit(holders)
}

// NeedsCopyOn reports whether a further copy on node brings holders closer to TargetCount, or to no zone deficit.
func (s *HolderSet) NeedsCopyOn(holders []wire.NodeID, node wire.NodeID) bool {
	return s.HasNode(node) && !slices.Contains(holders, node) && (s.countOutsideZone(holders, 0) < s.TargetCount || s.ReducesZoneDeficit(holders, node))
}

// CountCopies returns the number of holders in the set, up to TargetCount. With a zone deficit it stays below that.
func (s *HolderSet) CountCopies(holders []wire.NodeID) int {
	return min(s.countOutsideZone(holders, 0), s.TargetCount-min(1, s.GetZoneDeficit(holders)))
}

// GetReportedCopyCount is CountCopies, but below the count that a removal requires if all copies in the set are in one
// zone, and a node of another zone is being removed. That node may have the last copy outside the zone.
func (s *HolderSet) GetReportedCopyCount(holders []wire.NodeID) int {
	count := s.CountCopies(holders)
	if len(s.leavingZones) == 0 || count == 0 {
		return count
	}
	zone := s.getZone(holders[slices.IndexFunc(holders, s.HasNode)])
	if s.minOutsideCounts[zone] > 0 && s.countOutsideZone(holders, zone) == 0 && slices.ContainsFunc(s.leavingZones, func(other uint16) bool { return other != zone }) {
		return min(count, s.requiredCount-1)
	}
	return count
}

// HasLeavingNodes reports that a node is being removed.
func (s *HolderSet) HasLeavingNodes() bool { return len(s.leavingZones) > 0 }

// DependsOnLeavingNodes reports that the nodes that stay, absent or not, have no majority of an object's copies.
func (s *HolderSet) DependsOnLeavingNodes(holders wire.Holders) bool {
	nodes := holders.GetNodes()
	return s.withAbsent.countOutsideZone(nodes, 0) < GetMajority(min(len(nodes), s.withAbsent.TargetCount))
}

// IsDrained reports that a node is being removed, that a repair could omit every leaving node from holders, and that
// the other nodes, absent or not, have most of the copies. An object that lists no leaving node needs no reachable copy.
func (s *HolderSet) IsDrained(holders wire.Holders) bool {
	if !s.HasLeavingNodes() {
		return false
	}
	remaining := slices.DeleteFunc(holders.GetNodes(), func(node wire.NodeID) bool {
		_, isLeaving := slices.BinarySearch(s.leavingNodes, node)
		return isLeaving
	})
	return s.MayReplaceHolders(holders.GetNodes(), remaining) && s.withAbsent.countOutsideZone(remaining, 0) >= GetMajority(s.withAbsent.TargetCount)
}

// AreValuesDrained is IsDrained for every value of records.
func (s *HolderSet) AreValuesDrained(records []wire.Record) bool {
	return s.HasLeavingNodes() && !slices.ContainsFunc(records, func(record wire.Record) bool { return record.Value != nil && !s.IsDrained(record.Value.Holders) })
}

// HasFewHolders reports that an object has no majority of MaxCopyCount copies, even with those on absent nodes. That is so
// for all objects of a small cluster, and remains so after its growth until their repair.
func (s *HolderSet) HasFewHolders(holders wire.Holders) bool {
	return s.withAbsent.countOutsideZone(holders.GetNodes(), 0) < GetMajority(MaxCopyCount)
}

// HasValueWithFewHolders is HasFewHolders for the values of records.
func (s *HolderSet) HasValueWithFewHolders(records []wire.Record) bool {
	return slices.ContainsFunc(records, func(record wire.Record) bool { return record.Value != nil && s.HasFewHolders(record.Value.Holders) })
}

// GetMinCopyCount returns the least GetReportedCopyCount of the values of records, or TargetCount if none has a reference.
func (s *HolderSet) GetMinCopyCount(records []wire.Record) int {
	count := s.TargetCount
	for _, record := range records {
		if record.Value != nil {
			count = min(count, s.GetReportedCopyCount(record.Value.Holders.GetNodes()))
		}
	}
	return count
}
