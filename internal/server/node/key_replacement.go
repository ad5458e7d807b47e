package node

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	// nextKeySuffix names the file of a key that is published, but not yet in use.
	nextKeySuffix = ".next"
	// stragglerTimeout is how long a step waits while no node completes an earlier step.
	stragglerTimeout = 20 * time.Second
)

// getNextStep returns the lowest bit of the pending steps, or zero.
func getNextStep(node wire.Node) wire.NodeSteps { return node.PendingSteps & -node.PendingSteps }

func countNodesAtStep(nodes []wire.Node, step wire.NodeSteps) (count int) {
	for _, node := range nodes {
		if getNextStep(node) == step {
			count++
		}
	}
	return count
}

// stepBarrier holds a step of a key replacement until all nodes have completed the earlier ones. So no node
// signs with a new key before every node has that key on disk, and a node that restarts in between can still
// authenticate its peers. The timeout keeps a node that stays down from blocking the others. It later
// authenticates them by their retired keys.
type stepBarrier struct {
	step           wire.NodeSteps
	stragglerCount int
	changedAt      time.Time
}

func (b *stepBarrier) isOpen(step wire.NodeSteps, nodes []wire.Node, now time.Time) bool {
	if step == 0 {
		*b = stepBarrier{}
		return false
	}
	stragglerCount := 0
	for _, node := range nodes {
		if node.PendingSteps&wire.KeyReplacementSteps&(step-1) != 0 {
			stragglerCount++
		}
	}
	if step != b.step || stragglerCount != b.stragglerCount {
		*b = stepBarrier{step, stragglerCount, now}
	}
	return stragglerCount == 0 || now.Sub(b.changedAt) >= stragglerTimeout
}

// performKeyStep does the local part of the next step, and returns the roster entry to commit.
//
// A crash may follow any statement. The invariant is that the key in the key file is both in the catalog and
// in the cluster file, so the node can always start, even with an empty data directory.
func (a *rosterAgent) performKeyStep(catalog api.Catalog, self wire.Node) (wire.Node, error) {
	step, nextPath := getNextStep(self), a.configuration.KeyFile+nextKeySuffix
	if step == wire.StepPublishKey {
		return a.publishKey(self)
	}
	if err := a.saveRoster(catalog.Nodes, catalog.Version); err != nil {
		return self, err
	}
	newKey := self.PublicKeys[len(self.PublicKeys)-1]
	if config.GetPublicKey(a.privateKey) != newKey {
		// An attempt to publish may commit after a later attempt has overwritten its key.
		nextKey, err := config.LoadKeyFile(nextPath)
		if err != nil || config.GetPublicKey(nextKey) != newKey {
			return a.publishKey(self)
		}
		if step == wire.StepSwitchKey {
			if err := retireKey(a.configuration.KeyFile, a.privateKey); err != nil {
				return self, err
			}
			a.applyRetiredKeys()
			if err := os.Rename(nextPath, a.configuration.KeyFile); err != nil {
				return self, err
			}
			a.privateKey = nextKey
		}
	}
	if self.PendingSteps &^= step; step == wire.StepSwitchKey {
		self.PublicKeys = []wire.PublicKey{newKey}
		a.setPrivateKey(a.privateKey)
		return self, config.SyncParentDirectory(a.configuration.KeyFile)
	}
	return self, nil
}

// publishKey never reuses the key of an earlier attempt, which may be older than the request.
func (a *rosterAgent) publishKey(self wire.Node) (wire.Node, error) {
	nextPath := a.configuration.KeyFile + nextKeySuffix
	if err := os.Remove(nextPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return self, err
	}
	newKey, err := config.CreateKeyFile(nextPath)
	self.PublicKeys = []wire.PublicKey{config.GetPublicKey(a.privateKey), newKey}
	self.PendingSteps = wire.StepSaveKeys | wire.StepSwitchKey
	return self, err
}
