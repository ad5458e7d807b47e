// Package directory keeps each node's copy of the catalog and of the shards' descriptors, and spreads both
// by gossip. Everything in it is committed, but may be stale: a stale entry costs a hop, never an answer.
package directory

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const descriptorDiskPrefix = 'd'

// Directory holds the newest known descriptor of each shard.
//
// A descriptor is written to the disk before any effect of learning it, and writes are ordered. So a node
// that has deleted a group still knows a newer epoch after any crash, and never opens that group again.
type Directory struct {
	Catalog *Catalog
	// OnChange runs after a newer descriptor was learned. source is the node that sent it.
	OnChange func(descriptor *wire.Descriptor, source wire.NodeID)
	// OnFork runs when a descriptor proves that shard has had two groups in one epoch.
	OnFork func(shard wire.ShardID)

	endpoint     *rpc.Endpoint
	origin       *Origin
	entries      []*entry
	histories    []groupHistory
	catalogFetch *rpc.Race
	nextRefresh  time.Duration
	refreshes    hedging.Limiter
	createdAt    wire.Timestamp
	requests     rotationRequests
	beacon       beaconRecord
}

// Load reads the directory from the disk, over the origin. genesis differs from that of the origin at most in its later roster.
func (o *Origin) Load(endpoint *rpc.Endpoint, genesis *wire.Genesis) (*Directory, error) {
	catalog := o.copyCatalog(endpoint)
	d := &Directory{
		Catalog: catalog, endpoint: endpoint, createdAt: genesis.CreatedAt, histories: make([]groupHistory, genesis.ShardCount+1),
		origin: o, entries: make([]*entry, genesis.ShardCount+1),
	}
	d.requests.clock = endpoint.Clock
	catalog.onChange = func() {
		d.observeSettings()
		d.learnResetGroups()
	}
	o.loadCount++
	for _, first := range o.firstEntries {
		d.storeEntry(first)
	}
	if err := catalog.load(genesis); err != nil {
		return nil, err
	}
	d.observeSettings()
	return d, endpoint.Disk.Scan([]byte{descriptorDiskPrefix}, func(key, value []byte) error {
		descriptor := new(wire.Descriptor)
		if err := wire.DecodeDiskRecord(value, descriptor); err != nil {
			return fmt.Errorf("directory record %x: %w", key, err)
		}
		if !d.isValid(descriptor) {
			return fmt.Errorf("directory record %x does not fit a cluster of %d shards", key, genesis.ShardCount)
		}
		d.storeEntry(o.getEntry(descriptor))
		return nil
	})
}

func (d *Directory) observeSettings() {
	d.endpoint.LearnFormat(d.Catalog.Settings.Format)
	d.requests.observeSettings(d.Catalog.Settings)
}

// NewGenesisRoster returns the roster of a new cluster with the default sizes.
func NewGenesisRoster(genesis *wire.Genesis) *Roster {
	roster := &Roster{Nodes: genesis.Nodes}
	roster.computePlacement(genesis.ShardCount)
	return roster
}

// DrawGenesisGroup derives a shard's first group from the cluster ID, so every node computes the same one.
// That group is not secret, and rotates as soon as it has a leader. No process has incarnation zero, so
// its members start by recovering.
func DrawGenesisGroup(genesis *wire.Genesis, roster *Roster, shard wire.ShardID) *wire.Descriptor {
	var key [32]byte
	binary.BigEndian.PutUint16(key[copy(key[:], genesis.ClusterID[:]):], uint16(shard))
	random := rand.New(rand.NewChaCha8(key))
	descriptor := &wire.Descriptor{
		Group: wire.GroupAddress{Shard: shard, Epoch: 1, ID: wire.GroupID(random.Uint64())}, DrawnAt: genesis.CreatedAt,
		Order: wire.DrawOrder{Format: genesis.Settings.Format},
	}
	for len(descriptor.Members) < roster.GroupSize {
		if node := roster.Nodes[random.IntN(len(roster.Nodes))]; descriptor.FindMember(node.ID) < 0 {
			descriptor.Members = append(descriptor.Members, wire.Member{Node: node.ID, Disk: node.PublicKeys[0].GetInitialDiskID()})
		}
	}
	return descriptor
}

// GetShardCount returns the number of data shards.
func (d *Directory) GetShardCount() int { return len(d.entries) - 1 }

// HasShard reports whether shard is the system shard or a data shard.
func (d *Directory) HasShard(shard wire.ShardID) bool { return int(shard) < len(d.entries) }

// GetDescriptor returns the newest known descriptor of shard, which must exist.
func (d *Directory) GetDescriptor(shard wire.ShardID) *wire.Descriptor {
	return d.entries[shard].descriptor
}

// GetMembers returns the node IDs of that descriptor. The caller must not modify them.
func (d *Directory) GetMembers(shard wire.ShardID) []wire.NodeID { return d.entries[shard].members }

func (d *Directory) isValid(descriptor *wire.Descriptor) bool {
	return descriptor != nil && d.HasShard(descriptor.Group.Shard) && descriptor.HasDistinctMembers()
}

func (d *Directory) storeEntry(stored *entry) {
	d.entries[stored.descriptor.Group.Shard] = stored
	d.recordGroups(stored.descriptor)
}

// Learn records a committed descriptor from source. If the known one is newer, it sends that to source.
func (d *Directory) Learn(descriptor *wire.Descriptor, source wire.NodeID) {
	if !d.isValid(descriptor) {
		return
	}
	shard := descriptor.Group.Shard
	known := d.entries[shard].descriptor
	if d.IsFork(descriptor.Group) || d.IsFork(descriptor.Predecessor) || descriptor.ContradictsRecoveries(known) {
		defer d.OnFork(shard)
	}
	// Only a node that has seen the skipped epochs can tell whether descriptor descends from known.
	if descriptor.Predecessor.Epoch > known.Group.Epoch && known.Group.Epoch > 1 {
		d.Announce(shard, source)
	}
	switch {
	case descriptor.GetRevision() > known.GetRevision():
		learned := d.origin.getEntry(descriptor)
		d.storeEntry(learned)
		d.endpoint.Disk.Write(learned.diskWrite, nil)
		d.OnChange(learned.descriptor, source)
	case descriptor.GetRevision() < known.GetRevision():
		d.Announce(shard, source)
	}
}

// learnResetGroups learns the descriptors that the catalog has committed in place of lost groups.
func (d *Directory) learnResetGroups() {
	d.Catalog.visitRecords(resetKeyPrefix, func(record wire.Record) {
		if descriptor := new(wire.Descriptor); decodeRecord(record, descriptor) && descriptor.IsReset() && descriptor.Group.Shard != wire.SystemShard {
			d.Learn(descriptor, d.endpoint.Self)
		}
	})
}

// Announce sends the descriptor of shard to nodes.
func (d *Directory) Announce(shard wire.ShardID, nodes ...wire.NodeID) {
	update := &wire.DirectoryUpdate{Descriptors: []*wire.Descriptor{d.entries[shard].descriptor}, CatalogVersion: d.Catalog.Version}
	for _, node := range nodes {
		if node != d.endpoint.Self {
			d.endpoint.Notify(node, wire.ClassBackground, update)
		}
	}
}

// GetPlacementBounds returns the range from the creation of the cluster to the present.
func (d *Directory) GetPlacementBounds() wire.PlacementBounds {
	// The creation time may come from a wrong clock too. Timestamp zero would mean that nothing is placed.
	bounds := wire.PlacementBounds{Earliest: 1, Latest: d.endpoint.GetUnverifiedTimestamp().Add(wire.MaxClockSkew)} //nolint:forbidigo // Epochs prove a relocation, and these times only order it.
	bounds.Earliest = bounds.Correct(d.createdAt)
	return bounds
}
