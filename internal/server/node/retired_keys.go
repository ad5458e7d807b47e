package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// retiredKeysSuffix names the file with the Ed25519 seeds of the node's earlier keys, newest first.
	retiredKeysSuffix  = ".retired"
	maxRetiredKeyCount = 64
)

func loadRetiredKeys(keyPath string) (keys []ed25519.PrivateKey, _ error) {
	content, err := os.ReadFile(keyPath + retiredKeysSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	// A damaged seed gives a key that no peer asks for.
	for seed := range slices.Chunk(content[:len(content)-len(content)%ed25519.SeedSize], ed25519.SeedSize) {
		keys = append(keys, ed25519.NewKeyFromSeed(seed))
	}
	return keys, err
}

// retireKey keeps key, with which the node can authenticate itself to a peer that has missed the replacement.
func retireKey(keyPath string, key ed25519.PrivateKey) error {
	keys, err := loadRetiredKeys(keyPath)
	if err != nil {
		return err
	}
	content := key.Seed()
	for _, earlier := range keys[:min(len(keys), maxRetiredKeyCount-1)] {
		if !earlier.Equal(key) {
			content = append(content, earlier.Seed()...)
		}
	}
	if err := renameio.WriteFile(keyPath+retiredKeysSuffix, content, 0o600, renameio.WithTempDir(filepath.Dir(keyPath))); err != nil {
		return fmt.Errorf("store the retired key: %w", err)
	}
	return config.SyncParentDirectory(keyPath)
}

// applyRetiredKeys passes the retired keys to the transport.
func (k *keyFiles) applyRetiredKeys() {
	if keys, err := loadRetiredKeys(k.path); err != nil {
		k.logger.Warn("cannot read the retired keys, so a peer that missed a key replacement cannot authenticate this node", "error", err)
	} else if len(keys) > 0 {
		k.setRetiredKeys(keys)
	}
}
