package sim

import (
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/nodesteps"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	rosterPollInterval = 500 * time.Millisecond
	// keyFileDelay is the time from a change of the key files until the protocol code learns of it. A crash may come in between.
	keyFileDelay = 20 * time.Millisecond
)

// clusterFile is the part of a node's cluster file that follows the roster.
type clusterFile struct {
	nodes   []wire.Node
	version wire.Version
}

// pollRostersPeriodically updates the cluster file of each node, as the roster agent of a server does.
func (c *Cluster) pollRostersPeriodically() {
	for _, target := range c.nodes {
		target.machine.Submit(func() {
			status := target.protocol.GetNodeStatus()
			if status.CatalogVersion > max(1, target.clusterFile.version) {
				target.clusterFile = clusterFile{status.Nodes, status.CatalogVersion}
			}
		})
	}
	c.Schedule(rosterPollInterval, c.pollRostersPeriodically)
}

// stepHost implements nodesteps.Host and nodesteps.KeyStore for one process.
type stepHost struct {
	node        *node
	environment env.Env
}

func (h stepHost) IsReady() bool { return h.node.protocol.GetNodeStatus().IsReady }

func (h stepHost) AccessKeys(task func(nodesteps.KeyStore), done func()) {
	task(h)
	h.environment.Clock.RunAfter(keyFileDelay, done)
}

func (h stepHost) GetKey() wire.PublicKey { return h.node.publicKey }

func (h stepHost) CreateNextKey() (wire.PublicKey, error) {
	binary.BigEndian.PutUint64(h.node.nextKey[:], h.environment.Random.Uint64())
	return h.node.nextKey, nil
}

func (h stepHost) HasNextKey(key wire.PublicKey) bool { return h.node.nextKey == key }

func (h stepHost) SwitchKey(key wire.PublicKey) error {
	h.node.publicKey = key
	return nil
}

func (h stepHost) SaveKeys(catalog api.Catalog) {
	if catalog.Version > h.node.clusterFile.version {
		h.node.clusterFile = clusterFile{catalog.Nodes, catalog.Version}
	}
}

// GetPublicKey returns the key in the key file of a node.
func (c *Cluster) GetPublicKey(id wire.NodeID) wire.PublicKey { return c.nodes[id].publicKey }
