package nodesteps

import (
	"errors"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var (
	errReplaced       = errors.New("the roster entry does not have this node's key, so another node has replaced it")
	errStreamsBlocked = errors.New("this node does not join, because it reaches the active nodes over UDP but not over TCP")
)

// KeyStore is what a node keeps outside its data directory: the key in use, the next key, and the cluster file. Each
// change is durable on return.
type KeyStore interface {
	// GetKey returns the key in use.
	GetKey() wire.PublicKey
	// CreateNextKey replaces the next key by a new one.
	CreateNextKey() (wire.PublicKey, error)
	// HasNextKey reports whether key is the next key.
	HasNextKey(key wire.PublicKey) bool
	// SwitchKey retires the key in use and uses key, which is the next key or already in use.
	SwitchKey(key wire.PublicKey) error
	// SaveKeys stores the roster of catalog in the cluster file. No step depends on that, so it reports its own errors.
	SaveKeys(catalog api.Catalog)
}

// PerformStep does the local part of the next step of self, and returns the entry with the keys and steps to commit.
//
// A crash may follow any statement. The invariant is that the key in use is in the catalog, and that the cluster file
// has it or a retired key. So the node can always start, even with an empty data directory.
func PerformStep(keys KeyStore, catalog api.Catalog, self wire.Node) (wire.Node, error) {
	if !slices.Contains(self.PublicKeys, keys.GetKey()) {
		return self, errReplaced
	}
	step, newKey := self.PendingSteps.GetNext(), self.PublicKeys[len(self.PublicKeys)-1]
	// An attempt to publish may commit after a later attempt has overwritten its key.
	if step == wire.StepPublishKey || step != wire.StepJoin && keys.GetKey() != newKey && !keys.HasNextKey(newKey) {
		return publishKey(keys, self)
	}
	if step == wire.StepSaveKeys || step == wire.StepSwitchKey && self.PendingSteps.HasJoin() {
		keys.SaveKeys(catalog)
	}
	if self.PendingSteps &^= step; step == wire.StepSwitchKey {
		self.PublicKeys = []wire.PublicKey{newKey}
		return self, keys.SwitchKey(newKey)
	}
	return self, nil
}

// publishKey never reuses the key of an earlier attempt, which may be older than the request.
func publishKey(keys KeyStore, self wire.Node) (wire.Node, error) {
	newKey, err := keys.CreateNextKey()
	self.PublicKeys = []wire.PublicKey{keys.GetKey(), newKey}
	if self.PendingSteps.HasJoin() {
		self.PendingSteps = wire.StepSwitchKey | wire.StepJoin // Only the barrier needs StepSaveKeys.
	} else {
		self.PendingSteps = wire.StepSaveKeys | wire.StepSwitchKey
	}
	return self, err
}
