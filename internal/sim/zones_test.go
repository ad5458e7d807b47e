package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestCutOffZoneServesNoReadUntilItIsReconnected(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize, config.ZoneCount, config.RoundTrips = 3, 3, 3, sim.NewRoundTripMatrix(3, roundTrip)
	f := startFixture(t, config)
	f.RunFor(5 * time.Second)
	startTime := f.Now()
	_, err := f.Get(0, 1)
	f.require(err == nil && f.Now()-startTime >= roundTrip, "Get returned %v after %v, expected a success after at least %v", err, f.Now()-startTime, roundTrip)

	reconnect := f.CutOffZone(0)
	_, err = f.Get(0, 1)
	f.require(err != nil, "Get through node 0 succeeded while zone 0 was cut off")
	_, err = f.Get(1, 1)
	f.require(err == nil, "Get through node 1 while zone 0 was cut off: %v", err)

	reconnect()
	f.RunFor(3 * time.Second)
	_, err = f.Get(0, 1)
	f.require(err == nil, "Get through node 0 after the reconnection: %v", err)
}
