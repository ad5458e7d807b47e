package tstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// membership identifies this process as a member of one group, and gives the parts of a group the node's services.
// A member's Raft ID is its index in nodes, plus one. Only isRetired ever changes.
type membership struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	config    *Config
	hooks     *Hooks

	descriptor *wire.Descriptor
	address    wire.GroupAddress
	nodes      []wire.NodeID
	selfIndex  int
	majority   int
	quorums    placement.Quorums
	openedAt   time.Duration

	// isRetired is set once a later epoch is known, and is never cleared.
	isRetired bool
}

func newMembership(endpoint *rpc.Endpoint, shards *directory.Directory, config *Config, hooks *Hooks, descriptor *wire.Descriptor) *membership {
	size := len(descriptor.Members)
	return &membership{
		endpoint: endpoint, directory: shards, config: config, hooks: hooks,
		descriptor: descriptor, address: descriptor.Group, nodes: descriptor.GetNodes(),
		selfIndex: descriptor.FindMember(endpoint.Self), majority: placement.GetMajority(size), openedAt: endpoint.Clock.Now(),
		quorums: placement.GetQuorums(size, cmp.Or(int(descriptor.RollbackLimit), getRollbackLimit(shards.Catalog.Roster))),
	}
}

// getRollbackLimit returns the k of the roster's full group size.
func getRollbackLimit(roster *directory.Roster) int {
	return placement.GetRollbackLimit(roster.GroupSize)
}

func (m *membership) markRetired() { m.isRetired = true }

func (m *membership) getAge() time.Duration { return m.endpoint.Clock.Now() - m.openedAt }

// hasListedDisk reports that this process runs on the disk that the descriptor lists for its node.
func (m *membership) hasListedDisk() bool {
	return m.descriptor.Members[m.selfIndex].Disk == m.endpoint.Disk.GetID()
}

// isEstablished reports the flag of the shard's newest descriptor, which is this group's until it retires.
func (m *membership) isEstablished() bool {
	return m.directory.GetDescriptor(m.address.Shard).IsEstablished
}

// checkLease returns a refusal if a reset that this node has not heard of may have replaced the group.
func (m *membership) checkLease() *wire.Refusal {
	if m.address.Shard == wire.SystemShard || m.hooks.HoldsLease(m.descriptor.CatalogVersion) {
		return nil
	}
	return &wire.Refusal{Reason: wire.RefusalUnavailable}
}

// notifyMembers sends body to every other member.
func (m *membership) notifyMembers(class wire.Class, body wire.Value) {
	for member, node := range m.nodes {
		if member != m.selfIndex {
			m.endpoint.Notify(node, class, body)
		}
	}
}

func excludeNodes(nodes []wire.NodeID, excluded ...wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool { return slices.Contains(excluded, node) })
}

// getRedirect returns the refusal for a request to a group of shard that this node does not serve.
func getRedirect(shards *directory.Directory, shard wire.ShardID) *wire.Refusal {
	refusal := &wire.Refusal{Reason: wire.RefusalWrongGroup}
	if shards.HasShard(shard) {
		refusal.Descriptor = shards.GetDescriptor(shard)
	}
	return refusal
}

func (m *membership) reportActiveMember() {
	if m.hooks.OnActiveMember != nil {
		m.hooks.OnActiveMember()
	}
}
