package integration

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

const maxTestNodeCount = 6

// testCluster is set up as on separate machines: each node has its own cluster file.
type testCluster struct {
	t         *testing.T
	directory string
	basePort  int
	token     string
	// nodes is indexed by slot, which selects a node's directory and ports.
	nodes [maxTestNodeCount]*process
}

// createCluster initializes the directories of nodeCount nodes, and passes flags to "cluster init".
func createCluster(t *testing.T, nodeCount int, flags ...string) *testCluster {
	return createClusterAt(t, findFreePorts(t, 3*max(nodeCount, maxTestNodeCount)), nodeCount, flags...)
}

func createClusterAt(t *testing.T, basePort, nodeCount int, flags ...string) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), basePort: basePort}
	roster := ""
	for slot := range nodeCount {
		roster += c.initializeNode(slot)
	}
	arguments := append([]string{"cluster", "init", "--roster", c.writeFile("roster.yaml", roster), "--output", c.getPath("cluster.yaml")}, flags...)
	c.token = strings.TrimSpace(startProcess(t, arguments...).requireExit(t, 0, ""))
	for slot := range nodeCount {
		c.copyClusterFile(slot)
	}
	return c
}

func startCluster(t *testing.T, nodeCount int) *testCluster {
	c := createCluster(t, nodeCount)
	for slot := range nodeCount {
		c.startNode(slot)
	}
	for slot := range nodeCount {
		c.waitUntilReady(slot)
	}
	return c
}

func (c *testCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *testCluster) getNodePath(slot int, name string) string {
	return filepath.Join(c.directory, "node-"+strconv.Itoa(slot), name)
}

func (c *testCluster) getURL(slot int) string {
	return "http://" + getLoopbackAddress(c.basePort+3*slot)
}

func (c *testCluster) getAdminURL(slot int) string {
	return "http://" + getLoopbackAddress(c.basePort+3*slot+2)
}

// writeFile skips an unchanged file, because a running command would find its token file truncated.
func (c *testCluster) writeFile(name, content string) string {
	if existing, err := os.ReadFile(c.getPath(name)); err != nil || string(existing) != content {
		requireNoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o600))
	}
	return c.getPath(name)
}

func (c *testCluster) readFile(path string) string {
	content, err := os.ReadFile(path)
	requireNoError(c.t, err)
	return string(content)
}

// initializeNode returns the roster entry.
func (c *testCluster) initializeNode(slot int) string {
	port := c.basePort + 3*slot
	return startProcess(c.t, "node", "init", "--dir", c.getNodePath(slot, ""), "--public-listen", getLoopbackAddress(port),
		"--address", getLoopbackAddress(port+1), "--admin-listen", getLoopbackAddress(port+2)).requireExit(c.t, 0, "")
}

func (c *testCluster) copyClusterFile(slot int) {
	requireNoError(c.t, os.WriteFile(c.getNodePath(slot, "cluster.yaml"), []byte(c.readFile(c.getPath("cluster.yaml"))), 0o644))
}

func (c *testCluster) startNode(slot int) {
	c.nodes[slot] = startProcess(c.t, "serve", "--config", c.getNodePath(slot, "config.yaml"))
}

func (c *testCluster) waitUntilReady(slot int) {
	c.t.Helper()
	c.waitForStatus(c.getURL(slot)+"/readyz", http.StatusOK)
}

func (c *testCluster) waitForStatus(url string, expected int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%s returns %d", url, expected), func() bool {
		status, _ := sendRequest(http.MethodGet, url, "", "")
		return status == expected
	})
}

// startCommand runs a command with token against the running nodes. It splits commandLine at spaces.
func (c *testCluster) startCommand(token, commandLine string, arguments ...string) *process {
	var adminURLs []string
	for slot, node := range c.nodes {
		if node != nil && !node.hasExited() {
			adminURLs = append(adminURLs, c.getAdminURL(slot))
		}
	}
	arguments = append(arguments, "--admin-url", strings.Join(adminURLs, ","), "--token-file", c.writeFile(token+".token", token))
	return startProcess(c.t, append(strings.Fields(commandLine), arguments...)...)
}

// runCommand requires success with the cluster's token, and returns the standard output.
func (c *testCluster) runCommand(commandLine string, arguments ...string) string {
	c.t.Helper()
	return strings.TrimSpace(c.startCommand(c.token, commandLine, arguments...).requireExit(c.t, 0, ""))
}

func requireContains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}

// startLoad reads and writes through the Go client, and fails the test on any error or stale value. The
// first keys are written once, so they survive only if their copies move. stop checks every key again.
func (c *testCluster) startLoad(token string) (stop func()) {
	const keyCount, staticKeyCount = 24, 16
	var endpoints []string
	for slot := range maxTestNodeCount {
		endpoints = append(endpoints, c.getURL(slot))
	}
	store, err := client.New(client.Config{Endpoints: endpoints, Token: token})
	requireNoError(c.t, err)
	var mutex sync.Mutex
	var acknowledged [keyCount]int
	writeKey := func(index, counter int) {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		if _, err := store.Put(ctx, fmt.Sprint("load/", index), fmt.Appendf(nil, "%01000d", counter)); err != nil {
			c.t.Errorf("write key %d: %v", index, err)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		acknowledged[index] = counter
	}
	checkKey := func(index int) {
		mutex.Lock()
		expected := acknowledged[index]
		mutex.Unlock()
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		item, err := store.Get(ctx, fmt.Sprint("load/", index))
		if counter, _ := strconv.Atoi(string(item.Value)); err != nil || counter < expected {
			c.t.Errorf("read key %d: got counter %d and error %v, expected at least %d", index, counter, err, expected)
		}
	}
	for index := range keyCount {
		writeKey(index, 1)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	startWorker := func(interval time.Duration, step func(counter int)) {
		workers.Go(func() {
			for counter := 2; ctx.Err() == nil; counter++ {
				step(counter)
				time.Sleep(interval)
			}
		})
	}
	startWorker(50*time.Millisecond, func(counter int) { writeKey(staticKeyCount+counter%(keyCount-staticKeyCount), counter) })
	startWorker(5*time.Millisecond, func(counter int) { checkKey(counter % keyCount) })
	stop = sync.OnceFunc(func() {
		cancel()
		workers.Wait()
		for index := range keyCount {
			checkKey(index)
		}
		store.Close()
	})
	// This context ends before the cleanup functions stop the nodes.
	context.AfterFunc(c.t.Context(), cancel)
	c.t.Cleanup(workers.Wait)
	return stop
}
