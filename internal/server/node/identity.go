package node

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// identity is what a node reads from its key file and its cluster file.
type identity struct {
	privateKey ed25519.PrivateKey
	genesis    wire.Genesis
	self       wire.Node
	moves      addressMoves
	// addresses is peer_addresses or, without that setting, the pending ones of moves.
	addresses config.PeerAddresses
}

func loadIdentity(configuration config.Node) (identity, error) {
	privateKey, err := config.LoadKeyFile(configuration.KeyFile)
	if err != nil {
		return identity{}, fmt.Errorf("key_file: %w", err)
	}
	genesis, err := config.LoadGenesis(configuration.ClusterFile)
	if err != nil {
		return identity{}, fmt.Errorf("cluster_file: %w", err)
	}
	self, exists := FindRosterEntry(genesis, privateKey, configuration.KeyFile)
	if !exists {
		return identity{}, fmt.Errorf(`no node in %s has the public key %s of %s: unless the node was removed, copy the output of "shiftkv cluster export" there`,
			configuration.ClusterFile, config.FormatPublicKey(config.GetPublicKey(privateKey)), configuration.KeyFile)
	}
	moves, err := loadAddressMoves(configuration.ClusterFile, genesis.ClusterID, self.ID)
	if err != nil {
		return identity{}, err
	}
	if len(configuration.PeerAddresses) == 0 {
		configuration.PeerAddresses = moves.getPendingAddresses(config.GetLatestRoster(genesis))
	}
	self.Address = configuration.PeerAddresses.GetAddress(self)
	if configuration.PeerAddresses != nil {
		if err := config.CheckAddressFamily(configuration.PeerAddresses.ApplyToRoster(config.GetLatestRoster(genesis))); err != nil {
			return identity{}, fmt.Errorf("peer_addresses: %w", err)
		}
	}
	return identity{privateKey, genesis, self, moves, configuration.PeerAddresses}, nil
}

// FindRosterEntry returns the node of the newest roster of a cluster file that has privateKey, which is stored at keyPath,
// or else one of its retired keys. The file may be older than the node's last key, such as the one from "node add".
func FindRosterEntry(genesis wire.Genesis, privateKey ed25519.PrivateKey, keyPath string) (_ wire.Node, exists bool) {
	for _, publicKey := range append([]wire.PublicKey{config.GetPublicKey(privateKey)}, listRetiredPublicKeys(keyPath)...) {
		for _, entry := range config.GetLatestRoster(genesis) {
			if slices.Contains(entry.PublicKeys, publicKey) {
				return entry, true
			}
		}
	}
	return wire.Node{}, false
}

func listRetiredPublicKeys(keyPath string) (publicKeys []wire.PublicKey) {
	retiredKeys, _ := loadRetiredKeys(keyPath) // The roster agent reports the error.
	for _, key := range retiredKeys {
		publicKeys = append(publicKeys, config.GetPublicKey(key))
	}
	return publicKeys
}
