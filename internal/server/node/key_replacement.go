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

// getNextStep returns the first pending step of a key replacement, or else wire.StepJoin or zero.
func getNextStep(node wire.Node) wire.NodeSteps {
	if steps := node.PendingSteps & wire.KeyReplacementSteps; steps != 0 {
		return steps & -steps
	}
	return node.PendingSteps
}

func isJoining(node wire.Node) bool { return node.PendingSteps&wire.StepJoin != 0 }

// needsKeyToJoin reports whether node is joining, and must replace its key first.
func needsKeyToJoin(node wire.Node) bool {
	return isJoining(node) && node.PendingSteps&wire.KeyReplacementSteps != 0
}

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
//
// A joining node neither waits nor is waited for, because it may not start for days. Of any two nodes, the one that
// switches later has the other's new key from its catalog, and the other can authenticate it by its retired key.
type stepBarrier struct {
	step           wire.NodeSteps
	stragglerCount int
	changedAt      time.Time
}

func (b *stepBarrier) isOpen(self wire.Node, nodes []wire.Node, now time.Time) bool {
	step := getNextStep(self)
	if step == 0 || isJoining(self) {
		*b = stepBarrier{}
		return step != 0
	}
	stragglerCount := 0
	for _, node := range nodes {
		if hasEarlierStep := node.PendingSteps&wire.KeyReplacementSteps&(step-1) != 0; hasEarlierStep && !isJoining(node) {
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
// A crash may follow any statement. The invariant is that the key in the key file is in the catalog, and that
// the cluster file has it or a retired key. So the node can always start, even with an empty data directory.
func (a *rosterAgent) performKeyStep(catalog api.Catalog, self wire.Node) (wire.Node, error) {
	step, nextPath := getNextStep(self), a.configuration.KeyFile+nextKeySuffix
	if step == wire.StepPublishKey {
		return a.publishKey(self)
	}
	// The invariant holds without this, so a cluster file that cannot be replaced, such as a mount point, stops no step.
	if err := a.saveRoster(catalog.Nodes, catalog.Version); err != nil {
		a.logger.Warn("the cluster file keeps the old keys, so this node needs its retired keys to start", "error", err)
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
	if isJoining(self) {
		self.PendingSteps = wire.StepSwitchKey | wire.StepJoin // Only the barrier needs StepSaveKeys.
	} else {
		self.PendingSteps = wire.StepSaveKeys | wire.StepSwitchKey
	}
	return self, err
}
