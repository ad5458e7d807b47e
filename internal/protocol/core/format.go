package core

import (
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
		n.Coordinator.Read(request, done)
	}
}

// Authorize implements api.Operations. It precedes every request other than a read.
func (n *Node) Authorize(hash wire.Digest, roles wire.Roles, done func(wire.Token, error)) {
	if err := n.checkOwnFormat(); err != nil {
		done(wire.Token{}, err)
	} else {
		n.Coordinator.Authorize(hash, roles, done)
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

// describeFormatMismatch returns api.NodeStatus.FormatMismatch.
func (n *Node) describeFormatMismatch() string {
	if err := n.endpoint.CheckFormat(); err != nil {
		return err.Error()
	}
	if notice := n.endpoint.FindAnyFormatMismatch(n.endpoint.Clock.Now() - formatMismatchLifetime); notice != nil {
		return fmt.Sprintf("a peer's program has format %d and does not run format %d, which every node of this cluster needs",
			notice.Formats.Newest, n.endpoint.GetActiveFormat())
	}
	return ""
}
