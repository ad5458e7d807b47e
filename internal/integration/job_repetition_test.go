package integration

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// jobCluster has keys in two shards. Each command of repeatedCommands must give them the state of saved.
type jobCluster struct {
	*bulkCluster
	saved map[string]string
	// damage has the writes that the command must revert. laterWrites follow its interruption.
	damage, laterWrites []string
}

func startJobCluster(t *testing.T) *jobCluster {
	c := &jobCluster{bulkCluster: startBulkCluster(t, 3), saved: map[string]string{}}
	for shard := 1; shard <= 2; shard++ {
		getKey := func(name string) string { return c.findKeyInShard("a/"+name, shard) }
		for _, name := range []string{"changed", "missing", "later put", "later delete"} {
			c.saved[getKey(name)] = "saved"
		}
		c.damage = append(c.damage, getKey("changed")+"=damaged", getKey("missing"), getKey("extra")+"=damaged", getKey("later put")+"=damaged", getKey("later extra")+"=damaged")
		c.laterWrites = append(c.laterWrites, getKey("later put")+"=later", getKey("later delete"), getKey("later extra")+"=later")
	}
	c.requireRun(0, "", "import", c.writeFile("input", formatLines(t, c.saved)), "--job", "initial")
	c.requireRun(0, "", "backup", "create", c.getPath("backup"))
	return c
}

// startUnchangingArchive returns a running archive of another cluster, which has the keys of saved at every age of 1 s or less.
func (c *jobCluster) startUnchangingArchive() string {
	source := startBulkCluster(c.T, 1)
	source.requireRun(0, "", "import", c.getPath("input"))
	source.startCommand("backup", "follow", source.getPath("archive"))
	restorableAt, err := time.Parse(time.RFC3339, source.waitForArchive())
	requireNoError(c.T, err)
	waitUntil(c.T, "the archive is over 1 s old", func() bool {
		return time.Since(restorableAt) > time.Second && !strings.Contains(source.readFile("archive/archive.json"), "unchecked_since")
	})
	return source.getPath("archive")
}

// repeatedCommand is one way to run a command that changes many keys.
type repeatedCommand struct {
	path string
	// prepare returns the function that damages the keys, and returns the arguments of a new job.
	prepare func(c *jobCluster) func() []string
	// isStart accepts the request after which every acknowledged write must survive. Nil means one that records a job.
	isStart func(*http.Request) bool
	// keepsExtraKeys is set for a command that deletes nothing.
	keepsExtraKeys bool
	// age is that in the arguments.
	age time.Duration
}

func prepareArguments(getArguments func(c *jobCluster) []string) func(*jobCluster) func() []string {
	return func(c *jobCluster) func() []string {
		arguments, jobCount := getArguments(c), 0
		return func() []string {
			c.applyWrites(c.client, c.damage...)
			jobCount++
			return append(slices.Clone(arguments), "--parallel", "1", "--job", fmt.Sprint(jobCount))
		}
	}
}

// isRestoreStart accepts the request that follows the closing of the last shard. A restore reverts every write before that.
func isRestoreStart(request *http.Request) bool {
	return request.URL.Path == publicapi.RestorePath && request.URL.Query().Get("phase") == "2"
}

var repeatedCommands = map[string]repeatedCommand{
	"import": {path: "import", keepsExtraKeys: true, prepare: prepareArguments(func(c *jobCluster) []string { return []string{c.getPath("input")} })},
	"import with a checkpoint": {path: "import", keepsExtraKeys: true, prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.getPath("input"), "--checkpoint", c.getPath("checkpoint")}
	})},
	"named import": {path: "import", keepsExtraKeys: true, isStart: func(*http.Request) bool { return true }, prepare: func(c *jobCluster) func() []string {
		return func() []string {
			c.applyWrites(c.client, c.damage...)
			return []string{c.getPath("input"), "--id", c.startImport()}
		}
	}},
	"restore of a file": {path: "backup restore", isStart: isRestoreStart, prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.getPath("backup"), "--delete-extra-keys"}
	})},
	"restore of a running archive": {path: "backup restore", isStart: isRestoreStart, prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.startUnchangingArchive(), "--delete-extra-keys"}
	})},
	"restore at an age": {path: "backup restore", isStart: isRestoreStart, age: time.Second, prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.startUnchangingArchive(), "--delete-extra-keys", "--time", "1s ago"}
	})},
	"restore of a prefix": {path: "backup restore", prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.getPath("backup"), "--delete-extra-keys", "--prefix", "a/"}
	})},
	"restore of a prefix at an age": {path: "backup restore", age: time.Second, prepare: prepareArguments(func(c *jobCluster) []string {
		return []string{c.startUnchangingArchive(), "--delete-extra-keys", "--prefix", "a/", "--time", "1s ago"}
	})},
	"undo": {path: "backup undo", age: time.Hour, isStart: func(*http.Request) bool { return true }, prepare: func(c *jobCluster) func() []string {
		c.startCommand("backup", "follow", c.getPath("archive"))
		c.waitForArchive()
		return func() []string {
			thief := c.createArchivedToken("thief", "--role", "write")
			c.applyWrites(thief.client, c.damage...)
			return []string{c.getPath("archive"), "--token-id", thief.id, "--since", "1h ago"}
		}
	}},
}

// commandsWithoutJob store no key, or only one under a write ID. Only "import" and "backup" list their subcommands.
var commandsWithoutJob = []string{
	"backup", "backup abort-restore", "backup create", "backup follow", "backup history", "backup salvage", "backup status", "backup verify",
	"import abort", "import finish", "import start", "import status",
	"audit", "changes", "cluster", "completion", "delete", "dev", "endpoints", "explain", "export", "exposure", "get", "help", "list", "node",
	"offboard", "plan", "put", "relocation", "resolve", "rotate", "serve", "status", "token", "top", "upgrade", "version", "watch",
}

func TestEveryCommandIsRepeatedOrHasNoJob(t *testing.T) {
	t.Parallel()
	isListed := map[string]bool{}
	for _, command := range repeatedCommands {
		isListed[command.path] = true
	}
	for _, parent := range []string{"", "backup ", "import "} {
		_, list, _ := strings.Cut(startProcess(t, strings.Fields(parent+"--help")...).requireExit(t, 0, ""), "Available Commands:\n")
		list, _, _ = strings.Cut(list, "\n\n")
		for line := range strings.SplitSeq(list, "\n") {
			name, _, _ := strings.Cut(strings.TrimSpace(line), " ")
			if isListed[parent+name] == slices.Contains(commandsWithoutJob, parent+name) {
				t.Errorf("the command %q must be in either repeatedCommands or commandsWithoutJob", parent+name)
			}
		}
	}
}

// interruption describes what the cluster has received of a command.
type interruption struct {
	wasKilled, hasStarted, hasRecordedJob bool
	endedAt                               time.Time
}

// runUntilRequest kills the command once the cluster has served its request with number, whose response is dropped.
func (c *jobCluster) runUntilRequest(number int, isStart func(*http.Request) bool, arguments []string) interruption {
	return c.runUntilMatch(func(requestCount int, _ *http.Request) bool { return requestCount == number }, isStart, arguments)
}

// runUntilMatch is runUntilRequest for the first request that isLast accepts.
func (c *jobCluster) runUntilMatch(isLast func(requestCount int, request *http.Request) bool, isStart func(*http.Request) bool, arguments []string) (result interruption) {
	nodeURL, err := url.Parse(c.Nodes[0].URL)
	requireNoError(c.T, err)
	var mutex sync.Mutex
	var command *process
	forwarder, requestCount := httputil.NewSingleHostReverseProxy(nodeURL), 0
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.wasKilled {
			return
		}
		response := httptest.NewRecorder()
		if forwarder.ServeHTTP(response, request); response.Code == http.StatusOK {
			result.hasRecordedJob = result.hasRecordedJob || request.URL.Query().Has("job")
			result.hasStarted = result.hasStarted || isStart == nil && result.hasRecordedJob || isStart != nil && isStart(request)
		}
		if requestCount++; isLast(requestCount, request) {
			result.wasKilled = command.command.Process.Kill() == nil
			<-command.exited
			return
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer) // The command retries after an error.
	}))
	mutex.Lock()
	command = c.startCommand(append(arguments, "--endpoints", proxy.URL)...)
	mutex.Unlock()
	waitUntil(c.T, "the command exits", command.hasExited)
	if proxy.Close(); !result.wasKilled {
		command.requireExit(c.T, 0, "")
	}
	result.endedAt = time.Now()
	return result
}

// sendLaterWrites changes expected for each write that is acknowledged, and returns the keys of the others. A restore refuses some.
func (c *jobCluster) sendLaterWrites(expected map[string]string) (unacknowledged []string) {
	for _, write := range c.laterWrites {
		key, value, isPut := strings.Cut(write, "=")
		method := map[bool]string{true: http.MethodPut, false: http.MethodDelete}[isPut]
		request, err := http.NewRequestWithContext(c.Context(), method, c.Nodes[0].URL+"/v1/kv/"+url.PathEscape(key), strings.NewReader(value))
		requireNoError(c.T, err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		request.Header.Set(publicapi.WriteIDHeader, publicapi.NewWriteID().String())
		response, err := http.DefaultClient.Do(request)
		requireNoError(c.T, err)
		requireNoError(c.T, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			unacknowledged = append(unacknowledged, key)
		} else if delete(expected, key); isPut {
			expected[key] = value
		}
	}
	return unacknowledged
}

func (c *jobCluster) readValues() map[string]string {
	values := map[string]string{}
	for shard := 1; shard <= 2; shard++ {
		page, err := c.client.Scan(c.Context(), client.ScanRequest{Shard: shard, IncludeValues: true})
		requireNoError(c.T, err)
		for _, entry := range page.Entries {
			values[entry.Key] = string(entry.Value)
		}
	}
	return values
}

var resolvedTimePattern = regexp.MustCompile(`(?:Read the state of cluster \S+ at|changes since) (\S+Z)`)

// Each command is killed after each of its requests, and finally not at all. Clients write, and the same command runs again.
func TestRepeatedCommandCompletesItsJobAndKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	for name, command := range repeatedCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startJobCluster(t)
			startJob := command.prepare(c)
			for number, wasKilled := 1, true; wasKilled; number++ {
				arguments, expected := append(strings.Fields(command.path), startJob()...), maps.Clone(c.saved)
				for key, value := range c.readValues() {
					if _, isSaved := c.saved[key]; !isSaved && command.keepsExtraKeys {
						expected[key] = value
					}
				}
				first := c.runUntilRequest(number, command.isStart, arguments)
				var unacknowledged []string
				if wasKilled = first.wasKilled; first.hasStarted || !wasKilled {
					unacknowledged = c.sendLaterWrites(expected)
				}
				repetition := c.startCommand(arguments...)
				waitUntil(t, "the repetition exits", repetition.hasExited)
				output := repetition.stdout.String() + repetition.stderr.String()
				// An undo has the operator check a write that has followed a forged one.
				if exitCode := repetition.command.ProcessState.ExitCode(); exitCode != 0 && (exitCode != 2 || !strings.Contains(output, "later_write")) {
					t.Fatalf("after request %d, the repetition exited with %d:\n%s", number, exitCode, output)
				}
				if match := resolvedTimePattern.FindStringSubmatch(output); match != nil && first.hasRecordedJob && command.age > 0 {
					if resolved, err := time.Parse(time.RFC3339, match[1]); err != nil || resolved.After(first.endedAt.Add(-command.age)) {
						t.Fatalf("after request %d at %v, the repetition counted its age from a later time:\n%s", number, first.endedAt, output)
					}
				}
				actual := c.readValues()
				for _, key := range unacknowledged {
					delete(actual, key)
					delete(expected, key)
				}
				if !maps.Equal(actual, expected) {
					t.Fatalf("after request %d, got %q, expected %q:\n%s", number, actual, expected, output)
				}
				// The next job of an undo starts from the saved state.
				for _, write := range c.laterWrites {
					key, _, _ := strings.Cut(write, "=")
					if value, isSaved := c.saved[key]; isSaved {
						key += "=" + value
					}
					c.applyWrites(c.client, key)
				}
			}
		})
	}
}
