package directory

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Origin is the directory of a new cluster. The directories that are loaded from one Origin share its memory until they
// change, so they must run on one goroutine.
type Origin struct {
	catalog     *Catalog
	descriptors []*wire.Descriptor
}

// NewOrigin derives the first catalog and the first groups from genesis.
func NewOrigin(genesis *wire.Genesis, sizes Sizes) *Origin {
	catalog := &Catalog{Version: genesisVersion, tuning: sizes, shards: genesis.ShardCount, genesisNodes: genesis.Nodes}
	for _, token := range genesis.Tokens {
		catalog.genesisTokens = append(catalog.genesisTokens, token.Hash)
	}
	for _, record := range GetGenesisRecords(genesis) {
		catalog.records.Set(record.Key, record)
	}
	catalog.decodeSettings()
	catalog.rebuildRoster()
	origin := &Origin{catalog: catalog}
	for shard := range genesis.ShardCount + 1 {
		origin.descriptors = append(origin.descriptors, DrawGenesisGroup(genesis, catalog.Roster, wire.ShardID(shard)))
	}
	return origin
}

func (o *Origin) copyCatalog(endpoint *rpc.Endpoint) *Catalog {
	catalog := *o.catalog
	catalog.endpoint, catalog.records = endpoint, *o.catalog.records.Copy()
	return &catalog
}
