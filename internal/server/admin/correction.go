package admin

import (
	"context"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// retainSecureURLs returns entries, with https in each http URL that the roster has as https. A node with public_tls
// changes that scheme in the roster, but not in its file. Only a node that answers and has no certificate returns to http.
func (s *Service) retainSecureURLs(ctx context.Context, actor wire.Token, roster, entries []wire.Node) (_ []wire.Node, err error) {
	var health adminapi.ClusterHealth
	entries = slices.Clone(entries)
	for index, entry := range entries {
		location, isPlain := strings.CutPrefix(entry.PublicURL, "http://")
		owner := slices.IndexFunc(roster, func(node wire.Node) bool {
			return isPlain && node.Address == entry.Address && node.PublicURL == "https://"+location
		})
		if owner < 0 {
			continue
		}
		if health.Nodes == nil {
			if health, err = s.GetClusterHealth(ctx, actor); err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(health.Nodes, func(node adminapi.NodeHealth) bool {
			return node.ID == roster[owner].ID && node.IsReachable && node.CertificateExpiresAt.IsZero()
		}) {
			entries[index].PublicURL = roster[owner].PublicURL
		}
	}
	return entries, nil
}

// planCorrection gives roster[index] the public URL, the host and the zone of a repeated entry.
func planCorrection(update *api.CatalogUpdate, roster []wire.Node, index int, entry wire.Node) error {
	node := &roster[index]
	if node.PublicURL == entry.PublicURL && node.Host == entry.Host && node.Zone == entry.Zone {
		return nil
	}
	if owner := slices.IndexFunc(roster, func(other wire.Node) bool { return other.ID != node.ID && other.PublicURL == entry.PublicURL }); owner >= 0 && node.PublicURL != entry.PublicURL {
		return adminapi.ErrRefused.WithDetail("the node at %s has the public URL of node %d", node.Address, roster[owner].ID)
	}
	if node.Zone != entry.Zone {
		// As in nodesteps.PlanJoins, this makes the shards count their copies in the new zones.
		update.EndAbsences = append(update.EndAbsences, node.ID)
	}
	// Clients send their tokens to the public URL, and the host and the zone decide which failures the copies survive.
	// So whoever sets one needs the trust of whoever adds a node.
	RecordEditor(node, entry.SponsorToken)
	node.PublicURL, node.Host, node.Zone = entry.PublicURL, entry.Host, entry.Zone
	update.PutNodes = append(update.PutNodes, *node)
	return nil
}
