package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// grownCluster has grown until its founders are within k, and has overwritten key 0 since.
type grownCluster struct {
	*fixture
	founders, added []wire.NodeID
	write           *sim.Write
	// rollBackDisks restarts the founders with their disks from before the growth.
	rollBackDisks func()
}

func startGrownCluster(t *testing.T, founderCount int) *grownCluster {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 6*founderCount, 6*founderCount
	f := newFixture(t, config)
	c, roster := &grownCluster{fixture: f, founders: f.ListNodes()[:founderCount], added: f.ListNodes()[founderCount:]}, f.Genesis.Nodes
	for _, node := range f.ListNodes() {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:founderCount]
	f.Restart(c.founders...)
	f.RunFor(recoveryTimeout)
	f.saveVia(0, f.NewPut(0, inlineSize))
	c.rollBackDisks = f.saveDisks(c.founders...)
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = roster, f.updateCatalog(api.CatalogUpdate{PutNodes: roster[founderCount:]})
	f.Restart(c.added...)
	f.RunFor(3 * config.Settings.EpochDuration)
	f.requireGroupSizes(config.NodeCount)
	c.write = f.saveVia(0, f.NewPut(0, inlineSize))
	return c
}

// rollBackAllFiles also gives the founders their first cluster file.
func (c *grownCluster) rollBackAllFiles() {
	nodes, version := c.Genesis.LaterNodes, c.Genesis.LaterVersion
	c.Genesis.LaterNodes, c.Genesis.LaterVersion = nil, 0
	c.rollBackDisks()
	c.Genesis.LaterNodes, c.Genesis.LaterVersion = nodes, version
}

// runWithBeacons delivers the beacons of the added nodes, as the server does.
func (c *grownCluster) runWithBeacons(duration time.Duration) {
	const interval = 200 * time.Millisecond
	for range duration / interval {
		for _, sender := range c.added {
			for _, receiver := range c.GetNode(sender).DrawBeaconReceivers(&c.Genesis) {
				c.GetNode(receiver).HandleBeacon(sender)
			}
		}
		c.RunFor(interval)
	}
}

func TestFoundersWithOldDisksWaitForTheAddedNodes(t *testing.T) {
	for _, founderCount := range []int{2, 3} {
		c := startGrownCluster(t, founderCount)
		c.Pause(c.added...)
		c.rollBackDisks()
		c.requireAwaitedNodes(0, c.added...)
		c.Resume(c.added...)
		c.requireValueOnAllNodes(c.write)
	}
}

func TestFoundersWithOldFilesDoNotRecoverWhileBeaconsArrive(t *testing.T) {
	for _, founderCount := range []int{2, 3} {
		c := startGrownCluster(t, founderCount)
		c.rollBackAllFiles()
		c.runWithBeacons(time.Minute)
		c.requireUnavailable(0, 0)
		c.Restart(c.founders...)
		c.requireValueOnAllNodes(c.write)
	}
}

func TestForgedBeaconsStopNoRunningCluster(t *testing.T) {
	f := startSpanningFixture(t, 3)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	forgeBeacons := func() {
		for _, node := range f.ListNodes() {
			f.GetNode(node).HandleBeacon(7)
		}
	}
	for _, node := range f.ListNodes() {
		f.Restart(node)
		forgeBeacons()
		f.requireValueOnAllNodes(write)
	}
	// After a power loss, the wait ends with the beacons.
	f.Restart(f.ListNodes()...)
	forgeBeacons()
	f.RunFor(2 * recoveryTimeout)
	f.requireValueOnAllNodes(write)
}

func TestIsolatedFoundersWithOldFilesServeNoOldValue(t *testing.T) {
	c := startGrownCluster(t, 2)
	c.ExceedFaultBound()
	c.rollBackAllFiles()
	c.RunFor(recoveryTimeout)
	var violation error
	if result, err := c.Get(0, 0); err == nil && !isResultOf(result, c.write) {
		violation = fmt.Errorf("a read returned version %d after version %d was saved", result.Version, c.write.Result.Version)
	}
	c.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-founders-serve-old-values", violation)
}
