package integration

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// measureWrites writes new keys at each of slots until writeCount are saved, and returns the duration.
func (c *testCluster) measureWrites(token string, writeCount int, slots ...int) time.Duration {
	var savedCount atomic.Int64
	var writers sync.WaitGroup
	startedAt := time.Now()
	for _, slot := range slots {
		writers.Go(func() {
			for index := 0; savedCount.Load() < int64(writeCount) && time.Since(startedAt) < testTimeout; index++ {
				url := fmt.Sprintf("%s/v1/kv/%d/%d/%d", c.getURL(slot), startedAt.UnixNano(), slot, index)
				if status, _ := sendRequest(http.MethodPut, url, token, "v"); status == http.StatusOK {
					savedCount.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	if writers.Wait(); savedCount.Load() < int64(writeCount) {
		c.t.Fatalf("saved %d writes in %v, expected %d", savedCount.Load(), testTimeout, writeCount)
	}
	return time.Since(startedAt)
}

func TestRateLimitCoversTheWholeCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	token := c.runCommand("token create --role write --rate-limit 5")
	// The first bucket is full, and so is the next one if the keepers change meanwhile.
	const writeCount, minDuration = 35, 3 * time.Second
	if duration := c.measureWrites(token, writeCount, 0, 1, 2, 3, 4); duration < minDuration {
		t.Errorf("%d writes at 5 nodes took %v, expected at least %v", writeCount, duration, minDuration)
	}
	var lines strings.Builder
	for index := range writeCount {
		fmt.Fprintf(&lines, `{"key": "imported/%d", "value": "v"}`+"\n", index)
	}
	startedAt := time.Now()
	c.startDataCommand(token, "import "+c.writeFile("keys.jsonl", lines.String())).requireExit(t, 0, "")
	if duration := time.Since(startedAt); duration < minDuration {
		t.Errorf("the import of %d keys took %v, expected at least %v", writeCount, duration, minDuration)
	}
	requireValue(t, c.getURL(1), fmt.Sprint("imported/", writeCount-1), "v")
}

func TestCreatedTokensShareTheRateLimitOfTheirCreator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	syndicate := c.runCommand("token create --role admin,write --rate-limit 10 --holder syndicate")
	region := strings.TrimSpace(c.startCommand(syndicate, "token create --role admin,write --rate-limit 4 --holder region").requireExit(t, 0, ""))
	c.startCommand(syndicate, "token create --role admin --rate-limit 10 --holder auditor").requireExit(t, 0, "")

	var creations []*process
	for index := range 8 {
		creations = append(creations, c.startCommand(syndicate, fmt.Sprint("token create --role write --rate-limit 3 --holder newsroom-", index)))
	}
	createdCount := 0
	for _, creation := range creations {
		if <-creation.exited; creation.stdout.String() != "" {
			createdCount++
		}
	}
	if createdCount != 2 {
		t.Fatalf("%d concurrent creations with a limit of 3 succeeded, expected 2 for the remaining 6", createdCount)
	}
	c.startCommand(region, "token create --role write --rate-limit 1").requireExit(t, 1, "rate limits of 11 in total")
	c.startCommand(syndicate, "token revoke --holder region").requireExit(t, 0, "")
	c.startCommand(syndicate, "token create --role write --rate-limit 4").requireExit(t, 0, "")
}

func TestNewTokensAddNoBurstsToTheRateOfTheirCreator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	creator, startedAt := c.runCommand("token create --role admin,write --rate-limit 10"), time.Now()
	child := strings.TrimSpace(c.startCommand(creator, "token create --role write --rate-limit 10").requireExit(t, 0, ""))
	const writeCount, minDuration = 20, 1900 * time.Millisecond
	if c.measureWrites(child, writeCount, 0); time.Since(startedAt) < minDuration {
		t.Errorf("a new token saved %d writes within %v, expected at least %v", writeCount, time.Since(startedAt), minDuration)
	}
}
