package adminhandler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// The routes in this file are needed most during an outage. If no shard confirms a token, they answer on the
// authority of half of the nodes or of an accessProof, and omit whatever reveals placement.

// confirmReader fails for a token that may have been revoked without this node's knowledge.
func (handler *Handler) confirmReader(token wire.Token) (isConfirmedByShard bool, _ error) {
	ctx, cancel := handler.newContext()
	defer cancel()
	isConfirmedByShard, err := handler.service.ConfirmToken(ctx, token, api.SourcePeerSample)
	if errors.Is(err, api.ErrUnavailable) {
		err = handler.explainIsolation(handler.accessProof.verify(token.Hash, adminapi.ErrNodeIsolated))
	}
	return isConfirmedByShard, err
}

// explainIsolation adds a format mismatch to adminapi.ErrNodeIsolated, whose own text suggests a fault of the network.
func (handler *Handler) explainIsolation(err error) error {
	if status, _ := handler.node.GetCachedStatus(); errors.Is(err, adminapi.ErrNodeIsolated) && status.FormatMismatch != "" {
		return adminapi.ErrNodeIsolated.WithDetail("%s; %s", status.FormatMismatch, nodeaccess.ToProblem(err).Detail)
	}
	return err
}

// requireReader withholds the response of serve unless confirmReader succeeds meanwhile.
func (handler *Handler) requireReader(serve adminRouteFunc) adminRouteFunc {
	return func(request *listener.Request, token wire.Token) listener.Response {
		confirmation := make(chan error, 1)
		go func() {
			_, err := handler.confirmReader(token)
			confirmation <- err
		}()
		result := serve(request, token)
		if err := <-confirmation; err != nil && result.Status != http.StatusUnauthorized {
			return nodeaccess.NewResultResponse(nil, err)
		}
		return result
	}
}

func (handler *Handler) serveClusterHealth(request *listener.Request, token wire.Token) listener.Response {
	getHealth := handler.service.GetRecentClusterHealth
	switch _, query := listener.SplitTarget(request.Target); string(query) {
	case "":
	case adminapi.ProbeQuery:
		getHealth = handler.service.GetClusterHealth
	default:
		return listener.NewProblemResponse(publicapi.ErrMalformedRequest.WithDetail("the query must be empty or %s", adminapi.ProbeQuery))
	}
	isConfirmed, err := handler.confirmReader(token)
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	health, err := runQuery(handler, token, getHealth)
	if !isConfirmed || token.Prefix != "" {
		health.OmitPlacement()
	}
	return nodeaccess.NewResultResponse(health, err)
}

// addHealthQuery is addQuery for a result that has no placement and no token.
func addHealthQuery[Result any](handler *Handler, path string, query func(context.Context, wire.Token) (Result, error)) {
	handler.routes[path] = adminRoute{http.MethodGet, wire.RoleAdmin, func(_ *listener.Request, token wire.Token) listener.Response {
		if _, err := handler.confirmReader(token); err != nil {
			return nodeaccess.NewResultResponse(nil, err)
		}
		return nodeaccess.NewResultResponse(runQuery(handler, token, query))
	}}
}

func (handler *Handler) serveClusterStatus(_ *listener.Request, token wire.Token) listener.Response {
	status, err := runQuery(handler, token, handler.service.GetClusterStatus)
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	isConfirmed := false
	if status.Shards[wire.SystemShard].IsAvailable {
		isConfirmed, err = handler.node.TryConfirmToken(token, api.SourceSystemShard)
	}
	if !isConfirmed {
		status.MarkSystemShardUnavailable()
	}
	if !isConfirmed || token.Prefix != "" {
		ctx, cancel := handler.newContext()
		defer cancel()
		var missingProof string
		if err := handler.accessProof.verify(token.Hash, adminapi.ErrAccessProofRequired); err != nil {
			missingProof = cmp.Or(nodeaccess.ToProblem(err).Detail, err.Error())
		}
		handler.service.OmitPlacement(ctx, token, &status, missingProof)
	}
	return nodeaccess.NewResultResponse(status, err)
}

func (handler *Handler) serveNodeStatus(_ *listener.Request, token wire.Token) listener.Response {
	status, err := handler.node.GetStatus()
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	document := admin.DescribeNodeStatus(status)
	document.ClientRequestCount = handler.metrics.RequestCount.Load()
	isConfirmed, err := handler.node.TryConfirmToken(token, api.SourceSystemShard)
	if !isConfirmed || token.Prefix != "" {
		document.OmitPlacement()
	}
	return nodeaccess.NewResultResponse(document, err)
}

func (handler *Handler) serveTraffic(_ *listener.Request, token wire.Token) listener.Response {
	traffic, err := runQuery(handler, token, handler.service.GetTraffic)
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	isConfirmed, err := handler.node.TryConfirmToken(token, api.SourceSystemShard)
	if !isConfirmed {
		traffic.OmitItems()
	}
	return nodeaccess.NewResultResponse(traffic, err)
}

// serveMetrics accepts the confirmation of any shard, so that the scrapes of all nodes do not load one group.
func (handler *Handler) serveMetrics(_ *listener.Request, token wire.Token) listener.Response {
	families, err := handler.registry.Gather()
	if err != nil {
		return listener.NewProblemResponse(publicapi.ErrInternal.WithDetail("gather metrics: %v", err))
	}
	isConfirmed, err := handler.confirmReader(token)
	if err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	var body bytes.Buffer
	for _, family := range families {
		if !isConfirmed && revealsLoad(family) || token.Prefix != "" && revealsLoadOverTime(family) {
			continue
		}
		if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
			return listener.NewProblemResponse(publicapi.ErrInternal.WithDetail("encode metrics: %v", err))
		}
	}
	return listener.Response{Status: http.StatusOK, ContentType: string(expfmt.NewFormat(expfmt.TypeTextPlain)), Body: body.Bytes()}
}

// revealsLoad reports whether family shows which requests reach this node, and thus what it holds.
func revealsLoad(family *dto.MetricFamily) bool {
	return family.GetType() != dto.MetricType_GAUGE || family.GetName() == "shiftkv_groups"
}

// revealsLoadOverTime adds the gauges of memory and disk use, which change faster on a member. A node that cannot
// confirm a token exports them, because it reaches no group.
func revealsLoadOverTime(family *dto.MetricFamily) bool {
	name, isOwn := strings.CutPrefix(family.GetName(), "shiftkv_")
	return revealsLoad(family) || !isOwn || strings.HasPrefix(name, "storage_")
}
