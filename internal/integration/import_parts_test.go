package integration

import (
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
)

// The padding exceeds the buffer of a pipe, so writing it ends only after the command has reported its first bytes.
var paddingValues = map[string]string{"padding": strings.Repeat("p", 200_000)}

// startReadingPart starts part 1/2, and returns its input after paddingValues.
func (c *bulkCluster) startReadingPart() (*process, *os.File) {
	requireNoError(c.T, syscall.Mkfifo(c.getPath("pipe"), 0o600))
	importer := c.startCommand("import", c.getPath("pipe"), "--part", "1/2")
	pipe, err := os.OpenFile(c.getPath("pipe"), os.O_WRONLY, 0)
	requireNoError(c.T, err)
	_, err = pipe.WriteString(formatLines(c.T, paddingValues))
	requireNoError(c.T, err)
	return importer, pipe
}

// requireConfirmationTimeout runs a part that must time out while it waits for the reading part. The message names only
// the last failure of an attempt, which can be a transient one, so the part runs until it names the skipped keys.
func (c *bulkCluster) requireConfirmationTimeout(arguments []string) {
	waitUntil(c.T, "the part reports its skipped keys", func() bool {
		part := c.startCommand(append(arguments, "--timeout", "8s")...)
		part.requireExit(c.T, 1, "")
		return strings.Contains(part.stderr.String(), "has skipped keys")
	})
}

func TestPartKeepsASkipAtAnAssumedStartOnlyWithTheSameInput(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change      []string
		isSameInput bool
	}{
		"put, same input": {[]string{"put", "changed"}, true}, "put, other input": {[]string{"put", "changed"}, false}, "delete, other input": {[]string{"delete"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, key := startBulkCluster(t, 3), "k"
			sharding, err := cluster.client.GetSharding(t.Context())
			for requireNoError(t, err); sharding.GetShard(key) != min(2, sharding.ShardCount); {
				key += "k"
			}
			line := formatLines(t, map[string]string{key: "imported"})
			slow, pipe := cluster.startReadingPart()
			cluster.requireRun(0, "", append([]string{test.change[0], key}, test.change[1:]...)...)
			arguments := []string{"import", cluster.writeFile("input", formatLines(t, paddingValues)+line), "--part", "2/2", "--checkpoint", cluster.getPath("checkpoint")}
			cluster.requireConfirmationTimeout(arguments)
			if test.isSameInput {
				_, err = pipe.WriteString(line)
				requireNoError(t, err)
			}
			requireNoError(t, pipe.Close())
			if slow.requireExit(t, 0, ""); test.isSameInput {
				cluster.requireRun(0, "", arguments...)
				requireValue(t, cluster.Nodes[0].URL, key, "changed")
				return
			}
			cluster.requireRun(0, "", arguments...)
			cluster.requireRun(0, "", "import", arguments[1], "--part", "1/2")
			expected := maps.Clone(paddingValues)
			expected[key] = "imported"
			cluster.requireContent(expected)
		})
	}
}

func TestPartThatTimedOutAtItsEndKeepsItsStartWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	cluster, values := startBulkCluster(t, 3), map[string]string{}
	for _, key := range "abcdefghijklmnopqrstuvwxyz" {
		values[string(key)] = "imported"
	}
	sharding, err := cluster.client.GetSharding(t.Context())
	requireNoError(t, err)
	skippedKey := "k"
	for sharding.GetShard(skippedKey) != min(2, sharding.ShardCount) {
		skippedKey += "k"
	}
	values[skippedKey] = "imported"
	lines := formatLines(t, values)
	slow, pipe := cluster.startReadingPart()
	cluster.requireRun(0, "", "put", skippedKey, "changed")
	arguments := []string{"import", cluster.writeFile("input", formatLines(t, paddingValues)+lines), "--part", "2/2"}
	cluster.requireConfirmationTimeout(arguments)
	_, err = pipe.WriteString(lines)
	requireNoError(t, err)
	requireNoError(t, pipe.Close())
	slow.requireExit(t, 0, "")
	expected := maps.Clone(paddingValues)
	for key := range values {
		requirePut(t, cluster.Nodes[0].URL, cluster.Token, key, "later")
		expected[key] = "later"
	}
	cluster.requireRun(0, "", arguments...)
	cluster.requireContent(expected)
	// The import has ended in every shard, so the next one overwrites all keys.
	for _, part := range []string{"1/2", "2/2"} {
		cluster.requireRun(0, "", "import", arguments[1], "--part", part)
	}
	maps.Copy(expected, values)
	cluster.requireContent(expected)
}
