package transport

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// processCluster is three shiftkv processes on the IP address of this test process. It is in this package because
// its test needs the session state of a peer.
type processCluster struct {
	t         *testing.T
	directory string
	nodes     [3]*serverProcess
}

type serverProcess struct {
	command *exec.Cmd
	stderr  bytes.Buffer
	// lifetime ends when the process has exited.
	lifetime context.Context
}

func (p *serverProcess) hasExited() bool { return p.lifetime.Err() != nil }

func (p *serverProcess) kill() {
	_ = p.command.Process.Kill() // It fails only for a process that has exited.
	<-p.lifetime.Done()
}

// getNodeAddress returns the public address of node id for offset 0, its peer address for 1, and its admin address for 2.
func getNodeAddress(id, offset int) string {
	return fmt.Sprintf("%s:%d", getTestAddress().IP, 7000+3*id+offset)
}

func (c *processCluster) newCommand(format string, arguments ...any) *exec.Cmd {
	executable, err := os.Executable()
	requireNoError(c.t, err)
	command := exec.Command(executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir, command.Env = c.directory, append(os.Environ(), RunMainVariable+"=1")
	return command
}

func (c *processCluster) runCommand(format string, arguments ...any) []byte {
	c.t.Helper()
	output, err := c.newCommand(format, arguments...).Output()
	requireNoError(c.t, err)
	return output
}

func (c *processCluster) startNode(id int) {
	lifetime, cancel := context.WithCancel(context.Background())
	started := &serverProcess{command: c.newCommand("serve --config node-%d/config.yaml", id), lifetime: lifetime}
	started.command.Stderr, c.nodes[id] = &started.stderr, started
	requireNoError(c.t, started.command.Start())
	c.t.Cleanup(started.kill)
	go func() {
		defer cancel()
		_ = started.command.Wait() // The test reads ProcessState.
	}()
}

func startProcessCluster(t *testing.T) *processCluster {
	c := &processCluster{t: t, directory: t.TempDir()}
	var roster []byte
	for id := range c.nodes {
		roster = append(roster, c.runCommand("node init --dir node-%d --cluster-file cluster.yaml --public-listen %s --address %s --admin-listen %s",
			id, getNodeAddress(id, 0), getNodeAddress(id, 1), getNodeAddress(id, 2))...)
	}
	requireNoError(t, os.WriteFile(filepath.Join(c.directory, "roster.yaml"), roster, 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(c.directory, "token"), c.runCommand("cluster init --roster roster.yaml"), 0o600))
	for id := range c.nodes {
		c.startNode(id)
	}
	return c
}

// replaceLastNode stops node 2, and runs its transport in this process, behind a proxy at its address. proxy.first stands for node 0.
func (c *processCluster) replaceLastNode() *testProxy {
	t := c.t
	c.nodes[2].kill()
	genesis, err := config.LoadGenesis(filepath.Join(c.directory, "cluster.yaml"))
	requireNoError(t, err)
	key, err := config.LoadKeyFile(filepath.Join(c.directory, "node-2", "node.key"))
	requireNoError(t, err)
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(getNodeAddress(2, 1))))
	requireNoError(t, err)
	t.Cleanup(func() { closeSocket(socket) })
	proxy := &testProxy{
		first:  &testNode{Transport: &Transport{nodeID: 0}, config: Config{ListenAddress: getNodeAddress(0, 1)}},
		second: listenNode(t, Config{ClusterID: genesis.ClusterID, NodeID: 2, PrivateKey: key, ListenAddress: getTestAddress().String()}),
	}
	proxy.sockets = map[*testNode]*net.UDPConn{proxy.first: socket, proxy.second: listenUDP(t)}
	entry := genesis.Nodes[0]
	entry.Address = proxy.sockets[proxy.second].LocalAddr().String()
	proxy.second.SetRoster([]wire.Node{entry})
	proxy.second.Start(func([]Message) {})
	go proxy.forwardDatagrams(proxy.first, proxy.second)
	go proxy.forwardDatagrams(proxy.second, proxy.first)
	return proxy
}

// sendPing makes peer send a datagram.
func (n *testNode) sendPing(peer *testNode) {
	n.mutex.Lock()
	n.enqueueFrame(n.peers[peer.nodeID], frame{kind: framePing})
	n.mutex.Unlock()
	n.flushReadyPeers()
}

func TestProcessExitsOnlyIfItsCounterHasGoneBack(t *testing.T) {
	c := startProcessCluster(t)
	connection := "--token-file token --timeout 60s --endpoints http://" + getNodeAddress(0, 0)
	c.runCommand("put key value %s", connection)
	proxy := c.replaceLastNode()
	peer := proxy.second
	proxy.disturbDatagrams()
	waitUntil(t, "many datagrams of node 0 were replayed", func() bool {
		peer.sendPing(proxy.first)
		return peer.GetCounters().Drops[DropReplay] > 2000 || c.nodes[0].hasExited()
	})
	if c.nodes[0].hasExited() {
		t.Fatalf("a healthy node has exited:\n%s", &c.nodes[0].stderr)
	}

	// A test cannot restore the memory of a process. It gives the peer the state that follows from that instead:
	// the peer has received a counter that node 0 has yet to reach.
	proxy.setFilter(nil)
	waitUntil(t, "node 0 exits", func() bool {
		peer.changeSession(proxy.first, func(s *session) { s.received.window.recordCounter(maxSendCount / 2) })
		peer.sendPing(proxy.first)
		return c.nodes[0].hasExited()
	})
	if exited := c.nodes[0]; exited.command.ProcessState.ExitCode() != 1 || !strings.Contains(exited.stderr.String(), "snapshot of its memory") {
		t.Fatalf("node 0 ended with %v, expected exit code 1 and the cause:\n%s", exited.command.ProcessState, &exited.stderr)
	}

	closeSocket(proxy.sockets[proxy.first])
	c.startNode(0)
	c.startNode(2)
	if value := c.runCommand("get key %s", connection); string(value) != "value" || c.nodes[1].hasExited() {
		t.Errorf("after the restart, the value is %q, and hasExited of node 1 is %t", value, c.nodes[1].hasExited())
	}
}
