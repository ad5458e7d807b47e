package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// applyConfiguration returns a node's roster entry with the address and the public URL that follow from its
// configuration. A URL with another port than the listener's belongs to a proxy, so it keeps its scheme.
func applyConfiguration(entry wire.Node, configuration config.Node) (_ wire.Node, isChanged bool) {
	original := entry
	entry.Address = configuration.PeerAddresses.GetAddress(entry)
	if publicURL, err := url.Parse(entry.PublicURL); err == nil {
		host, port := publicURL.Hostname(), cmp.Or(publicURL.Port(), map[string]string{"http": "80", "https": "443"}[publicURL.Scheme])
		if host == config.GetDefaultHost(original.Address) {
			host = config.GetDefaultHost(entry.Address)
		}
		scheme := publicURL.Scheme
		if _, listenPort, _ := net.SplitHostPort(configuration.PublicListen); port == listenPort && configuration.PublicTLS != (config.TLSFiles{}) {
			scheme = "https"
		}
		if host != publicURL.Hostname() || scheme != publicURL.Scheme {
			publicURL.Scheme, publicURL.Host = scheme, net.JoinHostPort(host, port)
			entry.PublicURL = publicURL.String()
		}
	}
	if entry.Address != original.Address {
		admin.RecordEditor(&entry, admin.UnknownEditorID)
	}
	return entry, entry.Address != original.Address || entry.PublicURL != original.PublicURL
}

// correctOwnEntry commits the result of applyConfiguration, once the node is ready.
func (a *rosterAgent) correctOwnEntry(ctx context.Context, status api.NodeStatus) error {
	findCorrection := func(nodes []wire.Node) (wire.Node, bool) {
		self, _ := admin.FindNode(nodes, status.ID)
		self, isChanged := applyConfiguration(self, a.configuration)
		return self, isChanged && slices.Contains(self.PublicKeys, a.GetKey())
	}
	if _, isDue := findCorrection(status.Nodes); !isDue || !status.IsReady {
		return nil
	}
	// All nodes may have a correction, so each poll tries with the odds that spread them contentionDelay apart.
	if rand.N(contentionDelay*time.Duration(len(status.Nodes))) > rosterPollInterval {
		return nil
	}
	catalog, err := a.service.GetCatalog(ctx, true)
	self, isDue := findCorrection(catalog.Nodes)
	if err != nil || !isDue {
		return err
	}
	if _, err := a.service.CommitUpdate(ctx, catalog.Version, api.CatalogUpdate{PutNodes: []wire.Node{self}}); err != nil {
		return err
	}
	a.logger.Info("node updated its roster entry", "peer_address", self.Address, "public_url", self.PublicURL)
	return nil
}

// warnAboutEdits reports an entry of the cluster file that differs from the catalog of the same version.
func (a *rosterAgent) warnAboutEdits(status api.NodeStatus) {
	if status.CatalogVersion != a.savedVersion {
		return
	}
	for _, saved := range a.savedNodes {
		if actual, _ := admin.FindNode(status.Nodes, saved.ID); actual.Address != saved.Address || actual.PublicURL != saved.PublicURL {
			a.logger.Warn(`an edit of cluster_file has no effect: set peer_addresses, or pass the corrected entry to "shiftkv node add"`, "edited_node", saved.ID)
			return
		}
	}
}
