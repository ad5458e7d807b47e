// Package topology assigns nodes to machines, and addresses to nodes and clients.
package topology

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Every port is below 16384, so none is an ephemeral port. The nodes of one machine use consecutive ports
// from each base.
const (
	// MachinePort is for clock probes over UDP, and for the exchange of files over TCP.
	MachinePort        = 6999
	publicBasePort     = 7000
	FirstPeerPort      = 9000
	LastPeerPort       = FirstPeerPort + maxNodesPerMachine - 1
	adminBasePort      = 11000
	maxNodesPerMachine = 2000
)

// firstUnixGroupID is the Unix group ID of node 0 on several machines.
const firstUnixGroupID = 40000

// The second byte of the loopback addresses on one machine.
const (
	nodeNetwork = iota + 1
	adminNetwork
	clientNetwork
	attackerNetwork
)

// zoneShift is the position, in the second byte, of the zone index plus 1. An address without a zone has 0 there.
const zoneShift = 4

// sourceAddressCount is the number of loopback addresses of the clients, and of the attacker.
const sourceAddressCount = 4096

// Node is where one node runs and listens.
type Node struct {
	ID           wire.NodeID
	MachineIndex int
	// ZoneIndex is 0 in a run without zones.
	ZoneIndex int
	Public    netip.AddrPort
	Peer      netip.AddrPort
	Admin     netip.AddrPort
	// UnixGroupID identifies the outbound TCP connections of a node that shares its IP address with other
	// nodes. It is zero for a node that has its own address.
	UnixGroupID uint32
	// UsesTLS applies to the public listener.
	UsesTLS bool
}

// GetPublicURL returns the base URL of the node's listener for clients.
func (n Node) GetPublicURL() string {
	if n.UsesTLS {
		return "https://" + n.Public.String()
	}
	return "http://" + n.Public.String()
}

// GetAdminURL returns the base URL of the node's administration listener.
func (n Node) GetAdminURL() string { return "http://" + n.Admin.String() }

// Topology is the whole run, as seen from one machine.
type Topology struct {
	// Nodes is indexed by node ID.
	Nodes []Node
	// ZoneCount is 0 in a run without zones.
	ZoneCount int
	// Machines is empty for a run on one machine.
	Machines     []netip.Addr
	MachineIndex int
	// LoadMachineCount machines generate the load. LoadIndex is this machine's index among them, or -1.
	LoadMachineCount, LoadIndex int
	// FloodMachineCount and FloodIndex are the same for the floods.
	FloodMachineCount, FloodIndex int
}

// MachineRoles lists the machines of a run. A machine's index counts through the lists in this order.
type MachineRoles struct {
	// Nodes share the nodes that have no machine of their own, round-robin.
	Nodes []netip.Addr
	// Targets run one node each, from node 0.
	Targets []netip.Addr
	// Load send the legitimate load. The default is Nodes.
	Load []netip.Addr
	// Flood send the floods. The default is the machines that send the load.
	Flood []netip.Addr
}

// NewSingleMachine gives each of nodeCount nodes its own loopback address.
func NewSingleMachine(nodeCount int) Topology {
	topology := Topology{LoadMachineCount: 1, FloodMachineCount: 1}
	for index := range nodeCount {
		address := getLoopbackAddress(nodeNetwork, index)
		topology.Nodes = append(topology.Nodes, Node{
			ID:     wire.NodeID(index),
			Public: netip.AddrPortFrom(address, publicBasePort),
			Peer:   netip.AddrPortFrom(address, FirstPeerPort),
			Admin:  netip.AddrPortFrom(getLoopbackAddress(adminNetwork, index), adminBasePort),
		})
	}
	return topology
}

// NewMultiMachine assigns nodeCount nodes to the machines of roles.
func NewMultiMachine(nodeCount int, roles MachineRoles, machineIndex int) (Topology, error) {
	machines, sharedCount := slices.Concat(roles.Nodes, roles.Targets, roles.Load, roles.Flood), nodeCount-len(roles.Targets)
	if len(roles.Nodes) == 0 || sharedCount < len(roles.Nodes) || sharedCount > maxNodesPerMachine*len(roles.Nodes) {
		return Topology{}, fmt.Errorf("%d nodes on %d machines, expected 1 to %d nodes on each machine",
			sharedCount, len(roles.Nodes), maxNodesPerMachine)
	}
	if machineIndex < 0 || machineIndex >= len(machines) {
		return Topology{}, fmt.Errorf("machine index is %d, expected 0 to %d", machineIndex, len(machines)-1)
	}
	for index, address := range machines {
		if slices.Index(machines, address) != index {
			return Topology{}, fmt.Errorf("machine %v is listed twice", address)
		}
	}
	if len(roles.Load) == 0 {
		roles.Load = roles.Nodes
	}
	if len(roles.Flood) == 0 {
		roles.Flood = roles.Load
	}
	topology := Topology{
		Machines: machines, MachineIndex: machineIndex,
		LoadMachineCount: len(roles.Load), LoadIndex: slices.Index(roles.Load, machines[machineIndex]),
		FloodMachineCount: len(roles.Flood), FloodIndex: slices.Index(roles.Flood, machines[machineIndex]),
	}
	for index := range nodeCount {
		hostIndex, portOffset := len(roles.Nodes)+index, uint16(0)
		if sharedIndex := index - len(roles.Targets); sharedIndex >= 0 {
			hostIndex, portOffset = sharedIndex%len(roles.Nodes), uint16(sharedIndex/len(roles.Nodes))
		}
		topology.Nodes = append(topology.Nodes, Node{
			ID:           wire.NodeID(index),
			MachineIndex: hostIndex,
			Public:       netip.AddrPortFrom(machines[hostIndex], publicBasePort+portOffset),
			Peer:         netip.AddrPortFrom(machines[hostIndex], FirstPeerPort+portOffset),
			Admin:        netip.AddrPortFrom(getLoopbackAddress(0, 0), adminBasePort+portOffset),
			UnixGroupID:  uint32(firstUnixGroupID + index),
		})
	}
	return topology, nil
}

// ResolveHosts returns the first IPv4 address of each host name or address.
func ResolveHosts(ctx context.Context, hosts []string) ([]netip.Addr, error) {
	addresses := make([]netip.Addr, len(hosts))
	for index, host := range hosts {
		results, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, fmt.Errorf("resolve machine %q: %w", host, err)
		}
		addresses[index] = results[0].Unmap()
	}
	return addresses, nil
}

// EnableTLS returns a copy in which every public listener uses TLS.
func (t Topology) EnableTLS() Topology {
	t.Nodes = slices.Clone(t.Nodes)
	for index := range t.Nodes {
		t.Nodes[index].UsesTLS = true
	}
	return t
}

// AssignZones returns a copy of a single machine's topology in which each node has an address in its zone.
// nodeZones is indexed by node ID, and includes every zone.
func (t Topology) AssignZones(nodeZones []int) Topology {
	t.Nodes = slices.Clone(t.Nodes)
	for index, zone := range nodeZones {
		node, address := &t.Nodes[index], getLoopbackAddress(getZoneBits(zone)|nodeNetwork, index)
		node.ZoneIndex, node.Public, node.Peer = zone, netip.AddrPortFrom(address, node.Public.Port()), netip.AddrPortFrom(address, node.Peer.Port())
		t.ZoneCount = max(t.ZoneCount, zone+1)
	}
	return t
}

// GetZonePrefix returns the addresses of a zone's nodes and clients.
func GetZonePrefix(zone int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, getZoneBits(zone)}), 16-zoneShift)
}

func getZoneBits(zone int) byte { return byte(zone+1) << zoneShift }

// IsMultiMachine reports whether the run has a machine list and a fixed schedule.
func (t Topology) IsMultiMachine() bool { return len(t.Machines) > 0 }

// ListMachineAddresses returns the MachinePort of each machine.
func (t Topology) ListMachineAddresses() (addresses []netip.AddrPort) {
	for _, machine := range t.Machines {
		addresses = append(addresses, netip.AddrPortFrom(machine, MachinePort))
	}
	return addresses
}

// IsLocal reports whether the node runs on this machine.
func (t Topology) IsLocal(id wire.NodeID) bool { return t.Nodes[id].MachineIndex == t.MachineIndex }

// GetLocalNodes returns the nodes that run on this machine.
func (t Topology) GetLocalNodes() []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return !t.IsLocal(node.ID) })
}

// GetNodesOfOneMachine returns the nodes on the machine of the last node, or none in a run on one machine.
func (t Topology) GetNodesOfOneMachine() (ids []wire.NodeID) {
	for _, node := range t.Nodes {
		if t.IsMultiMachine() && node.MachineIndex == t.Nodes[len(t.Nodes)-1].MachineIndex {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// GetPublicURLs returns the endpoint list of the clients, indexed by node ID.
func (t Topology) GetPublicURLs() []string {
	urls := make([]string, len(t.Nodes))
	for index, node := range t.Nodes {
		urls[index] = node.GetPublicURL()
	}
	return urls
}

// GetClientAddresses returns the source addresses of the legitimate clients of each zone, or one list in a run without
// zones. That is empty on several machines, where the kernel chooses the address.
func (t Topology) GetClientAddresses() [][]netip.Addr {
	if t.ZoneCount == 0 {
		return [][]netip.Addr{t.getSourceAddresses(clientNetwork)}
	}
	addresses := make([][]netip.Addr, t.ZoneCount)
	for zone := range addresses {
		addresses[zone] = t.getSourceAddresses(getZoneBits(zone) | clientNetwork)
	}
	return addresses
}

// GetAttackerAddresses returns the source addresses of the attacker's reads, which are in no zone.
func (t Topology) GetAttackerAddresses() []netip.Addr { return t.getSourceAddresses(attackerNetwork) }

// GetAttackerPrefix returns the leading bytes that all of the attacker's addresses have in common.
func GetAttackerPrefix() []byte { return []byte{127, attackerNetwork} }

func (t Topology) getSourceAddresses(network byte) []netip.Addr {
	if t.IsMultiMachine() {
		return nil
	}
	addresses := make([]netip.Addr, sourceAddressCount)
	for index := range addresses {
		addresses[index] = getLoopbackAddress(network, index)
	}
	return addresses
}

func getLoopbackAddress(network byte, index int) netip.Addr {
	const hostsPerSubnet = 250
	return netip.AddrFrom4([4]byte{127, network, byte(index / hostsPerSubnet), byte(index%hostsPerSubnet + 1)})
}
