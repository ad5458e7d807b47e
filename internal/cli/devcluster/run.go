package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
)

// DescriptionFileName is the file in a cluster's directory that describes the running processes.
const DescriptionFileName = "cluster.json"

const (
	readinessTimeout      = 2 * time.Minute
	readinessPollInterval = 50 * time.Millisecond
)

// Run creates or resumes a cluster on loopback, and starts "executable serve" for each node. Once every node
// is ready it writes DescriptionFileName. When ctx ends it stops the nodes and returns nil. A node that
// exits before the cluster is ready is an error. One that exits later is reported to output, and stays down.
func Run(ctx context.Context, options LoopbackOptions, executable string, output io.Writer) (err error) {
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	descriptionPath := filepath.Join(options.Directory, DescriptionFileName)
	if err := os.Remove(descriptionPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	layout, err := prepareLayout(options)
	if err != nil {
		return err
	}

	// The kernel sends the parent-death signal when the thread that started a child ends, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	processes, err := startProcesses(layout, executable)
	defer processes.stopAll()
	if err != nil {
		return err
	}
	if err := waitUntilReady(ctx, processes); err != nil || ctx.Err() != nil {
		return err
	}
	if err := writeDescription(descriptionPath, layout, processes); err != nil {
		return err
	}
	fmt.Fprintf(output, "The cluster is ready, with a node count of %d and node 0 at %s.\nThe token and every URL are in %s. Press Ctrl-C to stop.\n",
		len(layout.Nodes), layout.Nodes[0].URL, descriptionPath)
	for {
		select {
		case <-ctx.Done():
			return nil
		case exited := <-processes.exits:
			fmt.Fprintf(output, "Node %d ended (%v) and is not restarted. Its log is %s.\n", exited.layout.ID, exited.command.ProcessState, exited.logPath)
		}
	}
}

// lockDirectory creates directory if it is missing, and excludes a second Run until the result is closed.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf(`cannot lock %s, which another "shiftkv dev" may be running: %w`, directory, err), file.Close())
	}
	return file, nil
}

// waitUntilReady returns nil once each node has answered /readyz with 200, or ctx has ended.
func waitUntilReady(ctx context.Context, processes *processGroup) error {
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Second}
	deadline := time.After(readinessTimeout)
	for _, process := range processes.processes {
		for !isNodeReady(ctx, httpClient, process.layout.URL) {
			select {
			case <-ctx.Done():
				return nil
			case exited := <-processes.exits:
				return fmt.Errorf("node %d ended (%v) before the cluster was ready. %s", exited.layout.ID, exited.command.ProcessState, exited.describeLog())
			case <-deadline:
				return fmt.Errorf("node %d was not ready after %v. %s", process.layout.ID, readinessTimeout, process.describeLog())
			case <-time.After(readinessPollInterval):
			}
		}
	}
	return nil
}

func isNodeReady(ctx context.Context, httpClient *http.Client, baseURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := httpClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func writeDescription(path string, layout *Layout, processes *processGroup) error {
	description := client.ClusterFile{ClusterID: fmt.Sprintf("%x", layout.Genesis.ClusterID), Token: layout.Token}
	for _, process := range processes.processes {
		description.Nodes = append(description.Nodes, client.ClusterNode{
			ID:       int(process.layout.ID),
			URL:      process.layout.URL,
			AdminURL: process.layout.AdminURL,
			Ports:    process.layout.getPorts(),
			PID:      process.command.Process.Pid,
			DataDir:  process.layout.DataDirectory,
			Command:  process.command.Args,
		})
	}
	content, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o600, renameio.WithTempDir(layout.Directory))
}
