package sim

import (
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// RequestMaintenance performs adminapi.RequestMaintenance on node via. It must be called in a synctest bubble.
func (c *Cluster) RequestMaintenance(via wire.NodeID, request adminapi.MaintenanceRequest) (adminapi.Settings, error) {
	return callAdmin(c, via, (*admin.Service).RequestMaintenance, request)
}
