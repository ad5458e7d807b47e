package integration

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestNamedImportIsVisibleToTheTokenOfEveryPart(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 1)
	createToken := func(holder, prefix string) string {
		return cluster.createArchivedToken(holder, "--role", "write", "--prefix", prefix).fileFlag
	}
	first, second := createToken("first", "a/"), createToken("second", "b/")
	rollback := []string{"import", cluster.writeInput("good", "good", "b/key"), createToken("owner", "b/")}
	cluster.requireRun(0, "Stored 1 keys", rollback...)
	id := cluster.requireRun(0, "", "import", "start")[:36]
	cluster.requireRun(0, "Stored 1 keys", "import", cluster.writeInput("a", "wrong", "a/key"), "--id", id, first)
	cluster.requireRun(0, "Stored 1 keys", "import", cluster.writeInput("b", "wrong", "b/key"), "--id", id, second)
	cluster.requireRun(0, "It stored 2 keys", "import", "finish", id, second)
	cluster.requireRun(1, "a later import has overwritten keys", rollback...)
}

// The restore is killed after each of its requests, and finally not at all. Another command then leaves the cluster open.
func TestRepetitionOfARestoreThatAnotherCommandHasEndedKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	for name, getArguments := range map[string]func(restore []string) []string{
		"other flags": func(restore []string) []string { return restore[:len(restore)-1] },
		"other job":   func(restore []string) []string { return append(slices.Clone(restore), "--job", "other "+restore[4]) },
		"abort":       func([]string) []string { return []string{"backup", "abort-restore", "--accept-data-loss"} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startJobCluster(t)
			isRecorded := func(request *http.Request) bool {
				return request.Method == http.MethodPost && request.URL.Path == publicapi.RestorePath
			}
			for number, wasKilled := 1, true; wasKilled; number++ {
				restore := []string{"backup", "restore", c.getPath("backup"), "--job", fmt.Sprint(number), "--parallel", "1", "--overwrite", "--delete-extra-keys"}
				first := c.runUntilRequest(number, isRecorded, restore)
				if wasKilled = first.wasKilled; !first.hasStarted {
					continue
				}
				c.requireRun(0, "", getArguments(restore)...)
				c.applyWrites(c.client, "a/key=later")
				c.requireRun(1, "add --job with a new name", restore...)
				requireValue(t, c.Nodes[0].URL, "a/key", "later")
			}
		})
	}
}

func TestCatalogKeepsTheNewestReplacedRestores(t *testing.T) {
	t.Parallel()
	cluster := startBulkCluster(t, 3)
	getJob := func(number int) string { return fmt.Sprintf("%0*d", publicapi.MaxRestoreIDSize, number) }
	for number := range wire.MaxReplacedRestoreCount + 2 {
		record, err := cluster.client.GetRestoreRecord(t.Context())
		requireNoError(t, err)
		run := client.RestoreRun{Generation: record.MaxGeneration + 1, ID: getJob(number), Job: getJob(number), Phase: wire.RestoreEnded, Previous: record.Run.GetRevision()}
		requireNoError(t, cluster.client.UpdateRestoreRun(t.Context(), run))
	}
	record, err := cluster.client.GetRestoreRecord(t.Context())
	if requireNoError(t, err); len(record.ReplacedRuns) != wire.MaxReplacedRestoreCount || record.ReplacedRuns[0].Job != getJob(1) {
		t.Fatalf("got %+v, expected the jobs from 1 to %d", record.ReplacedRuns, wire.MaxReplacedRestoreCount)
	}
}
