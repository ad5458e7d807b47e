package sim

import (
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// RemoveDrainedNode performs adminapi.RemoveNodes on node via. It must be called in a synctest bubble.
func (c *Cluster) RemoveDrainedNode(via, id wire.NodeID) error {
	_, err := callAdmin(c, via, (*admin.Service).RemoveNodes, adminapi.NodeSelection{IDs: []wire.NodeID{id}})
	return err
}
