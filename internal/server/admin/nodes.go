package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// stepNames is indexed by the bit of wire.NodeSteps.
var stepNames = []string{adminapi.StepJoin, adminapi.StepPublishKey, adminapi.StepSaveKeys, adminapi.StepSwitchKey}

// DescribeNodes converts a roster to its documents.
func DescribeNodes(nodes []wire.Node) []adminapi.Node {
	documents := make([]adminapi.Node, len(nodes))
	for index, node := range nodes {
		documents[index] = adminapi.Node{
			ID: node.ID, Address: node.Address, PublicURL: node.PublicURL, PublicKeys: config.FormatPublicKeys(node.PublicKeys),
			Host: node.Host, Zone: node.Zone, IsDraining: node.IsDraining, AddedBy: node.AddedBy, SponsorToken: node.SponsorToken,
		}
		for bit, name := range stepNames {
			if node.PendingSteps&(1<<bit) != 0 {
				documents[index].PendingSteps = append(documents[index].PendingSteps, name)
			}
		}
	}
	return documents
}

// FindNode returns the node with the given ID in a roster that is sorted by ID.
func FindNode(nodes []wire.Node, id wire.NodeID) (node wire.Node, exists bool) {
	index, exists := slices.BinarySearchFunc(nodes, id, func(node wire.Node, id wire.NodeID) int { return cmp.Compare(node.ID, id) })
	if exists {
		node = nodes[index]
	}
	return node, exists
}

// ListNodes returns the current roster.
func (s *Service) ListNodes(ctx context.Context, _ wire.Token) (adminapi.Roster, error) {
	node, err := s.GetNodeStatus(ctx)
	if err != nil {
		return adminapi.Roster{}, err
	}
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil {
		return adminapi.Roster{}, err
	}
	roster := adminapi.Roster{ClusterID: hex.EncodeToString(node.ClusterID[:]), Nodes: DescribeNodes(catalog.Nodes), NextNodeID: catalog.NextNodeID}
	initialKeys := getLatestInitialKeys(catalog)
	for index, entry := range roster.Nodes {
		if key, exists := initialKeys[entry.ID]; exists {
			roster.Nodes[index].InitialKey = config.FormatPublicKey(key)
		}
	}
	return roster, nil
}

// ExportClusterFile returns a cluster file with this node's roster. The roster is current if the system shard
// answers. Otherwise the file is needed all the more, to bring back members that have outdated keys.
func (s *Service) ExportClusterFile(ctx context.Context, _ wire.Token) (adminapi.ClusterFile, error) {
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil && !errors.Is(err, api.ErrUnavailable) {
		return adminapi.ClusterFile{}, err
	}
	genesis := s.Genesis
	if catalog.Version > genesis.LaterVersion {
		genesis.LaterNodes, genesis.LaterVersion = catalog.Nodes, catalog.Version
	}
	content, err := config.FormatGenesis(genesis)
	return adminapi.ClusterFile{Content: string(content)}, err
}

func parseNode(document adminapi.Node) (wire.Node, error) {
	if len(document.PublicKeys) != 1 {
		return wire.Node{}, errors.New("expected exactly one public key")
	}
	address, addressErr := config.ParsePeerAddress(document.Address)
	publicURL, urlErr := config.ParsePublicURL(document.PublicURL)
	publicKey, keyErr := config.ParsePublicKey(document.PublicKeys[0])
	entry := config.RosterEntry{
		Address: address, PublicURL: publicURL, PublicKey: publicKey, Zone: strings.TrimSpace(document.Zone),
		Host: cmp.Or(strings.TrimSpace(document.Host), config.GetDefaultHost(address)),
	}
	return entry.ToNode(0), errors.Join(addressErr, urlErr, keyErr)
}

// AddNodes implements adminapi.AddNodes. It returns the IDs in the order of the request.
func (s *Service) AddNodes(ctx context.Context, actor wire.Token, request adminapi.AddNodesRequest) (added adminapi.NodeSelection, err error) {
	nodes := make([]wire.Node, len(request.Nodes))
	for index, document := range request.Nodes {
		if nodes[index], err = parseNode(document); err != nil {
			return added, publicapi.ErrMalformedRequest.WithDetail("the node at index %d is invalid: %v", index, err)
		}
		recordSponsor(&nodes[index], actor)
	}
	_, err = s.updateCluster(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if err := cmp.Or(config.CheckAddressFamily(slices.Concat(catalog.Nodes, nodes)), config.CheckZoneSpellings(catalog.Nodes, nodes)); err != nil {
			return update, newRefusal(err)
		}
		entries := nodes
		if len(request.Replaces) == 0 {
			if entries, err = s.retainSecureURLs(ctx, actor, catalog.Nodes, nodes); err != nil {
				return update, err
			}
		}
		added.IDs, update, err = planAddition(catalog, entries, request.Replaces)
		if hasNewNode := len(update.PutInitialKeys) > 0; err == nil && hasNewNode {
			err = newRefusal(safety.CheckGrowth(countActiveNodes(catalog.Nodes, nil)))
		}
		if replaced := listReplacedNodes(catalog, update); err == nil && len(replaced) > 0 {
			// This raises Catalog.StopVersion, as in DrainNodes.
			update.Stops = &catalog.Stops
			health, err := s.GetClusterHealth(ctx, actor)
			return update, cmp.Or(err, checkStopVersion(catalog, request.CheckedVersion), checkReplacementLimit(catalog, health, replaced), checkReplacementZones(health, update, replaced))
		}
		if err == nil && hasZoneChange(catalog, update) {
			update.Stops = &catalog.Stops
			health, err := s.GetClusterHealth(ctx, actor)
			return update, cmp.Or(err, checkReplacementZones(health, update, nil))
		}
		return update, err
	})
	return added, err
}

// planAddition adds nodes as draining, so that they count in no quorum until they run and clear that flag. Nothing tells
// how old a new node's key is, or who has a copy, so the node replaces it before it joins.
func planAddition(catalog api.Catalog, nodes []wire.Node, replaces []wire.NodeID) (ids []wire.NodeID, update api.CatalogUpdate, err error) {
	roster, nextID, initialKeys := slices.Clone(catalog.Nodes), catalog.NextNodeID, slices.Collect(catalog.InitialKeys)
	for _, node := range nodes {
		node.ID, node.IsDraining, node.PendingSteps = nextID, true, wire.KeyReplacementSteps|wire.StepJoin
		owner, isUsed, isLatest := findInitialKey(initialKeys, node.PublicKeys[0])
		isRepeated := func(other wire.Node) bool {
			return slices.Contains(other.PublicKeys, node.PublicKeys[0]) || isLatest && owner == other.ID
		}
		// A node that is down keeps its address in the roster after another has moved there.
		index := slices.IndexFunc(roster, func(other wire.Node) bool { return other.Address == node.Address && isRepeated(other) })
		if index < 0 {
			index = slices.IndexFunc(roster, func(other wire.Node) bool { return other.Address == node.Address })
		}
		switch {
		case index >= 0 && isRepeated(roster[index]):
			if err := planCorrection(&update, roster, index, node); err != nil {
				return nil, update, err
			}
			ids = append(ids, roster[index].ID)
			continue
		case index >= 0 && slices.Contains(replaces, roster[index].ID):
			node.ID, node.IsDraining = roster[index].ID, roster[index].IsDraining
			if node.IsDraining {
				// See planUndrain.
				update.EndAbsences = append(update.EndAbsences, node.ID)
			}
			roster = slices.Delete(roster, index, index+1)
		case nextID >= config.MaxNodeCount:
			return nil, update, adminapi.ErrRefused.WithDetail("the cluster has used all %d node IDs", config.MaxNodeCount)
		default:
			nextID++
			update.AwaitFirstJoins = append(update.AwaitFirstJoins, node.ID)
		}
		for _, other := range roster {
			isURLTaken := other.PublicURL == node.PublicURL && !slices.Contains(replaces, other.ID)
			if other.Address == node.Address || isURLTaken || slices.Contains(other.PublicKeys, node.PublicKeys[0]) {
				return nil, update, adminapi.ErrRefused.WithDetail("the node at %s has the address, the public URL or the key of node %d", node.Address, other.ID)
			}
		}
		// The machine no longer has this key, and a repeated replacement must not lock out the node that came after it.
		if isUsed {
			return nil, update, adminapi.ErrRefused.WithDetail(`the node at %s has a retired key of node %d: run "shiftkv node init" in a new directory`, node.Address, owner)
		}
		ids, update.PutNodes, roster = append(ids, node.ID), append(update.PutNodes, node), append(roster, node)
		update.PutInitialKeys = append(update.PutInitialKeys, api.InitialKey{Key: node.PublicKeys[0], Node: node.ID})
	}
	return ids, update, nil
}

// findInitialKey returns the node that entered the roster with key. isLatest reports that no later replacement
// has taken over that node's ID.
func findInitialKey(keys []api.InitialKey, key wire.PublicKey) (owner wire.NodeID, exists, isLatest bool) {
	for _, initial := range keys {
		if initial.Key == key {
			owner, exists, isLatest = initial.Node, true, true
		} else if initial.Node == owner {
			isLatest = false
		}
	}
	return owner, exists, isLatest
}

// getLatestInitialKeys returns the key with which the current owner of each ID entered the roster.
func getLatestInitialKeys(catalog api.Catalog) map[wire.NodeID]wire.PublicKey {
	keys := map[wire.NodeID]wire.PublicKey{}
	for initial := range catalog.InitialKeys {
		keys[initial.Node] = initial.Key
	}
	return keys
}

func countActiveNodes(nodes []wire.Node, excluded []wire.NodeID) (count int) {
	for _, node := range nodes {
		if !node.IsDraining && !slices.Contains(excluded, node.ID) {
			count++
		}
	}
	return count
}

// planNodeChange applies change to a copy of each selected node.
func planNodeChange(catalog api.Catalog, selection adminapi.NodeSelection, change func(*wire.Node)) (update api.CatalogUpdate, err error) {
	if len(selection.IDs) == 0 {
		return update, publicapi.ErrMalformedRequest.WithDetail("expected at least one node ID")
	}
	for _, id := range selection.IDs {
		node, exists := FindNode(catalog.Nodes, id)
		if !exists {
			return update, adminapi.ErrRefused.WithDetail("the roster has no node %d", id)
		}
		change(&node)
		update.PutNodes = append(update.PutNodes, node)
	}
	return update, nil
}

// ReplaceNodeKeys implements adminapi.ReplaceNodeKeys. Each node performs the steps by itself.
func (s *Service) ReplaceNodeKeys(ctx context.Context, actor wire.Token, selection adminapi.NodeSelection) (adminapi.NodeSelection, error) {
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (api.CatalogUpdate, error) {
		return planNodeChange(catalog, selection, func(node *wire.Node) { node.PendingSteps |= wire.KeyReplacementSteps })
	})
	return selection, err
}

// UndrainNodes implements adminapi.UndrainNodes. Each node joins again once it runs.
func (s *Service) UndrainNodes(ctx context.Context, actor wire.Token, selection adminapi.NodeSelection) (adminapi.NodeSelection, error) {
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (api.CatalogUpdate, error) {
		return planUndrain(catalog, selection)
	})
	return selection, err
}

func planUndrain(catalog api.Catalog, selection adminapi.NodeSelection) (api.CatalogUpdate, error) {
	update, err := planNodeChange(catalog, selection, func(node *wire.Node) { node.PendingSteps |= wire.StepJoin })
	// A joining node does not count in the holder version. These records keep that version from falling, which would
	// make the copy counts from before the drain valid again.
	update.EndAbsences = selection.IDs
	return update, err
}

// DrainNodes implements adminapi.DrainNodes. Repeating it does not restart the rotation.
func (s *Service) DrainNodes(ctx context.Context, actor wire.Token, selection adminapi.NodeSelection) (adminapi.Settings, error) {
	var settings wire.Settings
	version, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (api.CatalogUpdate, error) {
		now, err := s.measureApproximateTime(ctx)
		if err != nil {
			return api.CatalogUpdate{}, err
		}
		update, err := planDrain(catalog, selection, now)
		if err != nil {
			return update, err
		}
		if settings = *update.Settings; countActiveNodes(catalog.Nodes, selection.IDs) == countActiveNodes(catalog.Nodes, nil) {
			return update, nil
		}
		// The update is conditional on catalog, so concurrent drains and reservations cannot all pass. It also raises
		// Catalog.StopVersion, so that no check from before the drain can reserve a stop.
		update.Stops = &catalog.Stops
		health, err := s.GetClusterHealth(ctx, actor)
		return update, cmp.Or(err, newRefusal(safety.CheckDrainWithReservedStops(adminapi.ClusterStatus{NodeHealth: health.Nodes}, selection.IDs)))
	})
	if err == nil && s.raiseCatalogFloors(ctx, version, selection.LostShards...) > 0 {
		// Until then, a coordinator with an old roster could place a new value on the draining nodes.
		err = fmt.Errorf("a shard has not confirmed the new roster: %w", api.ErrUnavailable)
	}
	return describeSettings(settings), err
}

func planDrain(catalog api.Catalog, selection adminapi.NodeSelection, now wire.Timestamp) (api.CatalogUpdate, error) {
	update, err := planNodeChange(catalog, selection, func(node *wire.Node) {
		node.IsDraining, node.PendingSteps = true, node.PendingSteps&^wire.StepJoin
	})
	activeCount, remainingCount := countActiveNodes(catalog.Nodes, nil), countActiveNodes(catalog.Nodes, selection.IDs)
	switch countError := safety.CheckShrinking(remainingCount); {
	case err != nil:
		return update, err
	case remainingCount == activeCount:
		update.Settings = new(catalog.Settings)
	case countError != nil:
		return update, newRefusal(countError)
	case catalog.Settings.IsRelocationPaused:
		return update, adminapi.ErrRefused.WithDetail("relocation is paused, so no node can drain: resume it first")
	default:
		update.Settings = new(catalog.Settings.RequestRotation(now, catalog.Version+1))
	}
	return update, nil
}

// RemoveNodes implements adminapi.RemoveNodes. It refuses a node that has not drained.
func (s *Service) RemoveNodes(ctx context.Context, actor wire.Token, selection adminapi.NodeSelection) (adminapi.NodeSelection, error) {
	_, err := s.updateCluster(ctx, actor, func(catalog api.Catalog) (api.CatalogUpdate, error) {
		status, err := s.GetClusterStatus(ctx, actor)
		if err != nil {
			return api.CatalogUpdate{}, err
		}
		// The health follows the status, so it covers every copy that the status counted.
		health, err := s.GetClusterHealth(ctx, actor)
		if err != nil {
			return api.CatalogUpdate{}, err
		}
		status.SetNodeHealth(health.Nodes)
		if err := cmp.Or(safety.CheckSurvivorsRemain(status, selection), safety.CheckRemovalKeepsWrites(status, selection.IDs)); err != nil {
			return api.CatalogUpdate{}, newRefusal(err)
		}
		update, err := planRemoval(catalog, status, selection)
		if err == nil {
			err = s.attachOwnRemovalOutcome(ctx, &update, selection)
		}
		return update, err
	})
	return selection, err
}

func planRemoval(catalog api.Catalog, status adminapi.ClusterStatus, selection adminapi.NodeSelection) (update api.CatalogUpdate, err error) {
	initialKeys := getLatestInitialKeys(catalog)
	for _, id := range selection.IDs {
		node, exists := FindNode(catalog.Nodes, id)
		if exists && (!node.IsDraining || node.PendingSteps&wire.StepJoin != 0) {
			return update, adminapi.ErrRefused.WithDetail("node %d is not draining", id)
		}
		if exists {
			update.DeleteNodes = append(update.DeleteNodes, id)
		}
		// The roster entry of a node that still has its initial key may be added again, for example at a corrected address.
		if len(node.PublicKeys) == 1 && node.PublicKeys[0] == initialKeys[id] {
			update.DeleteInitialKeys = append(update.DeleteInitialKeys, node.PublicKeys[0])
		}
	}
	if len(update.DeleteNodes) == 0 {
		return update, nil
	}
	return update, newRefusal(safety.NewRemoval(status, selection.LostShards).CheckDrained(update.DeleteNodes))
}

// newRefusal converts the error of a safety check, which may be nil.
func newRefusal(checkError error) error {
	if checkError == nil {
		return nil
	}
	return adminapi.ErrRefused.WithDetail("%v", checkError)
}
