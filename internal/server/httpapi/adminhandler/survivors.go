package adminhandler

import (
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const (
	salvageAction = "backup.salvage"
	// salvageIdleTimeout ends the use of an accessProof for scans. A salvage may outlast accessProofLifetime.
	salvageIdleTimeout = time.Minute
)

// salvagePaths are the routes that a salvage uses. They admit the token of an api.UnverifiedExpiryError, because a minority
// cannot measure the cluster time. Its confirmation fails with the same error, so each of them requires an accessProof.
var salvagePaths = []string{adminapi.NodePath, adminapi.ClusterFilePath, adminapi.HealthPath, adminapi.SurvivorScanPath}

// salvageSession has the times of one token's scans.
type salvageSession struct {
	mutex sync.Mutex
	// provenAt is the time of the last request that relied on an accessProof.
	provenAt, auditedAt time.Time
}

// serveSurvivorScan handles POST /v1/shards/scan-survivors.
func (handler *Handler) serveSurvivorScan(request *listener.Request, token wire.Token) listener.Response {
	if err := admin.CheckClusterScope(token); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	scan, _, problem := readAction[adminapi.SurvivorScan](request, token)
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	if err := handler.admitSurvivorScan(request, token, time.Now()); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	return nodeaccess.NewResultResponse(handler.service.ScanSurvivors(ctx, scan))
}

// admitSurvivorScan needs a shard's confirmation of token, or else an accessProof. It audits only in this node's file,
// because the system shard may be lost.
func (handler *Handler) admitSurvivorScan(request *listener.Request, token wire.Token, now time.Time) error {
	session := new(salvageSession)
	if previous, exists, _ := handler.salvageSessions.PeekOrAdd(token.Hash, session); exists {
		session = previous
	}
	session.mutex.Lock()
	isProven := now.Sub(session.provenAt) < salvageIdleTimeout
	session.mutex.Unlock()
	if !isProven {
		isConfirmed, err := handler.node.TryConfirmToken(token, api.SourceAnyShard)
		if isProven = !isConfirmed; isProven && err == nil {
			err = handler.accessProof.verify(token.Hash, adminapi.ErrTokenUnconfirmed)
		}
		if err != nil {
			return err
		}
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if isProven {
		session.provenAt = now
	}
	if now.Sub(session.auditedAt) < layoutAuditInterval {
		return nil
	}
	err := handler.logConfirmedAuditEntry(request, token, &adminapi.AuditEntry{Action: salvageAction, Outcome: adminapi.AuditAccepted})
	if err == nil {
		session.auditedAt = now
	}
	return err
}
