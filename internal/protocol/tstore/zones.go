package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
)

// A zone with over one member in lostZoneDivisor has too many nodes for an attacker to block.
const lostZoneDivisor = 4

// zoneLayout knows the zones of a group's members. A zone is critical if its loss leaves the group without a majority,
// and isolated if, in addition, no member outside it answers the leader.
type zoneLayout struct {
	*membership
	leader *leader

	// memberZones, which is indexed by member, and the fields after it are computed from roster.
	roster        *directory.Roster
	memberZones   []string
	criticalZones []string
	shortfall     int
}

func (z *zoneLayout) updateFromRoster() {
	if roster := z.directory.Catalog.Roster; z.roster != roster {
		z.roster, z.memberZones = roster, roster.ListZones(z.nodes)
		z.criticalZones, z.shortfall = roster.Zones.ListCriticalZones(z.memberZones), roster.ZoneShares.GetShortfall(z.memberZones)
	}
}

func (z *zoneLayout) getCriticalZones() []string {
	z.updateFromRoster()
	return z.criticalZones
}

// getShortfall is zero unless the group has too few members outside some zone.
func (z *zoneLayout) getShortfall() int {
	z.updateFromRoster()
	return z.shortfall
}

// isOutsideZone is false for a member that has left the roster.
func (z *zoneLayout) isOutsideZone(member int, zone string) bool {
	return z.memberZones[member] != zone && z.roster.FindNode(z.nodes[member]) != nil
}

func (z *zoneLayout) hasMemberOutside(zone string, predicate func(member int) bool) bool {
	for member := range z.nodes {
		if z.isOutsideZone(member, zone) && predicate(member) {
			return true
		}
	}
	return false
}

// isOutsideCriticalZone reports that member is outside at least one critical zone.
func (z *zoneLayout) isOutsideCriticalZone(member int) bool {
	return slices.ContainsFunc(z.getCriticalZones(), func(zone string) bool { return z.isOutsideZone(member, zone) })
}

// findExclusiveZone returns a critical zone outside which no member satisfies predicate.
func (z *zoneLayout) findExclusiveZone(predicate func(member int) bool) (zone string, exists bool) {
	for _, zone := range z.getCriticalZones() {
		if !z.hasMemberOutside(zone, predicate) {
			return zone, true
		}
	}
	return "", false
}

// hasLostZone reports that all members of a zone with over 1/lostZoneDivisor of them are missing. This member must lead.
func (z *zoneLayout) hasLostZone() bool {
	z.updateFromRoster()
	for member, zone := range z.memberZones {
		if !z.leader.isMissing(member) {
			continue
		}
		zoneSize, missingCount := 0, 0
		for other, otherZone := range z.memberZones {
			if otherZone == zone {
				if zoneSize++; z.leader.isMissing(other) {
					missingCount++
				}
			}
		}
		if missingCount == zoneSize && zoneSize*lostZoneDivisor > len(z.nodes) {
			return true
		}
	}
	return false
}

// findIsolatedZone returns a critical zone outside which no member answers this leader.
func (z *zoneLayout) findIsolatedZone() (zone string, exists bool) {
	return z.findExclusiveZone(func(member int) bool {
		return member == z.selfIndex || !z.leader.isMissing(member) && !z.mayBeSilentSinceSeal(member)
	})
}

// hasIsolatedZone requires that this member leads, or has led.
func (z *zoneLayout) hasIsolatedZone() bool {
	_, exists := z.findIsolatedZone()
	return exists
}

// mayBeSilentSinceSeal reports that member may have been retained, and has not answered this leader. A descriptor
// lists the members without a pre-copy last.
func (z *zoneLayout) mayBeSilentSinceSeal(member int) bool {
	return member == len(z.nodes)-1 && !z.leader.hasAnswered(member) && !z.isEstablished()
}
