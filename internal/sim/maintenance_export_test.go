package sim

import (
	"context"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// RequestMaintenance performs adminapi.RequestMaintenance on node via. It must be called in a synctest bubble.
func (c *Cluster) RequestMaintenance(via wire.NodeID, request adminapi.MaintenanceRequest) (adminapi.Settings, error) {
	return callAdmin(c, via, (*admin.Service).RequestMaintenance, request)
}

// GetClusterStatus surveys the shards from node via. It must be called in a synctest bubble.
func (c *Cluster) GetClusterStatus(via wire.NodeID) (adminapi.ClusterStatus, error) {
	return callAdmin(c, via, func(service *admin.Service, ctx context.Context, actor wire.Token, _ struct{}) (adminapi.ClusterStatus, error) {
		return service.GetClusterStatus(ctx, actor)
	}, struct{}{})
}
