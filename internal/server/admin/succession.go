package admin

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxSuccessorListSize keeps the list within the catalog's reserve.
const maxSuccessorListSize = 1 << 20

func (s *Service) getClusterID() string { return hex.EncodeToString(s.Genesis.ClusterID[:]) }

// ChangeSuccession implements adminapi.ChangeSuccession. A freeze and a retirement also commit in every shard, so
// that a node that has missed them can neither commit a write nor answer a read. Other changes must succeed with a lost shard.
func (s *Service) ChangeSuccession(ctx context.Context, actor wire.Token, change adminapi.SuccessionChange) (adminapi.Succession, error) {
	var record wire.Succession
	var previous api.Catalog
	version, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		previous = catalog
		if record, err = planSuccession(catalog, s.getClusterID(), change); err == nil && len(change.Predecessors) > 0 {
			ids, _ := publicapi.ParseClusterIDs(change.Predecessors) // planSuccession has checked them.
			report := predecessorReport{isNewSuccessor: !slices.Contains(catalog.Succession.Predecessors, ids[0]), allowsWrites: change.PredecessorState != ""}
			if change.PredecessorState == adminapi.PredecessorRetired {
				report.retiredIDs = ids
			}
			err = s.setPredecessorState(ctx, &record, catalog, report)
		}
		if err != nil || reflect.DeepEqual(record, catalog.Succession) {
			return update, err
		}
		if update.Succession = new(record); record.IsRetired() && !change.AcceptsDataLoss {
			err = s.checkSuccessorIsCurrent(ctx, catalog, change.Successor.SourceChangeCount)
		}
		return update, err
	})
	if err != nil {
		return adminapi.Succession{}, err
	}
	gossipEnded := time.After(gossipDuration)
	result := adminapi.Succession{
		ClusterID: s.getClusterID(), Predecessors: record.Predecessors, IsFrozen: record.IsFrozen, SuccessorID: record.SuccessorID,
		AwaitsRetirement: record.AwaitsRetirement, MayPredecessorRun: record.PredecessorWriteTime == wire.UnboundedTime,
	}
	switch {
	case record.IsRetired():
		result.PendingShardCount = s.RetireShards(ctx, version)
	case record.IsFrozen, record.AwaitsRetirement, len(change.Predecessors) > 0 && result.MayPredecessorRun:
		result.PendingShardCount = s.raiseCatalogFloors(ctx, version)
	}
	if len(change.Predecessors) > 0 {
		if previous.Restore.SourceChangeCount != 0 && s.hasRecoveredSinceRestore(ctx, previous) {
			previous.Restore.SourceChangeCount = 0
		}
		list, _ := publicapi.NewRosterList(result.ClusterID, version, previous.Nodes)
		result.Endpoints = &adminapi.SuccessorList{EndpointList: list.WithPredecessors(record.Predecessors), SourceChangeCount: previous.Restore.SourceChangeCount}
	}
	<-gossipEnded
	return result, nil
}

// predecessorReport is what one request says about the predecessors.
type predecessorReport struct {
	isNewSuccessor bool
	// allowsWrites means that the direct predecessor answers no client.
	allowsWrites bool
	// retiredIDs are the clusters that can never answer again.
	retiredIDs []string
}

// setPredecessorState applies report to record, which will replace that of catalog. No write ID may be failed in one
// cluster and saved in another. So the successor expires the IDs from before its opening, and fails none from before the
// retirement of all predecessors.
func (s *Service) setPredecessorState(ctx context.Context, record *wire.Succession, catalog api.Catalog, report predecessorReport) error {
	node, err := s.GetNodeStatus(ctx)
	if err != nil || node.Formats.Active < wire.SafetyFormat {
		return err
	}
	if record.MayPredecessorRun() || len(record.Predecessors) > len(catalog.Succession.Predecessors) {
		record.PredecessorWriteTime = wire.UnboundedTime
	}
	wasClosed := record.AwaitsRetirement || report.isNewSuccessor
	record.AwaitsRetirement = wasClosed && !report.allowsWrites
	isOpening := wasClosed && report.allowsWrites
	isRetiring := record.MayPredecessorRun() && !slices.ContainsFunc(record.Predecessors, func(id string) bool { return !slices.Contains(report.retiredIDs, id) })
	if !isOpening && !isRetiring {
		return nil
	}
	now, err := s.MeasureClusterTime(ctx)
	if err != nil {
		return err
	}
	if isRetiring {
		record.PredecessorWriteTime = now
	}
	if isOpening {
		return s.expireWriteIDs(ctx, catalog.Version, now)
	}
	return nil
}

// expireWriteIDs expires the IDs up to now in every shard. It returns only when a new ID is current even if its time is in whole seconds.
func (s *Service) expireWriteIDs(ctx context.Context, catalogVersion wire.Version, now wire.Timestamp) error {
	nextSecond := time.After(now.ToTime().Truncate(time.Second).Add(time.Second).Sub(now.ToTime()))
	if count := s.updateDataShards(ctx, &wire.RestoreEnd{CatalogVersion: catalogVersion, WriteIDTime: now + 1}); count > 0 {
		return publicapi.ErrUnavailable.WithDetail("%d shards have not expired the predecessor's write IDs: start their nodes, or restore them", count)
	}
	<-nextSecond
	return nil
}

// RetireShards commits the retirement that the catalog has at version in every shard, and returns the number of pending shards.
// A shard is pending until every write ID that it has decided is in the past, because the successor divides the IDs at its own time.
func (s *Service) RetireShards(ctx context.Context, version wire.Version) int {
	var pendingCount atomic.Int64
	visitShards(1, s.Genesis.ShardCount, func(shard wire.ShardID) {
		status, err := s.getStatusAfter(ctx, shard, &wire.Retirement{CatalogVersion: version})
		if err != nil || !s.awaitClusterTime(ctx, status.NewestWriteTime) {
			pendingCount.Add(1)
		}
	})
	return int(pendingCount.Load())
}

// awaitClusterTime reports whether this node's cluster time has reached instant. It waits for up to wire.MaxClockSkew.
func (s *Service) awaitClusterTime(ctx context.Context, instant wire.Timestamp) bool {
	node, err := s.GetNodeStatus(ctx)
	delay := instant.ToTime().Sub(node.Time.ToTime())
	if err != nil || delay > wire.MaxClockSkew {
		return false
	}
	time.Sleep(delay)
	return true
}

// checkSuccessorIsCurrent refuses unless the keys can no longer change under catalog, and are those at restoredCount.
func (s *Service) checkSuccessorIsCurrent(ctx context.Context, catalog api.Catalog, restoredCount wire.ChangeCount) error {
	const advice = `make a backup of the frozen cluster. If the successor has no writes of its own, restore that with --delete-extra-keys, ` +
		`and repeat "shiftkv cluster succeed". Otherwise keep the backup, and add --accept-data-loss`
	if !catalog.Succession.IsFrozen {
		return adminapi.ErrRefused.WithDetail("the cluster is not frozen, so it may have writes that its successor lacks: freeze it, %s", advice)
	}
	var changeCount atomic.Uint64
	var silentShardCount atomic.Int64
	visitShards(1, s.Genesis.ShardCount, func(shard wire.ShardID) {
		status, err := s.getStatusAfter(ctx, shard, &wire.CatalogFloor{CatalogVersion: catalog.Version})
		if changeCount.Add(uint64(status.Version)); err != nil {
			silentShardCount.Add(1)
		}
	})
	switch {
	case silentShardCount.Load() > 0:
		return adminapi.ErrRefused.WithDetail("%d shards did not confirm that the successor has their keys: repeat the command when they are available, "+
			"or add --accept-data-loss", silentShardCount.Load())
	case restoredCount == 0:
		return adminapi.ErrRefused.WithDetail(`the successor may lack changes, because the file has no source_change_count. It is not from "shiftkv cluster succeed", `+
			"or a shard was reset or recovered, or the restore has kept extra keys, or was from a point in time, a salvage or a backup of an earlier release: %s", advice)
	case restoredCount != wire.ChangeCount(changeCount.Load()):
		return adminapi.ErrRefused.WithDetail("the successor may lack changes, because keys have changed here since its backup started: %s", advice)
	}
	return nil
}

// getStatusAfter commits update in shard, and then returns its status.
func (s *Service) getStatusAfter(ctx context.Context, shard wire.ShardID, update wire.MetadataUpdate) (api.ShardStatus, error) {
	if err := s.updateMetadata(ctx, shard, update); err != nil {
		return api.ShardStatus{}, err
	}
	return api.Call(ctx, s.Backend, func(operations api.Operations, done func(api.ShardStatus, error)) {
		operations.GetShardStatus(shard, done)
	})
}

func planSuccession(catalog api.Catalog, ownID string, change adminapi.SuccessionChange) (record wire.Succession, err error) {
	record = catalog.Succession
	hasPredecessors := len(change.Predecessors) > 0
	switch {
	case change.Freeze != nil && change.Successor != nil, hasPredecessors && (change.Freeze != nil || change.Successor != nil):
		err = publicapi.ErrMalformedRequest.WithDetail("expected only one of freeze, predecessors and successor")
	case change.PredecessorState != "" && (!hasPredecessors || change.PredecessorState != adminapi.PredecessorUnreachable && change.PredecessorState != adminapi.PredecessorRetired):
		err = publicapi.ErrMalformedRequest.WithDetail("the predecessor's state is %.16q, expected unreachable or retired, with predecessors", change.PredecessorState)
	case change.Successor != nil:
		err = setSuccessor(&record, ownID, change.Successor.EndpointList)
	case record.IsRetired() && (hasPredecessors || change.Freeze != nil && !*change.Freeze):
		err = newRetiredError(record)
	case hasPredecessors:
		record.Predecessors, err = addPredecessors(catalog, ownID, change.Predecessors)
	case change.Freeze != nil && *change.Freeze && catalog.Restore.RefusesWrites():
		err = adminapi.ErrRefused.WithDetail("a restore is not complete")
	case change.Freeze != nil:
		record.IsFrozen = *change.Freeze
	}
	return record, err
}

func newRetiredError(record wire.Succession) error {
	return adminapi.ErrRefused.WithDetail("this cluster is retired permanently: send the request to its successor, %s", record.SuccessorID)
}

// addPredecessors returns the catalog's predecessors with requestedIDs, and with those of the last restore's source.
func addPredecessors(catalog api.Catalog, ownID string, requestedIDs []string) ([]string, error) {
	ids, err := publicapi.ParseClusterIDs(requestedIDs)
	if err != nil {
		return nil, publicapi.ErrMalformedRequest.WithDetail("%v", err)
	}
	predecessors := slices.Clone(catalog.Succession.Predecessors)
	if !slices.Contains(predecessors, ids[0]) {
		switch sourceIDs := strings.Fields(catalog.Restore.SourceIDs); {
		case len(sourceIDs) == 0 || catalog.Restore.ImportedGeneration != catalog.Restore.Generation:
			return nil, adminapi.ErrRefused.WithDetail("this cluster has no complete restore: restore a backup of cluster %s first", ids[0])
		case sourceIDs[0] != ids[0]:
			return nil, adminapi.ErrRefused.WithDetail("the last restore is from a backup of cluster %s, not of %s", sourceIDs[0], ids[0])
		default:
			ids = append(sourceIDs, ids...)
		}
	}
	for _, id := range ids {
		if !slices.Contains(predecessors, id) {
			predecessors = append(predecessors, id)
		}
	}
	if slices.Contains(predecessors, ownID) {
		return nil, adminapi.ErrRefused.WithDetail("cluster %s cannot succeed itself or one of its successors, because clients never go back", ownID)
	}
	// A backup names the cluster and its predecessors.
	if len(predecessors) >= publicapi.MaxPredecessorCount {
		return nil, adminapi.ErrRefused.WithDetail("the cluster would have %d predecessors, expected under %d", len(predecessors), publicapi.MaxPredecessorCount)
	}
	return predecessors, nil
}

func setSuccessor(record *wire.Succession, ownID string, list publicapi.EndpointList) error {
	id, err := publicapi.ParseClusterID(list.ClusterID)
	if err == nil {
		err = list.CheckURLs()
	}
	// A struct of strings and integers always encodes.
	encoded, _ := json.Marshal(list)
	switch {
	case err != nil:
		return publicapi.ErrMalformedRequest.WithDetail("invalid endpoint list: %v", err)
	case len(encoded) > maxSuccessorListSize:
		return publicapi.ErrMalformedRequest.WithDetail("the endpoint list has %d bytes, expected at most %d", len(encoded), maxSuccessorListSize)
	case record.SuccessorID == id:
	case record.IsRetired():
		return newRetiredError(*record)
	case id == ownID || slices.Contains(record.Predecessors, id) || !slices.Contains(list.Predecessors, ownID):
		return adminapi.ErrRefused.WithDetail(`the list of cluster %s is not that of a successor of this cluster: run "shiftkv cluster succeed %s" `+
			"in the new cluster, and then export its list", id, ownID)
	default:
		record.IsFrozen, record.SuccessorID, record.SuccessorList = true, id, encoded
	}
	return nil
}

// checkSuccessionAllows refuses an update that would outdate what the successor has taken over. The roster of a retired
// cluster is fixed too, because its nodes direct clients, and no revocation in the successor protects them.
func checkSuccessionAllows(record wire.Succession, update api.CatalogUpdate) error {
	// RevokeTokens checks an update that deletes tokens.
	createsTokens := len(update.PutTokens) > 0 && len(update.DeleteTokens) == 0
	if record.IsRetired() && (createsTokens || len(update.PutNodes)+len(update.DeleteNodes) > 0) {
		return newRetiredError(record)
	}
	return nil
}

// CheckRestoreAllowed refuses a frozen cluster, whose shards a restore would close and could not fill.
func CheckRestoreAllowed(record wire.Succession) error {
	switch {
	case record.IsRetired():
		return newRetiredError(record)
	case record.IsFrozen:
		return adminapi.ErrRefused.WithDetail(`the cluster is frozen: run "shiftkv cluster unfreeze" before a restore`)
	}
	return nil
}
