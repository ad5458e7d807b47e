package node

import (
	"context"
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
	// contentionDelay, times the size of the roster, bounds the random delay before a node corrects its entry. Updates of
	// the catalog are conditional on its version, so simultaneous ones conflict.
	contentionDelay = 30 * time.Millisecond
	// saveDelayPerNode, times the size of the roster, is how long the catalog must be unchanged before a routine
	// rewrite of the cluster file, unless a change has waited for that time and for maxSaveDelay.
	saveDelayPerNode = 20 * time.Millisecond
	maxSaveDelay     = 30 * time.Second
	errorLogInterval = time.Minute
)

// rosterAgent is the goroutine that owns the key files and the cluster file. It keeps the latter current, and implements
// nodesteps.KeyStore. All its state is in the catalog and in files, so a process that restarts continues where the last one ended.
type rosterAgent struct {
	service       *admin.Service
	configuration config.Node
	logger        *slog.Logger
	*keyFiles
	// keyTasks has room for the one task of the node's nodesteps.Agent.
	keyTasks chan func()

	// savedNodes is the roster in the cluster file, as of savedVersion.
	savedNodes   []wire.Node
	savedVersion wire.Version
	// unsavedAt is the time of the first change after that, or of the last attempt to save.
	unsavedAt time.Time
	// saveJitterPerNode keeps the nodes of one machine from rewriting their files at the same time.
	saveJitterPerNode time.Duration
	// polledVersion is the catalog version of the last poll, which a poll first saw at changedAt.
	polledVersion wire.Version
	changedAt     time.Time
	moves         addressMoves
}

// run returns when ctx ends.
func (a *rosterAgent) run(ctx context.Context) {
	a.applyRetiredKeys()
	a.saveJitterPerNode = rand.N(saveDelayPerNode / 2)
	a.savedNodes, a.savedVersion = config.GetLatestRoster(a.service.Genesis), max(1, a.service.Genesis.LaterVersion)
	if status, err := a.service.GetNodeStatus(ctx); err == nil {
		a.warnAboutEdits(status)
	}
	var loggedAt time.Time
	for a.runKeyTasks(ctx, time.After(rosterPollInterval)) {
		err := a.pollRoster(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, api.ErrPreconditionFailed) && time.Since(loggedAt) >= errorLogInterval {
			loggedAt = time.Now()
			a.logger.Warn("cannot follow a change of the roster, and will retry", "error", err)
		}
	}
}

// runKeyTasks reports whether timeout has come before ctx ended.
func (a *rosterAgent) runKeyTasks(ctx context.Context, timeout <-chan time.Time) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case task := <-a.keyTasks:
			task()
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
	if err = a.updateAddressMoves(ctx, status); err == nil {
		err = a.correctOwnEntry(ctx, status)
	}
	return errors.Join(updateErr, err)
}

// isSaveDue debounces routine rewrites of the cluster file. When many nodes join or replace their keys, every poll
// sees a new roster, and a rewrite parses and encodes all of it (journal/node-changes.md).
func (a *rosterAgent) isSaveDue(version wire.Version, nodeCount int, now time.Time) bool {
	if version != a.polledVersion {
		if a.polledVersion <= a.savedVersion {
			a.unsavedAt = now
		}
		a.polledVersion, a.changedAt = version, now
	}
	delay := ((saveDelayPerNode + a.saveJitterPerNode) * time.Duration(nodeCount)).Truncate(rosterPollInterval)
	return now.Sub(a.changedAt) >= delay || now.Sub(a.unsavedAt) >= max(maxSaveDelay, delay)
}

// SaveKeys implements nodesteps.KeyStore. A cluster file that cannot be replaced, such as a mount point, stops no step.
func (a *rosterAgent) SaveKeys(catalog api.Catalog) {
	if err := a.saveRoster(catalog.Nodes, catalog.Version); err != nil {
		a.logger.Warn("the cluster file keeps the old keys, so this node needs its retired keys to start", "error", err)
	}
}

// saveRoster makes the cluster file hold nodes, or a newer roster.
func (a *rosterAgent) saveRoster(nodes []wire.Node, version wire.Version) error {
	if version <= a.savedVersion {
		return nil
	}
	a.unsavedAt = time.Now() // A failed attempt must not repeat at every poll either.
	genesis := a.service.Genesis
	genesis.LaterNodes, genesis.LaterVersion = slices.Clone(nodes), version
	for index := range genesis.LaterNodes {
		node := &genesis.LaterNodes[index]
		node.PendingSteps, node.AddedBy, node.SponsorToken, node.EditorToken = 0, "", "", ""
	}
	if !reflect.DeepEqual(genesis.LaterNodes, a.savedNodes) {
		if err := config.UpdateClusterFile(a.configuration.ClusterFile, genesis); err != nil {
			return fmt.Errorf("update cluster_file: %w", err)
		}
	}
	a.savedNodes, a.savedVersion = genesis.LaterNodes, version
	return nil
}
