package directory

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Origin is the directory of a new cluster. The directories that are loaded from one Origin share its memory until they
// change, and the descriptors that they learn. They must run on one goroutine, as the nodes of a simulation do.
type Origin struct {
	catalog *Catalog
	// firstEntries and recentEntries are indexed by shard. The latter has the last retainedEntryCount learned descriptors,
	// if several directories share them.
	firstEntries  []*entry
	recentEntries [][]*entry
	loadCount     int
}

// retainedEntryCount covers the revisions of one shard that gossip spreads at one time.
const retainedEntryCount = 4

// entry is an immutable descriptor, with what follows from it.
type entry struct {
	descriptor *wire.Descriptor
	members    []wire.NodeID
	// diskWrite stores descriptor.
	diskWrite []env.Mutation
}

func newEntry(descriptor *wire.Descriptor, diskValue []byte) *entry {
	key := binary.BigEndian.AppendUint16([]byte{descriptorDiskPrefix}, uint16(descriptor.Group.Shard))
	return &entry{descriptor, descriptor.GetNodes(), []env.Mutation{{Key: key, Value: diskValue}}}
}

// getEntry returns the entry of descriptor, or an equal one that another directory has learned.
func (o *Origin) getEntry(descriptor *wire.Descriptor) *entry {
	diskValue, recent := wire.EncodeDiskRecord(descriptor), &o.recentEntries[descriptor.Group.Shard]
	if index := slices.IndexFunc(*recent, func(known *entry) bool { return bytes.Equal(known.diskWrite[0].Value, diskValue) }); index >= 0 {
		return (*recent)[index]
	}
	created := newEntry(descriptor, diskValue)
	if o.loadCount > 1 {
		*recent = append([]*entry{created}, (*recent)[:min(len(*recent), retainedEntryCount-1)]...)
	}
	return created
}

// NewOrigin derives the first catalog and the first groups from genesis.
func NewOrigin(genesis *wire.Genesis, sizes Sizes) *Origin {
	catalog := &Catalog{Version: genesisVersion, tuning: sizes, shards: genesis.ShardCount, genesisNodes: genesis.Nodes, createOnlyPrefixes: newCreateOnlyIndex()}
	for _, token := range genesis.Tokens {
		catalog.genesisTokens = append(catalog.genesisTokens, token.Hash)
	}
	for _, record := range GetGenesisRecords(genesis) {
		catalog.setRecord(record)
	}
	catalog.decodeSettings()
	catalog.rebuildRoster()
	origin := &Origin{catalog: catalog, recentEntries: make([][]*entry, genesis.ShardCount+1)}
	for shard := range genesis.ShardCount + 1 {
		origin.firstEntries = append(origin.firstEntries, newEntry(DrawGenesisGroup(genesis, catalog.Roster, wire.ShardID(shard)), nil))
	}
	return origin
}

func (o *Origin) copyCatalog(endpoint *rpc.Endpoint) *Catalog {
	catalog := *o.catalog
	catalog.endpoint, catalog.records, catalog.createOnlyPrefixes = endpoint, *o.catalog.records.Copy(), o.catalog.createOnlyPrefixes.Copy()
	return &catalog
}
