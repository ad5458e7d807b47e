package integration

import (
	"net/http"
	"os"
	"regexp"
	"testing"
)

func (c *testCluster) readEntryWithZone(slot int, zone rune) string {
	return regexp.MustCompile(`(?m)^( +)public_key:`).ReplaceAllString(c.readFile(c.getNodePath(slot, "roster-entry.yaml")), "${1}zone: "+string(zone)+"\n$0")
}

// startClusterWithZones starts one node in the zone of each letter of zones.
func startClusterWithZones(t *testing.T, zones string) *testCluster {
	c, roster := startCluster(t, len(zones)), ""
	for slot, zone := range zones {
		roster += c.readEntryWithZone(slot, zone)
	}
	c.runCommand("node add", c.writeFile("zones.yaml", roster), "--output", c.getPath("zoned-cluster.yaml"))
	return c
}

func TestLastRunningNodeOfTheSecondZoneIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aaabb")
	c.nodes[4].stop(t)
	c.startCommand(c.token, "node remove 3").requireExit(t, 2, "without nodes [3], a write needs copies in two zones")
}

func TestRestoreWithoutASecondZoneClosesNoShard(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aab")
	path := c.getPath("cluster.backup")
	c.runCommand("put key value --endpoints", c.getURL(0))
	c.runCommand("backup create", path, "--endpoints", c.getURL(0))
	c.nodes[2].stop(t)
	c.startCommand(c.token, "backup restore --overwrite", path, "--endpoints", c.getURL(0)).requireExit(t, 1, "nothing was restored: too few nodes store copies")
	c.waitForStatus(c.getURL(0)+"/v1/kv/key", http.StatusOK)
}

func TestReplacementCreatesNoZoneThatWritesNeed(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aaa")
	c.runCommand("node ok-to-stop 2 --wait")
	c.nodes[2].stop(t)
	requireNoError(t, os.RemoveAll(c.getNodePath(2, "")))
	roster := c.writeFile("new.yaml", c.initializeNode(2))
	c.startCommand(c.token, "node replace 2 --wait-timeout 50s --roster", roster, "--output", c.getNodePath(2, "cluster.yaml")).requireExit(t, 1, "set the old zones")
}

func TestZoneCorrectionOfAStoppedNodeCreatesNoZoneThatWritesNeed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[2].stop(t)
	roster := c.writeFile("zones.yaml", c.readEntryWithZone(2, 'b'))
	c.startCommand(c.token, "node add", roster, "--output", c.getPath("zoned-cluster.yaml")).requireExit(t, 1, "set the old zones")
}

func TestRemovalWaitsForTheReservedStopOfTheOtherNodeOfItsZone(t *testing.T) {
	t.Parallel()
	c := startClusterWithZones(t, "aaabb")
	c.runCommand("node ok-to-stop 3 --wait --reserve 15m")
	c.startCommand(c.token, "node remove 4 --wait-timeout 15s").requireExit(t, 2, "the stop of nodes [3] is reserved")
	c.nodes[3].stop(t)
	c.startNode(3)
	c.waitUntilReady(3)
	c.runCommand("node remove 4")
}

func TestZoneCorrectionCreatesNoZoneThatOnlyAReservedStopServes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("node ok-to-stop 2 --wait --reserve 15m")
	roster := c.writeFile("zones.yaml", c.readEntryWithZone(2, 'b'))
	c.startCommand(c.token, "node add", roster, "--output", c.getPath("zoned-cluster.yaml")).requireExit(t, 1, "set the old zones")
}
