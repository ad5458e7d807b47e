package integration

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestSurvivorsOfALostClusterAreSalvagedIntoANewOne(t *testing.T) {
	t.Parallel()
	lost, values := startCluster(t, 3), map[string]string{}
	// With 3 running nodes, a slow sync would leave node 0 without a copy of a large value.
	killProcesses(t, lost.nodes[2:3])
	for index := range 6 {
		key := fmt.Sprint("k", index)
		values[key] = strings.Repeat(key, 1<<(3*index))
		requirePut(t, lost.getURL(0), lost.token, key, values[key])
	}
	// Each commit needs node 0, so its entry tells that node that the first write is committed.
	for key, value := range values {
		requirePut(t, lost.getURL(0), lost.token, key+"-marker", value)
	}
	path := lost.getPath("salvaged")
	lost.startCommand(lost.token, "backup salvage --survivors 0", path, "1", "2").requireExit(t, 1, "nodes 1 are running")
	requireNoError(t, lost.nodes[1].command.Process.Kill())
	waitUntil(t, "node 1 has exited", lost.nodes[1].hasExited)

	status, body := sendRequest(http.MethodPost, lost.getAdminURL(0)+"/v1/shards/scan-survivors", lost.token, `{"scan_id": "1", "shard": 1, "lost_nodes": [1, 2]}`)
	proofPath := regexp.MustCompile(`/\S+/allow-recovery-\w+`).FindString(body)
	if status != http.StatusServiceUnavailable || proofPath == "" {
		t.Fatalf("a scan without proof of access returned %d: %s", status, body)
	}
	requireNoError(t, os.WriteFile(proofPath, nil, 0o600))
	salvage := lost.startCommand(lost.token, "backup salvage --survivors 0", path, "1", "2")
	replacement := startCluster(t, 1)
	waitUntil(t, "the salvage has ended", salvage.hasExited)
	report := lost.startCommand(lost.token, "backup verify", path).requireExit(t, 2, "may be incomplete")
	requireContains(t, report, "salvaged without nodes [1 2]")
	// The marker writes may be undecided.
	if strings.Contains(report, "-marker") {
		salvage.requireExit(t, 2, "may be absent or stale")
	} else {
		salvage.requireExit(t, 0, "")
	}

	restore := "backup restore --endpoints " + replacement.getURL(0)
	replacement.startCommand(replacement.token, restore, path).requireExit(t, 2, "--accept-data-loss")
	replacement.runCommand(restore, path, "--accept-data-loss")
	for key, value := range values {
		if requireValue(t, replacement.getURL(0), key, value); !strings.Contains(report, key+"-marker") {
			requireValue(t, replacement.getURL(0), key+"-marker", value)
		}
	}
}

// createAccessProof requires that the node in slot refuses token on every route of a salvage, and creates the file that it names.
func (c *testCluster) createAccessProof(slot int, token string) {
	c.waitForStatus(c.getURL(slot)+"/livez", http.StatusOK)
	requests := []struct{ method, path, body string }{
		{http.MethodPost, adminapi.SurvivorScanPath, `{"scan_id": "1", "shard": 1}`},
		{http.MethodGet, adminapi.NodePath, ""}, {http.MethodGet, adminapi.HealthPath, ""}, {http.MethodGet, adminapi.ClusterFilePath, ""},
	}
	proofPaths := make([]string, len(requests))
	var senders sync.WaitGroup
	for index, request := range requests {
		senders.Go(func() {
			status, body := sendRequest(request.method, c.getAdminURL(slot)+request.path, token, request.body)
			if proofPaths[index] = regexp.MustCompile(`/\S+/allow-recovery-\w+`).FindString(body); status != http.StatusServiceUnavailable || proofPaths[index] == "" {
				c.t.Errorf("%s without proof of access returned %d: %s", request.path, status, body)
			}
		})
	}
	senders.Wait()
	requireNoError(c.t, os.WriteFile(proofPaths[0], nil, 0o600))
}

// requireSalvagedValue salvages through node 0, and requires that the file contains value. Other keys may be undecided.
func (c *testCluster) requireSalvagedValue(token, value string, arguments ...string) {
	salvage := c.startCommandAt(c.getAdminURL(0), token, "backup salvage", append([]string{c.getPath("salvaged")}, arguments...)...)
	waitUntil(c.t, "the salvage has ended", salvage.hasExited)
	if content, err := os.ReadFile(c.getPath("salvaged")); !strings.Contains(string(content), value) {
		c.t.Fatalf("the salvaged file lacks %q (read error %v): %s", value, err, salvage.stderr.String())
	}
}

func TestExpiringTokenSalvagesARestartedSurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	token := c.runCommand("token create --role admin --holder operator --expires 90d")
	requireStatus(t, http.StatusOK, http.MethodGet, c.getAdminURL(0)+adminapi.RosterPath, c.token)
	// Node 0 learns of the first commit with the shard's second entry, and stores that with the third.
	for index := range 3 {
		requirePut(t, c.getURL(0), c.token, "key", fmt.Sprint("surviving value ", index))
	}
	killProcesses(t, c.nodes[1:2])
	c.nodes[0].stop(t)
	c.startNode(0)
	c.createAccessProof(0, token)
	requireStatus(t, http.StatusServiceUnavailable, http.MethodGet, c.getAdminURL(0)+adminapi.TicketPath, token)
	c.requireSalvagedValue(token, "surviving value", "1", "--survivors", "0")
}

func TestSalvageRefusesARosterThatLacksSurvivors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	killProcesses(t, c.nodes[:1])
	c.runCommand("node add", c.writeFile("new.yaml", c.initializeNode(3)), "--output", c.getPath("cluster.yaml"))
	c.copyClusterFile(3)
	c.startNode(3)
	killProcesses(t, c.nodes[1:3])
	c.startNode(0)
	c.createAccessProof(0, c.token)
	command := []string{"backup", "salvage", c.getPath("salvaged"), "--admin-url", c.getAdminURL(0), "--token-file", c.writeFile("token", c.token)}
	salvages := map[string]*process{}
	for message, arguments := range map[string]string{
		"--survivors must name":                   "1 2",
		"lacks nodes 3":                           "1 2 --survivors 0,3",
		"nodes 2 of the roster are named neither": "1 --survivors 0",
		"node 2 is named both":                    "1 2 --survivors 0,2",
	} {
		salvages[message] = startProcess(t, slices.Concat(command, strings.Fields(arguments))...)
	}
	for message, salvage := range salvages {
		salvage.requireExit(t, 1, message)
	}
}

func TestLostNodeIsNotRunningIfAnotherAnswersAtItsPublicURL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	killProcesses(t, c.nodes[2:3])
	requirePut(t, c.getURL(0), c.token, "key", "surviving value")
	target, err := url.Parse(c.getURL(1))
	requireNoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(c.getURL(2), "http://"))
	requireNoError(t, err)
	proxy := &httptest.Server{Listener: listener, Config: &http.Server{Handler: httputil.NewSingleHostReverseProxy(target), ReadHeaderTimeout: testTimeout}}
	proxy.Start()
	defer proxy.Close()
	c.requireSalvagedValue(c.token, "surviving value", "2", "--survivors", "0,1")
	if list := c.runCommand("node list"); !regexp.MustCompile(`(?m)^2 +active +false`).MatchString(list) {
		t.Errorf("expected that node 2 is not ready:\n%s", list)
	}
	c.startCommand(c.token, "node recover-without 2 --accept-data-loss").requireExit(t, 2, "no group is waiting")
}
