package hedging

import "time"

// threeRegions has the round trips between three zones.
var threeRegions = [][]time.Duration{
	{0, 30 * millisecond, 150 * millisecond},
	{30 * millisecond, 0, 120 * millisecond},
	{150 * millisecond, 120 * millisecond, 0},
}

// assignZones puts the first third of the ranks into zone 0, and alternates the other nodes between the other zones.
func (r *modelRun) assignZones() {
	zoneCount := len(r.zoneRoundTrips)
	if zoneCount == 0 {
		return
	}
	r.namesByZone = make([][]string, zoneCount)
	for index, name := range r.names {
		node := r.nodes[name]
		if node.rank*float64(zoneCount) >= 1 {
			node.zoneIndex = 1 + index%(zoneCount-1)
		}
		r.namesByZone[node.zoneIndex] = append(r.namesByZone[node.zoneIndex], name)
	}
}

func (r *modelRun) getRoundTrip(client *modelClient, node *modelNode) time.Duration {
	if r.zoneRoundTrips == nil {
		return r.roundTrip
	}
	return r.roundTrip + r.zoneRoundTrips[client.zoneIndex][node.zoneIndex]
}

func (r *modelRun) probeZone(client *modelClient) {
	name, isDue := client.selector.StartZoneProbe(&client.class, r.now)
	if !isDue {
		return
	}
	if node, sentAt := r.nodes[name], r.now; r.isUnreachable(node) {
		r.scheduleEvent(r.now+ProbeTimeout, func() { client.selector.RecordLoss(name, sentAt) })
	} else {
		roundTrip := r.getRoundTrip(client, node)
		r.scheduleEvent(r.now+4*roundTrip, func() {
			client.idleCounts[name]++
			client.selector.RecordRoundTrip(name, roundTrip, r.now)
		})
	}
}
