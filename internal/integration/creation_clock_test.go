package integration

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestClusterCreatedAYearAheadCanBeRestored(t *testing.T) {
	t.Parallel()
	source := createCluster(t, 1)
	firstVersion := fmt.Sprint("first_version: ", publicapi.GetClockGeneration(time.Now().AddDate(1, 0, 0))<<publicapi.GenerationShift)
	source.writeFile("cluster.yaml", regexp.MustCompile(`first_version: \d+`).ReplaceAllString(source.readFile(source.getPath("cluster.yaml")), firstVersion))
	requireContains(t, source.readFile(source.getPath("cluster.yaml")), firstVersion)
	source.copyClusterFile(0)
	source.startNode(0)
	source.waitUntilReady(0)
	runBackupCommand := func(c *testCluster, arguments ...string) {
		startProcess(t, append(arguments, source.getPath("backup"), "--endpoints", c.getURL(0), "--token-file", c.writeFile("token", c.token))...).requireExit(t, 0, "")
	}
	requirePut(t, source.getURL(0), source.token, "key", "saved")
	runBackupCommand(source, "backup", "create")
	requirePut(t, source.getURL(0), source.token, "key", "later")
	for _, target := range []*testCluster{source, startCluster(t, 1)} {
		runBackupCommand(target, "backup", "restore", "--overwrite")
		requireValue(t, target.getURL(0), "key", "saved")
	}
}
