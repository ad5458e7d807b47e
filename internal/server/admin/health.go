package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetClusterHealth makes every node probe itself and report, over the peer transport.
func (s *Service) GetClusterHealth(ctx context.Context, _ wire.Token) (adminapi.ClusterHealth, error) {
	return s.collectHealth(ctx, api.Operations.CollectNodeReports)
}

// GetRecentClusterHealth is GetClusterHealth for periodic requests. See api.Operations.CollectRecentNodeReports.
func (s *Service) GetRecentClusterHealth(ctx context.Context, _ wire.Token) (adminapi.ClusterHealth, error) {
	return s.collectHealth(ctx, api.Operations.CollectRecentNodeReports)
}

// getStatusWithHealth returns what the checks of package safety need.
func (s *Service) getStatusWithHealth(ctx context.Context, actor wire.Token) (status adminapi.ClusterStatus, _ error) {
	var health adminapi.ClusterHealth
	var requests errgroup.Group
	requests.Go(func() (err error) { status, err = s.GetClusterStatus(ctx, actor); return err })
	requests.Go(func() (err error) { health, err = s.GetClusterHealth(ctx, actor); return err })
	err := requests.Wait()
	status.SetNodeHealth(health.Nodes)
	status.StopVersion = health.StopVersion
	return status, err
}

func (s *Service) collectHealth(ctx context.Context, collectReports func(api.Operations, func([]api.ReportedNode, error))) (adminapi.ClusterHealth, error) {
	// The catalog comes first, so that the roster of the reports includes every drain up to its StopVersion.
	catalog, err := s.GetCatalog(ctx, false)
	if err != nil {
		return adminapi.ClusterHealth{}, err
	}
	nodes, err := api.Call(ctx, s.Backend, collectReports)
	if err != nil {
		return adminapi.ClusterHealth{}, err
	}
	status, err := s.GetNodeStatus(ctx)
	pendingStops := selectPendingStops(catalog.Stops, nodes, status.TimeBounds)
	health := adminapi.ClusterHealth{Nodes: make([]adminapi.NodeHealth, len(nodes)), StopVersion: catalog.StopVersion}
	for index, node := range nodes {
		health.Nodes[index] = describeNodeHealth(node)
		_, health.Nodes[index].IsStopReserved = pendingStops[node.ID]
	}
	return health, err
}

func describeNodeHealth(node api.ReportedNode) adminapi.NodeHealth {
	report := node.Report
	health := adminapi.NodeHealth{ID: node.ID, Host: node.Host, Zone: node.Zone, IsDraining: node.IsDraining, IsReachable: report != nil}
	if notice := node.FormatMismatch; notice != nil {
		health.HasFormatMismatch, health.ProgramFormat, health.SoftwareVersion = true, notice.Formats.Newest, notice.SoftwareVersion
	}
	if report == nil {
		return health
	}
	health.ProgramFormat = report.Formats.Newest
	health.SoftwareVersion, health.CertificateExpiresAt = report.SoftwareVersion, convertTimestamp(report.CertificateExpiresAt)
	health.IsCertificateExpired = report.CertificateExpiresAt != 0 && time.Now().After(health.CertificateExpiresAt)
	health.IsDiskStalled, health.IsDiskFull = report.IsDiskStalled, report.IsDiskFull
	health.IsReady, health.CatalogVersion = report.IsReady, report.CatalogVersion
	health.HasNewDisk = report.HasNewDisk
	health.IsRefilling, health.RefillingShards = report.IsRefilling, report.RefillingShards
	health.AreStreamsBlocked, health.AreFullDatagramsLost = report.AreStreamsBlocked, report.AreFullDatagramsLost
	health.HasUnknownCommand = report.HasUnknownCommand
	return health
}
