package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// zoneCutCount is a key of Report.FaultCounts.
const zoneCutCount = "zone_cut"

// NewRoundTripMatrix returns the symmetric matrix of siteCount sites with a zero diagonal. roundTrips lists the pairs
// of sites in the order (0, 1), (0, 2), ..., (1, 2), and so on, and repeats if it is shorter.
func NewRoundTripMatrix(siteCount int, roundTrips ...time.Duration) [][]time.Duration {
	matrix := make([][]time.Duration, siteCount)
	for site := range matrix {
		matrix[site] = make([]time.Duration, siteCount)
	}
	pairIndex := 0
	for first := range siteCount {
		for second := first + 1; second < siteCount; second++ {
			roundTrip := roundTrips[pairIndex%len(roundTrips)]
			matrix[first][second], matrix[second][first] = roundTrip, roundTrip
			pairIndex++
		}
	}
	return matrix
}

// getZoneName returns a name whose length is index.
func getZoneName(index int) string { return strings.Repeat("z", index) }

func (c *Config) getZoneIndex(nodeIndex int) int {
	if c.ZoneIndexes != nil {
		return c.ZoneIndexes[nodeIndex%len(c.ZoneIndexes)]
	}
	return nodeIndex % max(1, c.ZoneCount)
}

// getSiteIndex returns the site of a new node. A later change of its zone does not move it.
func (c *Config) getSiteIndex(entry wire.Node) int {
	if c.SiteIndexes != nil {
		return c.SiteIndexes[int(entry.ID)%len(c.SiteIndexes)]
	}
	return len(entry.Zone) % max(1, len(c.RoundTrips))
}

// ListZoneNodes returns the nodes of the zone with index zoneIndex, in order.
func (c *Cluster) ListZoneNodes(zoneIndex int) []wire.NodeID {
	name := getZoneName(zoneIndex)
	return slices.DeleteFunc(c.ListNodes(), func(id wire.NodeID) bool { return c.nodes[id].zone != name })
}

// CutOffZone blocks all messages between a zone and the other zones, until reconnect or Heal is called. The nodes of
// the zone keep running, and still reach each other.
func (c *Cluster) CutOffZone(zoneIndex int) (reconnect func()) {
	inside := c.ListZoneNodes(zoneIndex)
	outside := excludeNodes(c.ListNodes(), inside...)
	c.Block(inside, outside)
	c.Block(outside, inside)
	return func() {
		c.Unblock(inside, outside)
		c.Unblock(outside, inside)
	}
}

func (f *faultInjector) cutOffZone() {
	f.counts[zoneCutCount]++
	reconnect := f.cluster.CutOffZone(len(f.cluster.nodes[f.drawNode()].zone))
	f.schedule(f.drawDuration(), reconnect)
}

// addZones gives some scenarios zones, distances, or both. The zones may be uneven, and need not be the sites.
func (s *scenario) addZones() {
	config, random := &s.Config, simenv.NewRandom(s.Config.Seed, zoneStream)
	if simenv.DrawBool(random, 0.6) {
		return
	}
	if config.ZoneCount == 0 {
		config.ZoneCount = drawElement(random, 1, 2, 3, 3, 3, 4)
		if simenv.DrawBool(random, 0.3) {
			config.ZoneIndexes = drawIndexes(random, config.NodeCount, config.ZoneCount)
		}
	}
	siteCount := config.ZoneCount
	if siteCount > 1 {
		s.Faults.ZoneCutRate = drawElement(random, 0, 0.1, 0.3)
	}
	if siteCount == 1 || simenv.DrawBool(random, 0.2) {
		siteCount = 2 + random.IntN(2)
		config.SiteIndexes = drawIndexes(random, config.NodeCount, siteCount)
	}
	maxRoundTrip := drawElement(random, 2*time.Millisecond, 60*time.Millisecond, 150*time.Millisecond)
	roundTrips := make([]time.Duration, siteCount*(siteCount-1)/2)
	for index := range roundTrips {
		roundTrips[index] = simenv.DrawDuration(random, maxRoundTrip/5, maxRoundTrip)
	}
	config.RoundTrips = NewRoundTripMatrix(siteCount, roundTrips...)
}

// drawIndexes returns count independent integers below limit.
func drawIndexes(random *rand.Rand, count, limit int) []int {
	indexes := make([]int, count)
	for position := range indexes {
		indexes[position] = random.IntN(limit)
	}
	return indexes
}
