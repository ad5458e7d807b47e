package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	rosterPollInterval = 500 * time.Millisecond
	// contentionDelay, times the number of nodes that have the same step due, bounds the random delay before a
	// step. Updates of the catalog are conditional on its version, so simultaneous ones conflict.
	contentionDelay = 30 * time.Millisecond
	// saveDelayPerNode, times the size of the roster, is how long the catalog must be unchanged before a routine
	// rewrite of the cluster file, unless the last rewrite is maxSaveDelay old.
	saveDelayPerNode = 20 * time.Millisecond
	maxSaveDelay     = 30 * time.Second
	errorLogInterval = time.Minute
)

// rosterAgent keeps the cluster file current, and performs the node's wire.NodeSteps. All its state is in the
// catalog and in files, so a process that restarts continues where the last one ended.
type rosterAgent struct {
	service       *admin.Service
	configuration config.Node
	logger        *slog.Logger
	privateKey    ed25519.PrivateKey
	setPrivateKey func(ed25519.PrivateKey)
	// setRetiredKeys may be nil.
	setRetiredKeys func([]ed25519.PrivateKey)

	// savedNodes is the roster in the cluster file, as of savedVersion.
	savedNodes   []wire.Node
	savedVersion wire.Version
	savedAt      time.Time
	// polledVersion is the catalog version of the last poll, which a poll first saw at changedAt.
	polledVersion wire.Version
	changedAt     time.Time
	barrier       stepBarrier
	moves         addressMoves
}

// run returns when ctx ends.
func (a *rosterAgent) run(ctx context.Context) {
	a.applyRetiredKeys()
	a.savedNodes, a.savedVersion = config.GetLatestRoster(a.service.Genesis), max(1, a.service.Genesis.LaterVersion)
	if status, err := a.service.GetNodeStatus(ctx); err == nil {
		a.warnAboutEdits(status)
	}
	var loggedAt time.Time
	for sleepUntilDone(ctx, rosterPollInterval) {
		err := a.pollRoster(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, api.ErrPreconditionFailed) && time.Since(loggedAt) >= errorLogInterval {
			loggedAt = time.Now()
			a.logger.Warn("cannot follow a change of the roster, and will retry", "error", err)
		}
	}
}

// sleepUntilDone reports whether delay has passed before ctx ended.
func sleepUntilDone(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func (a *rosterAgent) pollRoster(ctx context.Context) error {
	status, err := a.service.GetNodeStatus(ctx)
	if err != nil {
		return err
	}
	var updateErr error
	if a.isSaveDue(status.CatalogVersion, len(status.Nodes), time.Now()) {
		updateErr = a.saveRoster(status.Nodes, status.CatalogVersion)
	}
	self, _ := admin.FindNode(status.Nodes, status.ID)
	step := getNextStep(self)
	if err = a.updateAddressMoves(ctx, status); err == nil {
		err = a.correctOwnEntry(ctx, status)
	}
	updateErr = errors.Join(updateErr, err)
	if !a.barrier.isOpen(self, status.Nodes, time.Now()) || step == wire.StepJoin && !status.IsReady {
		return updateErr
	}
	if step == wire.StepJoin {
		if err := a.checkFirstJoin(ctx, status.ID); err != nil {
			return errors.Join(updateErr, err)
		}
	}
	if !sleepUntilDone(ctx, rand.N(contentionDelay*time.Duration(countNodesAtStep(status.Nodes, step)))) {
		return nil
	}
	return errors.Join(updateErr, a.performStep(ctx, status.ID, step))
}

// checkFirstJoin keeps a new node without peer TCP from joining. It would raise the number of copies that a write
// needs, and receive no large value.
func (a *rosterAgent) checkFirstJoin(ctx context.Context, id wire.NodeID) error {
	catalog, err := a.service.GetCatalog(ctx, false)
	if err != nil || !slices.Contains(catalog.UnjoinedNodes, id) {
		return err
	}
	areBlocked, err := api.Call(ctx, a.service.Backend, api.Operations.CheckOwnStreams)
	if areBlocked {
		return errors.New("this node does not join, because it reaches the active nodes over UDP but not over TCP")
	}
	return err
}

// performStep acts only on a linearizable catalog, and commits only if that catalog is still current. The caller has
// checked the conditions of step on a catalog that may be outdated, so no other step is performed.
func (a *rosterAgent) performStep(ctx context.Context, id wire.NodeID, step wire.NodeSteps) error {
	catalog, err := a.service.GetCatalog(ctx, true)
	if err != nil {
		return err
	}
	self, _ := admin.FindNode(catalog.Nodes, id)
	// A process whose key is not in its entry has been replaced, and must not take the entry back.
	isReplaced := !slices.Contains(self.PublicKeys, config.GetPublicKey(a.privateKey))
	if isReplaced || getNextStep(self) != step || !a.barrier.isOpen(self, catalog.Nodes, time.Now()) {
		return nil
	}
	var update api.CatalogUpdate
	if step == wire.StepJoin {
		measureTime := func() (wire.Timestamp, error) { return a.service.MeasureClusterTime(ctx) }
		update, err = admin.PlanJoin(catalog, self, a.service.Genesis.ShardCount, measureTime)
	} else {
		self, err = a.performKeyStep(catalog, self)
		update.PutNodes = []wire.Node{self}
	}
	if err != nil {
		return err
	}
	if _, err := a.service.CommitUpdate(ctx, catalog.Version, update); err != nil {
		return err
	}
	switch {
	case step == wire.StepJoin:
		a.logger.Info("node joined the cluster")
	case self.PendingSteps&wire.KeyReplacementSteps == 0:
		a.logger.Info("node replaced its key", "public_key", config.FormatPublicKey(self.PublicKeys[0]))
	}
	// Without this, the next poll could see the step as pending until gossip delivers the update.
	_, err = a.service.GetCatalog(ctx, true)
	return err
}

// isSaveDue debounces routine rewrites of the cluster file. When many nodes join or replace their keys, every poll
// sees a new roster, and a rewrite parses and encodes all of it (journal/node-changes.md).
func (a *rosterAgent) isSaveDue(version wire.Version, nodeCount int, now time.Time) bool {
	if version != a.polledVersion {
		a.polledVersion, a.changedAt = version, now
	}
	delay := (saveDelayPerNode * time.Duration(nodeCount)).Truncate(rosterPollInterval)
	return now.Sub(a.changedAt) >= delay || now.Sub(a.savedAt) >= maxSaveDelay
}

// saveRoster makes the cluster file hold nodes, or a newer roster.
func (a *rosterAgent) saveRoster(nodes []wire.Node, version wire.Version) error {
	if version <= a.savedVersion {
		return nil
	}
	genesis := a.service.Genesis
	genesis.LaterNodes, genesis.LaterVersion = slices.Clone(nodes), version
	for index := range genesis.LaterNodes {
		node := &genesis.LaterNodes[index]
		node.PendingSteps, node.AddedBy, node.SponsorToken, node.EditorToken = 0, "", "", ""
	}
	if !reflect.DeepEqual(genesis.LaterNodes, a.savedNodes) {
		a.savedAt = time.Now()
		if err := config.UpdateClusterFile(a.configuration.ClusterFile, genesis); err != nil {
			return fmt.Errorf("update cluster_file: %w", err)
		}
	}
	a.savedNodes, a.savedVersion = genesis.LaterNodes, version
	return nil
}
