package main

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startUnconfirmedPart writes key while part 1/2 reads. Part 2/2 of an input with that key then times out waiting for it.
func (c *bulkCluster) startUnconfirmedPart() (key, input string) {
	sharding, err := c.client.GetSharding(c.Context())
	requireNoError(c.T, err)
	for key = "k"; sharding.GetShard(key) != 2; {
		key += "k"
	}
	c.requireRun(0, "", "put", key, "changed")
	input = c.writeFile("input", formatLines(c.T, paddingValues)+formatLines(c.T, map[string]string{key: "imported"}))
	c.requireConfirmationTimeout([]string{"import", input, "--part", "2/2"})
	return key, input
}

func TestPartsThatAreRepeatedAfterAnInterruptionKeepLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	slow, pipe := cluster.startReadingPart()
	key, input := cluster.startUnconfirmedPart()
	requireNoError(t, slow.command.Process.Signal(syscall.SIGINT))
	waitUntil(t, "the reading part exits", slow.hasExited)
	requireNoError(t, pipe.Close())
	// A script repeats each part until it has succeeded.
	hasSucceeded := map[string]bool{}
	waitUntil(t, "both parts succeed", func() bool {
		for _, part := range []string{"2/2", "1/2"} {
			if !hasSucceeded[part] {
				importer := cluster.startCommand("import", input, "--part", part)
				waitUntil(t, "the part exits", importer.hasExited)
				hasSucceeded[part] = importer.command.ProcessState.Success()
			}
		}
		return hasSucceeded["1/2"] && hasSucceeded["2/2"]
	})
	requireValue(t, cluster.Nodes[0].URL, key, "changed")
}

func TestPartWithoutACheckpointSkipsNoKeyForAnotherInput(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	slow, pipe := cluster.startReadingPart()
	key, input := cluster.startUnconfirmedPart()
	requireNoError(t, pipe.Close())
	slow.requireExit(t, 0, "")
	cluster.requireRun(0, "If that part had another file", "import", input, "--part", "2/2")
	item, err := cluster.client.Get(t.Context(), key)
	if requireNoError(t, err); string(item.Value) != "imported" {
		err = fmt.Errorf("the part succeeded, but key %q has the value %q from before its import", key, item.Value)
	}
	knownbug.ExpectFailure(t, "bug-import-part-joins-other-input", err)
}
