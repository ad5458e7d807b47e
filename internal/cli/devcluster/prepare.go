package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"time"
)

// The defaults of a cluster on loopback.
const (
	DefaultNodeCount = 3
	DefaultBasePort  = 7000
)

// portsPerNode covers the public, the peer and the admin listener, in that order.
const portsPerNode = 3

// LoopbackOptions describe a cluster on loopback. A zero field means the value of the existing cluster in
// Directory, or the default if there is none.
type LoopbackOptions struct {
	Directory        string
	NodeCount        int
	BasePort         int
	EpochDuration    time.Duration
	RelocationPeriod time.Duration
}

// prepareLayout loads or creates the cluster, and checks that its ports are free.
func prepareLayout(options LoopbackOptions) (*Layout, error) {
	layout, err := Load(options.Directory)
	if errors.Is(err, ErrNoCluster) {
		return createLoopbackCluster(options)
	}
	if err != nil {
		return nil, err
	}
	if err := checkOptionsMatch(options, layout); err != nil {
		return nil, err
	}
	for _, nodeLayout := range layout.Nodes {
		if err := checkPortsAreFree(nodeLayout.NodeOptions); err != nil {
			return nil, fmt.Errorf("%w: stop the process that uses the port, which may be a node of this cluster", err)
		}
	}
	return layout, nil
}

func createLoopbackCluster(options LoopbackOptions) (*Layout, error) {
	nodeCount, basePort := cmp.Or(options.NodeCount, DefaultNodeCount), cmp.Or(options.BasePort, DefaultBasePort)
	if nodeCount < 1 || basePort < 1 || nodeCount > (math.MaxUint16+1-basePort)/portsPerNode {
		return nil, fmt.Errorf("--nodes %d and --base-port %d do not fit the ports from 1 to 65535, at %d ports a node", nodeCount, basePort, portsPerNode)
	}
	if _, err := os.Stat(getNodeDirectory(options.Directory, 0)); err == nil {
		return nil, fmt.Errorf("%s has node directories but no cluster file: restore the file, or use another --data-dir", options.Directory)
	}
	nodes := make([]NodeOptions, nodeCount)
	for index := range nodes {
		getAddress := func(offset int) string { return "127.0.0.1:" + strconv.Itoa(basePort+index*portsPerNode+offset) }
		// Distinct hosts make the nodes fail independently as far as placement can tell, as in a real cluster.
		nodes[index] = NodeOptions{
			PublicAddress: getAddress(0), PeerAddress: getAddress(1), AdminAddress: getAddress(2), Host: "node-" + strconv.Itoa(index),
		}
		// This precedes Create, because the ports of an existing cluster cannot change.
		if err := checkPortsAreFree(nodes[index]); err != nil {
			return nil, fmt.Errorf("%w: choose another --base-port", err)
		}
	}
	return Create(Options{
		Directory: options.Directory, Nodes: nodes, EpochDuration: options.EpochDuration, RelocationPeriod: options.RelocationPeriod,
	})
}

func checkOptionsMatch(options LoopbackOptions, layout *Layout) error {
	settings := layout.Genesis.Settings
	return errors.Join(
		checkOptionMatches(layout, "--nodes", options.NodeCount, len(layout.Nodes)),
		checkOptionMatches(layout, "--base-port", options.BasePort, layout.Nodes[0].getPorts()[0]),
		checkOptionMatches(layout, "--epoch", options.EpochDuration, settings.EpochDuration),
		checkOptionMatches(layout, "--relocation-period", options.RelocationPeriod, settings.RelocationPeriod),
	)
}

func checkOptionMatches[Value int | time.Duration](layout *Layout, flag string, requested, existing Value) error {
	if requested == 0 || requested == existing {
		return nil
	}
	return fmt.Errorf("%s is %v, but the cluster in %s was created with %v: omit the flag, or use another --data-dir",
		flag, requested, layout.Directory, existing)
}

func (options NodeOptions) getAddresses() []string {
	return []string{options.PublicAddress, options.PeerAddress, options.AdminAddress}
}

// getPorts requires valid addresses.
func (options NodeOptions) getPorts() []int {
	var ports []int
	for _, address := range options.getAddresses() {
		_, portText, _ := net.SplitHostPort(address)
		port, _ := strconv.Atoi(portText)
		ports = append(ports, port)
	}
	return ports
}

func checkPortsAreFree(options NodeOptions) error {
	for _, address := range options.getAddresses() {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	socket, err := net.ListenPacket("udp", options.PeerAddress)
	if err != nil {
		return err
	}
	return socket.Close()
}
