package manage

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const maxConcurrentAdminProbes = 16

// checkRemovalIsObservable returns an error if sendRemoval could not learn the outcome of removing ids.
func (s *session) checkRemovalIsObservable(ctx context.Context, ids []wire.NodeID) error {
	isRemoved, err := s.isEveryAdminNodeIn(ctx, ids)
	if err != nil || !isRemoved {
		return err
	}
	if check, err := s.planRemovalCheck(ctx, ids); err != nil || check != nil {
		return err
	}
	return notMetError{errors.New("no other node's endpoint list would show this removal: add a node that remains to --admin-url")}
}

// isEveryAdminNodeIn reports whether an administration URL answers, and ids has the node behind each that does.
func (s *session) isEveryAdminNodeIn(ctx context.Context, ids []wire.NodeID) (bool, error) {
	clients, err := s.settings.NewAdminClients()
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, connection.AdminAttemptTimeout)
	defer cancel()
	var hasRemovedNode, hasRemainingNode atomic.Bool
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentAdminProbes)
	for _, client := range clients {
		requests.Go(func() error {
			defer client.Close()
			if status, err := client.GetNodeStatus(ctx); err == nil && slices.Contains(ids, status.ID) {
				hasRemovedNode.Store(true)
			} else if err == nil {
				hasRemainingNode.Store(true)
				cancel()
			}
			return nil
		})
	}
	err = requests.Wait()
	return hasRemovedNode.Load() && !hasRemainingNode.Load(), err
}

// removalCheck describes the endpoint list that shows a removal: one of this cluster, after version, with only remainingURLs.
type removalCheck struct {
	clusterID     string
	version       wire.Version
	remainingURLs []string
}

// planRemovalCheck returns nil if no endpoint list would show the removal of ids.
func (s *session) planRemovalCheck(ctx context.Context, ids []wire.NodeID) (*removalCheck, error) {
	status, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	check := &removalCheck{clusterID: status.ClusterID, version: status.CatalogVersion}
	for _, node := range status.Nodes {
		if !slices.Contains(ids, node.ID) {
			check.remainingURLs = append(check.remainingURLs, node.PublicURL)
		}
	}
	removesURL := slices.ContainsFunc(status.Nodes, func(node adminapi.Node) bool { return !slices.Contains(check.remainingURLs, node.PublicURL) })
	if err != nil || !removesURL || len(check.remainingURLs) == 0 {
		return nil, err
	}
	return check, nil
}

// sendRemoval removes the drained nodes from the roster. Any attempt may reach one of them, whose peers may drop it before it
// learns the outcome. So the endpoint list of a remaining node counts as a response too.
func (s *session) sendRemoval(ctx context.Context, selection adminapi.NodeSelection) error {
	check, err := s.planRemovalCheck(ctx, selection.IDs)
	if err != nil {
		return err
	}
	errConfirmed := errors.New("a remaining node shows the removal")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for check != nil && sleep(ctx, retryDelay) == nil {
			if s.isRemovalListed(ctx, check) {
				cancel(errConfirmed)
			}
		}
	}()
	if _, err = sendAction(ctx, s, adminapi.RemoveNodes, selection); errors.Is(context.Cause(ctx), errConfirmed) {
		return nil
	}
	return err
}

// isRemovalListed asks one random remaining node.
func (s *session) isRemovalListed(ctx context.Context, check *removalCheck) bool {
	baseURL := check.remainingURLs[rand.N(len(check.remainingURLs))]
	response, err := s.sendPublicRequest(ctx, check.clusterID, baseURL+publicapi.EndpointsPath+"?"+publicapi.CompactEndpointsQuery)
	var list publicapi.EndpointList
	if err != nil || json.Unmarshal(response.Body, &list) != nil {
		return false
	}
	urls, err := list.ExpandURLs()
	// An unknown URL may be the corrected one of a node to remove.
	return err == nil && list.ClusterID == check.clusterID && wire.Version(list.Version) > check.version &&
		!slices.ContainsFunc(urls, func(url string) bool { return !slices.Contains(check.remainingURLs, url) })
}
