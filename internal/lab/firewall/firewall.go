// Package firewall drops the packets of attacked nodes with nftables rules in a table of its own.
package firewall

import (
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

const tableName = "shiftkv_lab"

// maxElementsPerMessage keeps an element list below the 64 KiB limit of a netlink attribute.
const maxElementsPerMessage = 1000

// maxTransactionSize is the size of the socket's send buffer, which must hold a whole transaction. A block takes
// about 100 bytes, so the default of 208 KiB would allow about 2,200.
const maxTransactionSize = 4 << 20

// Block drops DropPercent of those packets of Node that Mode selects.
type Block struct {
	Node        topology.Node
	Mode        scenario.AttackMode
	DropPercent int
}

// Firewall owns one nftables table. It is not safe for concurrent use.
//
// Packets are dropped on input, also those that a blocked node sends, because a drop on output makes a UDP
// send fail with EPERM, and the sender would learn of the block. So every machine applies every block.
type Firewall struct {
	connection *nftables.Conn
	table      *nftables.Table
	input      *nftables.Chain
	output     *nftables.Chain
	peerLoss   *nftables.Chain
	// These precede all other chains. A queue on output would make a send fail when it is full.
	sourceLink, destinationLink *nftables.Chain
	// zoneDelay follows all other chains, so that it queues no packet that they drop.
	zoneIsolation, zoneDelay *nftables.Chain
	sets                     map[ruleKey]*nftables.Set
}

// Open creates the table with no rules. It replaces a table that a killed run left behind.
func Open() (*Firewall, error) {
	// Closing a netfilter socket waits for the kernel's deferred work, so one socket serves all updates.
	connection, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		return socket.SetWriteBuffer(maxTransactionSize)
	}))
	if err != nil {
		return nil, fmt.Errorf("connect to nftables: %w", err)
	}
	table := &nftables.Table{Family: nftables.TableFamilyIPv4, Name: tableName}
	connection.AddTable(table)
	connection.DelTable(table)
	connection.AddTable(table)
	addChain := func(name string, hook *nftables.ChainHook, priority *nftables.ChainPriority) *nftables.Chain {
		return connection.AddChain(&nftables.Chain{
			Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: priority,
		})
	}
	firewall := &Firewall{
		connection: connection, table: table, sets: map[ruleKey]*nftables.Set{},
		input:    addChain("input", nftables.ChainHookInput, nftables.ChainPriorityFilter),
		output:   addChain("output", nftables.ChainHookOutput, nftables.ChainPriorityFilter),
		peerLoss: addChain("peer_loss", nftables.ChainHookInput, nftables.ChainPriorityFilter),

		sourceLink:      addChain("source_link", nftables.ChainHookPrerouting, nftables.ChainPriorityMangle),
		destinationLink: addChain("destination_link", nftables.ChainHookInput, nftables.ChainPriorityMangle),

		// The isolation follows the delay, so it also drops the packets in transit. Otherwise every zone would get the last
		// entries of a lost leader, and no read would wait for an election.
		zoneDelay:     addChain("zone_delay", nftables.ChainHookInput, nftables.ChainPrioritySecurity),
		zoneIsolation: addChain("zone_isolation", nftables.ChainHookInput, nftables.ChainPriorityRef(*nftables.ChainPrioritySecurity+1)),
	}
	if err := connection.Flush(); err != nil {
		_ = connection.CloseLasting()
		return nil, fmt.Errorf("create nftables table %s, which needs CAP_NET_ADMIN: %w", tableName, err)
	}
	return firewall, nil
}

// SetBlocks replaces all rules in one transaction.
func (f *Firewall) SetBlocks(blocks []Block) error {
	f.connection.FlushChain(f.input)
	f.connection.FlushChain(f.output)
	for key, elements := range groupElements(blocks) {
		set, err := f.fillSet(key, elements)
		if err != nil {
			return fmt.Errorf("fill nftables set %s: %w", key.getSetName(), err)
		}
		chain := f.input
		if key.selector == selectStreamsByGroup {
			chain = f.output
		}
		f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: key.buildExpressions(set)})
	}
	if err := f.connection.Flush(); err != nil {
		return fmt.Errorf("apply nftables rules for %d blocks: %w", len(blocks), err)
	}
	return nil
}

// StartPeerLoss drops dropPercent of all packets between nodes, independently of the blocks, until Close.
func (f *Firewall) StartPeerLoss(dropPercent int) error {
	// A datagram has a peer port at both ends, and a TCP segment at one.
	for _, match := range [][]expr.Any{
		matchPeerPort(unix.IPPROTO_UDP, destinationPortOffset),
		matchPeerPort(unix.IPPROTO_TCP, destinationPortOffset),
		matchPeerPort(unix.IPPROTO_TCP, sourcePortOffset),
	} {
		expressions := append(slices.Concat(match, matchRandomly(dropPercent)), &expr.Verdict{Kind: expr.VerdictDrop})
		f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: f.peerLoss, Exprs: expressions})
	}
	if err := f.connection.Flush(); err != nil {
		return fmt.Errorf("apply nftables rules for a peer loss of %d%%: %w", dropPercent, err)
	}
	return nil
}

func (f *Firewall) fillSet(key ruleKey, elements []nftables.SetElement) (*nftables.Set, error) {
	set, exists := f.sets[key]
	if exists {
		f.connection.FlushSet(set)
	} else {
		set = &nftables.Set{Table: f.table, Name: key.getSetName(), KeyType: key.getKeyType()}
		if err := f.connection.AddSet(set, nil); err != nil {
			return nil, err
		}
		f.sets[key] = set
	}
	for chunk := range slices.Chunk(elements, maxElementsPerMessage) {
		if err := f.connection.SetAddElements(set, chunk); err != nil {
			return nil, err
		}
	}
	return set, nil
}

// Close removes the table.
func (f *Firewall) Close() error {
	f.connection.DelTable(f.table)
	if err := f.connection.Flush(); err != nil {
		_ = f.connection.CloseLasting()
		return fmt.Errorf("remove nftables table %s: %w", tableName, err)
	}
	return f.connection.CloseLasting()
}
