package httpapi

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
)

// The routes in this file are needed most during an outage. If no shard confirms a token, they answer on the
// authority of half of the nodes or of an accessProof, and omit whatever reveals placement.

// requireReader withholds the response of serve from a token that may have been revoked without this node's knowledge.
func (handler *adminHandler) requireReader(serve adminRouteFunc) adminRouteFunc {
	return func(request *request, token wire.Token) response {
		confirmation := make(chan error, 1)
		go func() { confirmation <- handler.node.confirmToken(token, api.SourceShardOrPeers) }()
		result := serve(request, token)
		err := <-confirmation
		if errors.Is(err, api.ErrUnavailable) {
			err = handler.accessProof.verify(token.Hash, adminapi.ErrNodeIsolated)
		}
		if err != nil && result.status != http.StatusUnauthorized {
			return newResultResponse(nil, err)
		}
		return result
	}
}

func (handler *adminHandler) serveClusterHealth(_ *request, token wire.Token) response {
	isConfirmed, err := handler.node.tryConfirmToken(token, api.SourceAnyShard)
	if err != nil {
		return newResultResponse(nil, err)
	}
	health, err := runQuery(handler, token, handler.service.GetClusterHealth)
	if !isConfirmed || token.Prefix != "" {
		health.OmitPlacement()
	}
	return newResultResponse(health, err)
}

// tryConfirmToken returns an error only if token is known to be invalid, or the node has failed.
func (node *nodeAccess) tryConfirmToken(token wire.Token, source api.TokenSource) (isConfirmed bool, _ error) {
	err := node.confirmToken(token, source)
	if errors.Is(err, api.ErrUnavailable) {
		return false, nil
	}
	return err == nil, err
}

// addHealthQuery is addQuery for a result that has no placement and no token.
func addHealthQuery[Result any](handler *adminHandler, path string, query func(context.Context, wire.Token) (Result, error)) {
	handler.routes[path] = adminRoute{http.MethodGet, wire.RoleAdmin, func(_ *request, token wire.Token) response {
		if _, err := handler.node.tryConfirmToken(token, api.SourceAnyShard); err != nil {
			return newProblemResponse(getProblem(err))
		}
		return newResultResponse(runQuery(handler, token, query))
	}}
}

func (handler *adminHandler) serveClusterStatus(_ *request, token wire.Token) response {
	status, err := runQuery(handler, token, handler.service.GetClusterStatus)
	if err != nil {
		return newResultResponse(nil, err)
	}
	isConfirmed := false
	if status.Shards[wire.SystemShard].IsAvailable {
		isConfirmed, err = handler.node.tryConfirmToken(token, api.SourceSystemShard)
	}
	if !isConfirmed {
		status.MarkSystemShardUnavailable()
	}
	if !isConfirmed || token.Prefix != "" {
		ctx, cancel := handler.newContext()
		defer cancel()
		var missingProof string
		if err := handler.accessProof.verify(token.Hash, adminapi.ErrAccessProofRequired); err != nil {
			missingProof = cmp.Or(getAdminProblem(err).Detail, err.Error())
		}
		handler.service.OmitPlacement(ctx, token, &status, missingProof)
	}
	return newResultResponse(status, err)
}

func (handler *adminHandler) serveNodeStatus(_ *request, token wire.Token) response {
	status, err := handler.node.getStatus()
	if err != nil {
		return newResultResponse(nil, err)
	}
	document := admin.DescribeNodeStatus(status)
	document.ClientRequestCount = handler.metrics.requestCount.Load()
	isConfirmed, err := handler.node.tryConfirmToken(token, api.SourceSystemShard)
	if !isConfirmed || token.Prefix != "" {
		document.OmitPlacement()
	}
	return newResultResponse(document, err)
}

// serveMetrics accepts the confirmation of any shard, so that the scrapes of all nodes do not load one group.
func (handler *adminHandler) serveMetrics(_ *request, token wire.Token) response {
	families, err := handler.registry.Gather()
	if err != nil {
		return newProblemResponse(publicapi.ErrInternal.WithDetail("gather metrics: %v", err))
	}
	isConfirmed, err := handler.node.tryConfirmToken(token, api.SourceAnyShard)
	if err != nil {
		return newProblemResponse(getProblem(err))
	}
	var body bytes.Buffer
	for _, family := range families {
		if !isConfirmed && revealsLoad(family) || token.Prefix != "" && revealsLoadOverTime(family) {
			continue
		}
		if _, err := expfmt.MetricFamilyToText(&body, family); err != nil {
			return newProblemResponse(publicapi.ErrInternal.WithDetail("encode metrics: %v", err))
		}
	}
	return response{status: http.StatusOK, contentType: string(expfmt.NewFormat(expfmt.TypeTextPlain)), body: body.Bytes()}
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
