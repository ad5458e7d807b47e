package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/jorvik-press/shiftkv/internal/protocol/nodesteps"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// nextKeySuffix names the file of a key that is published, but not yet in use.
const nextKeySuffix = ".next"

// stepHost implements nodesteps.Host.
type stepHost struct {
	node  *Node
	agent *rosterAgent
}

func (h stepHost) IsReady() bool { return h.node.served.GetNodeStatus().IsReady }

func (h stepHost) AccessKeys(task func(nodesteps.KeyStore), done func()) {
	h.agent.keyTasks <- func() {
		task(h.agent)
		h.node.loop.Run(done)
	}
}

// keyFiles has the methods of nodesteps.KeyStore that concern the node's own keys. It keeps the transport's keys equal to the files.
type keyFiles struct {
	path           string
	logger         *slog.Logger
	privateKey     ed25519.PrivateKey
	setPrivateKey  func(ed25519.PrivateKey)
	setRetiredKeys func([]ed25519.PrivateKey)
}

func (k *keyFiles) GetKey() wire.PublicKey { return config.GetPublicKey(k.privateKey) }

func (k *keyFiles) CreateNextKey() (wire.PublicKey, error) {
	if err := os.Remove(k.path + nextKeySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return wire.PublicKey{}, err
	}
	return config.CreateKeyFile(k.path + nextKeySuffix)
}

func (k *keyFiles) HasNextKey(key wire.PublicKey) bool {
	_, err := k.loadNextKey(key)
	return err == nil
}

func (k *keyFiles) loadNextKey(expected wire.PublicKey) (ed25519.PrivateKey, error) {
	key, err := config.LoadKeyFile(k.path + nextKeySuffix)
	if err == nil && config.GetPublicKey(key) != expected {
		return nil, fmt.Errorf("%s does not have the key %s", k.path+nextKeySuffix, config.FormatPublicKey(expected))
	}
	return key, err
}

func (k *keyFiles) SwitchKey(key wire.PublicKey) error {
	if k.GetKey() != key {
		nextKey, err := k.loadNextKey(key)
		if err != nil {
			return err
		}
		if err := retireKey(k.path, k.privateKey); err != nil {
			return err
		}
		k.applyRetiredKeys()
		if err := os.Rename(k.path+nextKeySuffix, k.path); err != nil {
			return err
		}
		k.privateKey = nextKey
	}
	k.setPrivateKey(k.privateKey)
	return config.SyncParentDirectory(k.path)
}
