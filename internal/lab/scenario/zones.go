package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// MaxZoneCount is the number of zones that an address and a history record can name.
const MaxZoneCount = 15

// Zone is a part of the nodes and of the clients.
type Zone struct {
	Name string `yaml:"name"`
	// The zones share the nodes in proportion to Weight. Each has an equal share of the clients.
	Weight int `yaml:"weight"`
	// RoundTrips has the round trip to each zone, this one included, in the order of the zones.
	RoundTrips []time.Duration `yaml:"round_trips"`
}

// FindZone returns the index of the zone with the given name, or -1.
func (s Scenario) FindZone(name string) int {
	return slices.IndexFunc(s.Zones, func(zone Zone) bool { return zone.Name == name })
}

// AssignZones returns the zone index of each node, or nil without zones. The zones alternate, so every range of
// node IDs has about the same shares.
func (s Scenario) AssignZones() (nodeZones []int) {
	if len(s.Zones) == 0 {
		return nil
	}
	nodeCounts := make([]int, len(s.Zones))
	for range s.NodeCount {
		next := 0
		for index, zone := range s.Zones {
			if nodeCounts[index]*s.Zones[next].Weight < nodeCounts[next]*zone.Weight {
				next = index
			}
		}
		nodeCounts[next]++
		nodeZones = append(nodeZones, next)
	}
	return nodeZones
}

// GetMajorityRoundTrip returns the least round trip within which a zone reaches over half of the nodes.
func (s Scenario) GetMajorityRoundTrip(zoneIndex int) time.Duration {
	var roundTrips []time.Duration
	for _, nodeZone := range s.AssignZones() {
		roundTrips = append(roundTrips, s.Zones[zoneIndex].RoundTrips[nodeZone])
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

func (v validator) validateZones(s *Scenario) {
	maxCount := min(MaxZoneCount, s.NodeCount)
	v.require(len(s.Zones) <= maxCount, "zones", fmt.Sprintf("a list of %d", len(s.Zones)), fmt.Sprintf("at most %d zones", maxCount))
	for index, zone := range s.Zones {
		item := v.enterItem("zones", index)
		item.require(zone.Name != "" && s.FindZone(zone.Name) == index, "name", strconv.Quote(zone.Name), "a unique name")
		requireRange(item, "weight", zone.Weight, 1, maxNodeCount)
		item.require(len(zone.RoundTrips) == len(s.Zones), "round_trips", zone.RoundTrips, fmt.Sprintf("one for each of the %d zones", len(s.Zones)))
		for otherIndex, roundTrip := range zone.RoundTrips[:min(len(zone.RoundTrips), len(s.Zones))] {
			field := "round_trips." + strconv.Itoa(otherIndex)
			item.requireDuration(field, roundTrip, 0)
			if reverse := s.Zones[otherIndex].RoundTrips; otherIndex < index && index < len(reverse) {
				item.require(roundTrip == reverse[index], field, roundTrip, fmt.Sprintf("%v, as in the other direction", reverse[index]))
			}
		}
	}
	for index, fault := range s.Faults {
		item := v.enterItem("faults", index)
		if fault.IsZoneFault() {
			item.require(len(s.Zones) > 1 && s.FindZone(fault.Zone) >= 0, "zone", strconv.Quote(fault.Zone), "the name of one of at least 2 zones")
			item.require(fault.Share == 0, "share", fault.Share, "no value, because this fault affects a whole zone")
		} else {
			item.require(fault.Zone == "", "zone", strconv.Quote(fault.Zone), "no value unless kind is isolate_zone or block_zone")
		}
	}
	requireRange(v, "gates.max_median_round_trips", s.Gates.MaxMedianRoundTrips, 0, 1000)
	v.require(s.Gates.MaxMedianRoundTrips == 0 || len(s.Zones) > 0, "gates.max_median_round_trips", s.Gates.MaxMedianRoundTrips, "no value without zones")
	v.requireDuration("gates.max_write_stall", s.Gates.MaxWriteStall, 0)
}
