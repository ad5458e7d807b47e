package integration

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
)

// startDev waits for a cluster.json whose first process is not that of previous.
func startDev(t *testing.T, directory string, previous client.ClusterFile, flags ...string) (dev *process, cluster client.ClusterFile) {
	t.Helper()
	dev = startProcess(t, append([]string{"dev", "--data-dir", directory}, flags...)...)
	waitUntil(t, "dev writes cluster.json", func() bool {
		if dev.hasExited() {
			t.Fatalf("dev ended: %v", dev.command.ProcessState)
		}
		var err error
		cluster, err = client.LoadClusterFile(filepath.Join(directory, devcluster.DescriptionFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		return err == nil && (previous.Nodes == nil || cluster.Nodes[0].PID != previous.Nodes[0].PID)
	})
	return dev, cluster
}

func TestDevServesStopsAndResumes(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), findFreePorts(t, 9)
	dev, cluster := startDev(t, directory, client.ClusterFile{}, "--nodes", "3", "--base-port", strconv.Itoa(basePort), "--epoch", "2s")
	if len(cluster.Nodes) != 3 || !slices.Equal(cluster.Nodes[1].Ports, []int{basePort + 3, basePort + 4, basePort + 5}) {
		t.Fatalf("unexpected nodes in cluster.json: %+v", cluster.Nodes)
	}
	values := map[string]string{"small": "value", "large": strings.Repeat("0123456789", 20_000)}
	for key, value := range values {
		requirePut(t, cluster.Nodes[0].URL, cluster.Token, key, value)
		requireValue(t, cluster.Nodes[1].URL, key, value)
	}
	startProcess(t, "dev", "--data-dir", directory).requireExit(t, 1, `another "shiftkv dev"`)
	descriptionPath := filepath.Join(directory, devcluster.DescriptionFileName)
	if value := startProcess(t, "get", "--cluster", descriptionPath, "small").requireExit(t, 0, ""); value != "value" {
		t.Fatalf("shiftkv get printed %q", value)
	}

	requireNoError(t, syscall.Kill(cluster.Nodes[2].PID, syscall.SIGSTOP))
	dev.stop(t)
	for _, node := range cluster.Nodes {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Fatalf("node %d outlived dev: %v", node.ID, err)
		}
	}

	dev, resumed := startDev(t, directory, cluster)
	for _, node := range resumed.Nodes {
		for key, value := range values {
			requireValue(t, node.URL, key, value)
		}
	}
	requirePut(t, resumed.Nodes[2].URL, cluster.Token, "small", "newer value")
	requireValue(t, resumed.Nodes[0].URL, "small", "newer value")
	dev.stop(t)
	startProcess(t, "dev", "--data-dir", directory, "--nodes", "5").requireExit(t, 1, "was created with 3")
}

func TestNodesEndWhenDevIsKilled(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	basePort := findFreePorts(t, 3)
	dev, _ := startDev(t, t.TempDir(), client.ClusterFile{}, "--nodes", "1", "--base-port", strconv.Itoa(basePort))
	requireNoError(t, dev.command.Process.Kill())
	waitUntil(t, "the node releases its ports", func() bool { return arePortsFree(basePort, 3) })
}

func TestDevNamesATakenPortAndCreatesNothing(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), findFreePorts(t, 9)
	takenAddress := getLoopbackAddress(basePort + 4)
	socket, err := net.ListenPacket("udp", takenAddress)
	requireNoError(t, err)
	defer func() { requireNoError(t, socket.Close()) }()
	startProcess(t, "dev", "--data-dir", directory, "--base-port", strconv.Itoa(basePort)).requireExit(t, 1, takenAddress)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the directory has %v, with error %v", entries, err)
	}
}
