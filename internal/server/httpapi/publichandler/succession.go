package publichandler

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// tokenPageSize ends a page of a token snapshot once the tokens' encodings reach that size.
const tokenPageSize = 1 << 20

// retirementTimeout bounds the delay that an unavailable shard adds to the token snapshot of a retired cluster.
const retirementTimeout = 3 * time.Second

// retirement is immutable.
type retirement struct {
	problem   *publicapi.Problem
	endpoints *encodedEndpoints
}

// Retire makes the handler refuse requests for keys, and refer clients to the successor in record. It returns the refusal.
func (handler *Handler) Retire(record wire.Succession) *publicapi.Problem {
	// The administration API has checked the list.
	var document publicapi.EndpointList
	_ = json.Unmarshal(record.SuccessorList, &document)
	urls, _ := document.ExpandURLs()
	problem := publicapi.ErrWrongCluster.WithDetail("cluster %s is retired: %s has the nodes of its successor, %s", handler.node.ClusterID, publicapi.EndpointsPath, record.SuccessorID)
	handler.retirement.Store(&retirement{problem: problem, endpoints: encodeEndpoints(document, urls)})
	return problem
}

// isServedAfterRetirement reports whether the answer to request does not depend on the keys.
func isServedAfterRetirement(request *listener.Request) bool {
	switch path, _ := listener.SplitTarget(request.Target); string(path) {
	case publicapi.EndpointsPath, publicapi.TokenSnapshotPath, publicapi.LivenessPath, publicapi.ReadinessPath:
		return true
	default:
		return request.Method == http.MethodOptions
	}
}

// serveTokenSnapshot handles GET /v1/token-snapshot.
func (handler *Handler) serveTokenSnapshot(request *listener.Request, token wire.Token, query *queryParameters) listener.Response {
	if err := admin.CheckClusterScope(token); err != nil {
		return nodeaccess.NewResultResponse(nil, err)
	}
	after, err := hex.DecodeString(query.values.Get("after"))
	if err != nil {
		query.recordMalformed("after must be the next_after of the previous page")
	}
	isEmpty, requiresJobs := query.getBoolean("omit_tokens"), query.getBoolean("jobs")
	return handler.runAdmittedScan(token, query, func() listener.Response {
		catalog, err := nodeaccess.CallWithTimeout(handler.node, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(false, done) })
		if err != nil {
			return nodeaccess.NewResultResponse(nil, err)
		}
		page := publicapi.TokenSnapshot{
			ClusterID: handler.node.ClusterID, SuccessorID: catalog.Succession.SuccessorID, CatalogVersion: uint64(catalog.Version), Tokens: []publicapi.TokenRecord{},
			// The confirmation of token, which has brought the catalog up to date, started after the request.
			ConfirmedAt: request.GetReadTime().UTC().Truncate(time.Second),
		}
		if page.IsRetirementPending = catalog.Succession.IsRetired() && !handler.completeRetirement(catalog.Version); !catalog.Succession.MayPredecessorRun() {
			page.RetiredPredecessors = catalog.Succession.Predecessors
		}
		if requiresJobs || catalog.Succession.IsRetired() && !page.IsRetirementPending && !isEmpty && len(after) == 0 {
			if page.Jobs, err = handler.listJobs(); err != nil && requiresJobs {
				return nodeaccess.NewResultResponse(nil, api.ErrUnavailable)
			}
			page.Restores, page.IsRetirementPending = admin.ListRestores(catalog), page.IsRetirementPending || err != nil
		}
		if !isEmpty {
			addTokenPage(&page, catalog, after)
		}
		return listener.NewJSONResponse(page)
	})
}

// completeRetirement reports whether every shard has the retirement of the catalog at version.
func (handler *Handler) completeRetirement(version wire.Version) bool {
	if handler.isRetirementComplete.Load() {
		return true
	}
	ctx, cancel := context.WithTimeout(handler.node.Lifetime, retirementTimeout)
	defer cancel()
	service := admin.Service{Backend: handler.node.Backend, Genesis: wire.Genesis{ShardCount: handler.reader.shardCount}}
	isComplete := service.RetireShards(ctx, version) == 0
	handler.isRetirementComplete.CompareAndSwap(false, isComplete)
	return isComplete
}

func (handler *Handler) listJobs() ([]publicapi.JobRecord, error) {
	ctx, cancel := context.WithTimeout(handler.node.Lifetime, retirementTimeout)
	defer cancel()
	service := admin.Service{Backend: handler.node.Backend, Genesis: wire.Genesis{ShardCount: handler.reader.shardCount}}
	return service.ListJobs(ctx)
}

// addTokenPage adds the first tokens whose hashes are greater than after.
func addTokenPage(page *publicapi.TokenSnapshot, catalog api.Catalog, after []byte) {
	size := 0
	for token := range catalog.Tokens {
		if size >= tokenPageSize {
			page.NextAfter = page.Tokens[len(page.Tokens)-1].SHA256
			return
		}
		if bytes.Compare(token.Hash[:], after) > 0 {
			page.Tokens, size = append(page.Tokens, publicapi.NewTokenRecord(token)), size+token.Msgsize()
		}
	}
}
