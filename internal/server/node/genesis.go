package node

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// firstTokenHolder is the holder of the token that a cluster is created with.
const firstTokenHolder = "cluster-init"

// GenesisOptions are the settings of a new cluster. A zero field selects its default.
type GenesisOptions struct {
	EpochDuration    time.Duration
	RelocationPeriod time.Duration
	ShardCount       int
	Faults           placement.Faults
}

// NewGenesis creates a cluster under a random ID. Each node's ID is its index in roster. token is the secret
// of the cluster's first token, which has every role.
func NewGenesis(roster []config.RosterEntry, options GenesisOptions) (genesis wire.Genesis, token string, err error) {
	if err := options.Validate(len(roster)); err != nil {
		return wire.Genesis{}, "", err
	}
	var clusterID wire.ClusterID
	_, _ = rand.Read(clusterID[:]) // crypto/rand.Read never fails.
	token = auth.NewSecret(fmt.Sprintf("%x", clusterID))
	now := wire.NewTimestamp(time.Now())
	genesis = wire.Genesis{
		ClusterID:  clusterID,
		CreatedAt:  now,
		ShardCount: cmp.Or(options.ShardCount, placement.GetShardCount(len(roster))),
		Tokens:     []wire.Token{{Hash: auth.HashSecret(token), Roles: wire.AllRoles, Holder: firstTokenHolder, CreatedAt: now}},
		Settings: wire.Settings{
			Format:           wire.FormatVersion,
			EpochDuration:    cmp.Or(options.EpochDuration, config.DefaultEpochDuration),
			RelocationPeriod: cmp.Or(options.RelocationPeriod, config.DefaultRelocationPeriod),
		},
	}
	// A cluster that replaces another must not repeat its entity tags.
	genesis.FirstVersion = genesis.GetGenerationStart(wire.Generation(publicapi.GetClockGeneration(now.ToTime())))
	for index, entry := range roster {
		genesis.Nodes = append(genesis.Nodes, entry.ToNode(wire.NodeID(index)))
	}
	genesis.Settings = options.Faults.ApplyTo(genesis.Settings)
	dimensions := placement.NewZoneSizes(genesis.Nodes).GetDimensions(genesis.ShardCount)
	return genesis, token, cmp.Or(config.CheckAddressFamily(genesis.Nodes), config.CheckZoneSpellings(nil, genesis.Nodes), dimensions.CheckFaults(options.Faults))
}

// Validate checks the options for a cluster of nodeCount nodes.
func (options GenesisOptions) Validate(nodeCount int) error {
	switch {
	case nodeCount < 1 || nodeCount > config.MaxNodeCount:
		return fmt.Errorf("the node count is %d, expected 1 to %d", nodeCount, config.MaxNodeCount)
	case options.ShardCount < 0 || options.ShardCount > config.MaxShardCount:
		return fmt.Errorf("the shard count is %d, expected 1 to %d", options.ShardCount, config.MaxShardCount)
	case options.EpochDuration != 0 && options.EpochDuration < config.MinEpochDuration:
		return fmt.Errorf("the epoch is %v, expected at least %v", options.EpochDuration, config.MinEpochDuration)
	case options.RelocationPeriod != 0 && options.RelocationPeriod < config.MinRelocationPeriod:
		return fmt.Errorf("the relocation period is %v, expected at least %v", options.RelocationPeriod, config.MinRelocationPeriod)
	}
	return nil
}
