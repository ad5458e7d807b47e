package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// formatMismatchLifetime is how long a peer's message of an unsupported format describes that peer.
const formatMismatchLifetime = 5 * time.Second

// Read implements api.Operations. A node that handles no message would otherwise fail only at the timeout.
func (n *Node) Read(request api.ReadRequest, done func(api.ReadResult, error)) {
	if err := n.checkOwnFormat(); err != nil {
		done(api.ReadResult{}, err)
	} else {
		n.Coordinator.Read(request, addFormatMismatch(n, done))
	}
}

// Watch implements api.Operations.
func (n *Node) Watch(request api.WatchRequest) (stop func(), err error) {
	if err := n.checkOwnFormat(); err != nil {
		return nil, err
	}
	return n.watches.Watch(request)
}

// Authorize implements api.Operations. It precedes every request other than a read.
func (n *Node) Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	if err := n.checkOwnFormat(); err != nil {
		done(wire.Token{}, err)
	} else {
		n.Coordinator.Authorize(hash, roles, addFormatMismatch(n, done))
	}
}

// addFormatMismatch names the programs of the peers as the cause of a timeout, on a node that no shard has served since its start.
func addFormatMismatch[Result any](n *Node, done func(Result, error)) func(Result, error) {
	if n.isReady {
		return done
	}
	return func(result Result, err error) {
		if mismatch := n.checkPeerFormats(); mismatch != nil && errors.Is(err, api.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", err, mismatch)
		}
		done(result, err)
	}
}

// UpdateCatalog implements api.Operations. A command holds the records in encoded form, so its leader cannot check their format.
func (n *Node) UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error)) {
	if required, active := wire.GetRequiredFormat(&update), n.endpoint.GetActiveFormat(); required > active {
		done(0, fmt.Errorf("the update of the catalog needs format %d, but format %d is active", required, active))
	} else {
		n.Coordinator.UpdateCatalog(update, done)
	}
}

func (n *Node) checkOwnFormat() error {
	if err := n.endpoint.CheckFormat(); err != nil {
		return fmt.Errorf("%w: %w", api.ErrUnavailable, err)
	}
	return nil
}

// checkPeerFormats returns an *api.PeerFormatError if a peer has lately shown that it does not run the active format.
func (n *Node) checkPeerFormats() error {
	if notice := n.endpoint.FindAnyFormatMismatch(n.endpoint.Clock.Now() - formatMismatchLifetime); notice != nil {
		return &api.PeerFormatError{PeerFormat: notice.Formats.Newest, ActiveFormat: n.endpoint.GetActiveFormat()}
	}
	return nil
}

// describeFormatMismatch returns api.NodeStatus.FormatMismatch.
func (n *Node) describeFormatMismatch() string {
	if err := cmp.Or(n.endpoint.CheckFormat(), n.checkPeerFormats()); err != nil {
		return err.Error()
	}
	return ""
}
