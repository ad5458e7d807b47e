// Package deploy_test checks the monitoring files against a running node.
package deploy_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

const (
	portsPerNode = 4
	testTimeout  = time.Minute
)

var (
	referencedMetricPattern = regexp.MustCompile(`\b((?:shiftkv|process|go)_\w+)`)
	exportedMetricPattern   = regexp.MustCompile(`(?m)^(\w+)[{ ]`)
)

func TestMonitoringFilesNameOnlyExportedMetrics(t *testing.T) {
	referencingFiles := make(map[string]string)
	for _, fileName := range []string{"alerts.yaml", "dashboard.json"} {
		content, err := os.ReadFile(fileName)
		requireNoError(t, err)
		names := referencedMetricPattern.FindAllString(string(content), -1)
		if len(names) == 0 {
			t.Fatalf("%s names no metric", fileName)
		}
		for _, name := range names {
			referencingFiles[name] = fileName
		}
	}

	// The gauges that describe the whole cluster may be absent from the first scrapes.
	cluster := startNode(t)
	isEveryMetricExported := waitUntil(func() bool {
		for _, match := range exportedMetricPattern.FindAllStringSubmatch(scrapeMetrics(t, cluster), -1) {
			delete(referencingFiles, match[1])
		}
		return len(referencingFiles) == 0
	})
	if !isEveryMetricExported {
		t.Errorf("the node does not export these metrics, listed with a file that names each: %v", referencingFiles)
	}
}

// startNode runs "shiftkv dev" with one node until the test ends.
func startNode(t *testing.T) client.ClusterFile {
	t.Helper()
	directory := t.TempDir()
	executable, dataDirectory := filepath.Join(directory, "shiftkv"), filepath.Join(directory, "data")
	if output, err := exec.Command("go", "build", "-o", executable, "../cmd/shiftkv").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	command := exec.Command(executable, "dev", "--nodes=1", "--data-dir", dataDirectory, "--base-port", strconv.Itoa(findFreePorts()))
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() { requireNoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })

	var cluster client.ClusterFile
	var err error
	waitUntil(func() bool {
		cluster, err = client.LoadClusterFile(filepath.Join(dataDirectory, "cluster.json"))
		return err == nil
	})
	requireNoError(t, err)
	return cluster
}

func scrapeMetrics(t *testing.T, cluster client.ClusterFile) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Nodes[0].AdminURL+"/metrics", nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Token)
	response, err := (&http.Client{Timeout: testTimeout}).Do(request)
	requireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	if response.StatusCode != http.StatusOK {
		t.Fatalf("GET /metrics returned %d: %s", response.StatusCode, body)
	}
	return string(body)
}

// findFreePorts returns the first of portsPerNode consecutive free ports, which lie below the ephemeral range.
func findFreePorts() int {
	for {
		basePort, freeCount := 26100+rand.IntN(96), 0
		for offset := range portsPerNode {
			listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(basePort+offset))
			if err == nil && listener.Close() == nil {
				freeCount++
			}
		}
		if freeCount == portsPerNode {
			return basePort
		}
	}
}

// waitUntil reports whether isMet returned true within testTimeout.
func waitUntil(isMet func() bool) bool {
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
