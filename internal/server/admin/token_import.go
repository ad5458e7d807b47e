package admin

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ImportTokens implements adminapi.ImportTokens. The cluster cannot verify a record, so each token also becomes a child of
// actor: a revocation selects it through either chain, and a review trusts it only through both.
func (s *Service) ImportTokens(ctx context.Context, actor wire.Token, request adminapi.ImportTokensRequest) (result adminapi.ImportedTokens, _ error) {
	if !isUnrestricted(actor) || len(actor.GetLocalView().Ancestors.GetIDs()) >= maxChainLength {
		return result, publicapi.ErrForbidden.WithDetail("importing tokens needs a token with every role, no restriction, and fewer than %d ancestors", maxChainLength)
	}
	if len(request.Tokens) > adminapi.MaxTokensPerRequest {
		return result, publicapi.ErrMalformedRequest.WithDetail("expected at most %d tokens", adminapi.MaxTokensPerRequest)
	}
	isFinal, tokens := request.SuccessorID == s.getClusterID(), make([]wire.Token, len(request.Tokens))
	if !isFinal && !request.AcceptsLaterRevocations {
		return result, adminapi.ErrRefused.WithDetail("the snapshot is not from a cluster that was retired in favor of this one, so it may have tokens that were revoked later")
	}
	for index, record := range request.Tokens {
		var err error
		if tokens[index], err = parseTokenRecord(record, actor); err != nil {
			return result, publicapi.ErrMalformedRequest.WithDetail("%v", err)
		}
		if tokens[index].IsProvisional = !isFinal; !isFinal && record.Roles != wire.RoleWrite {
			return result, adminapi.ErrRefused.WithDetail("token %s can do more than write, and may have been revoked after the snapshot", GetTokenID(tokens[index].Hash))
		}
	}
	version, err := s.updateCatalog(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if err := checkTokenSource(catalog, request.ClusterID); err != nil {
			return update, err
		}
		if update, result = planTokenImport(catalog, tokens, newIDSet(request.KeepTokens)); request.IsDryRun {
			return api.CatalogUpdate{}, nil
		}
		// A snapshot that is not final is for a lost cluster.
		record, report := catalog.Succession, predecessorReport{allowsWrites: !isFinal || !request.IsRetirementPending}
		if isFinal && !request.IsRetirementPending {
			report.retiredIDs = append([]string{request.ClusterID}, request.RetiredPredecessors...)
		}
		err = s.setPredecessorState(ctx, &record, catalog, report)
		result.AwaitsRetirement, result.MayPredecessorRun = record.AwaitsRetirement, record.PredecessorWriteTime == wire.UnboundedTime
		if !reflect.DeepEqual(record, catalog.Succession) {
			update.Succession = &record
		}
		return update, err
	})
	if err == nil && !request.IsDryRun {
		err = s.protectCoveredKeys(ctx, version, tokens)
	}
	if errors.Is(err, api.ErrShardFull) {
		err = adminapi.ErrRefused.WithDetail("the catalog is full: revoke expired or unused tokens")
	}
	return result, err
}

// parseTokenRecord makes the holder of actor an issuer, so that the offboarding of that holder covers a forged record.
func parseTokenRecord(record publicapi.TokenRecord, actor wire.Token) (wire.Token, error) {
	token, err := record.ToToken()
	if err = errors.Join(err, checkPrefixes(record.Prefixes), checkHolder(token.Holder)); err != nil {
		return token, err
	}
	if token.Roles == 0 || token.Roles&^wire.AllRoles != 0 {
		return token, fmt.Errorf("token %s has the unknown roles %d", GetTokenID(token.Hash), token.Roles)
	}
	setLocalCreator(&token, actor)
	if !newHolderMatcher(actor.Holder)(token) {
		token.Issuer = strings.Join(append([]string{actor.Holder}, getIssuers(token)...), issuerSeparator)
	}
	return token, nil
}

// checkTokenSource accepts only the direct predecessor, because it may have revoked the tokens of an earlier one.
func checkTokenSource(catalog api.Catalog, clusterID string) error {
	switch predecessors := catalog.Succession.Predecessors; {
	case len(predecessors) == 0:
		return adminapi.ErrRefused.WithDetail(`this cluster is no successor: run "shiftkv cluster succeed %.32s" first`, clusterID)
	case predecessors[0] != clusterID:
		return adminapi.ErrRefused.WithDetail("the tokens are from cluster %.32s, but this cluster directly succeeds %s", clusterID, predecessors[0])
	case catalog.Settings.Format < wire.SafetyFormat:
		return adminapi.ErrRefused.WithDetail(`format %d cannot record who imported a token: run "shiftkv upgrade finalize" first`, catalog.Settings.Format.Resolve())
	case catalog.History.GetCompactionVersion() != 0:
		return adminapi.ErrRefused.WithDetail("the catalog has dropped revocations, which the import could undo")
	}
	return nil
}

// planTokenImport skips each token that a revocation in this cluster has selected, or would have selected. An offboarding
// has reviewed only the stored tokens, so after one it also skips the others, unless isKept has them or an ancestor.
func planTokenImport(catalog api.Catalog, tokens []wire.Token, isKept idSet) (update api.CatalogUpdate, result adminapi.ImportedTokens) {
	// A record must not share an ID with another token, or its descendants would count as those of that token.
	storedTokens, isUsed, isRevoked := make(map[wire.Digest]*wire.Token, len(tokens)), idSet{}, idSet{}
	for _, token := range tokens {
		storedTokens[token.Hash] = nil
	}
	addStoredToken := func(token wire.Token) {
		if _, isRequested := storedTokens[token.Hash]; isRequested {
			storedTokens[token.Hash] = new(token)
		}
		for _, id := range getOwnIDs(token) {
			isUsed[id] = true
		}
	}
	for token := range catalog.Tokens {
		addStoredToken(token)
	}
	for hash, lineageID := range catalog.History.VisitRevokedTokens {
		isRevoked[GetTokenID(hash)], isRevoked[lineageID] = true, true
	}
	isHolderRevoked := func(name string) bool { return catalog.History.GetSubjectVersion(getHolderSubject(name)) != 0 }
	hasOffboarded := getKeyCutoff(catalog) != 0
	for _, token := range tokens {
		claimedIDs := slices.Concat(getOwnIDs(token), token.Ancestors.GetIDs(), token.AncestorLineages.GetIDs())
		switch stored := storedTokens[token.Hash]; {
		case stored != nil:
			// The final record and its importer replace the provisional ones. It can only write, like them, so it has no descendants.
			if result.StoredCount++; stored.IsProvisional && !token.IsProvisional && token.Roles == wire.RoleWrite && token.EarlierIDs == "" {
				update.PutTokens = append(update.PutTokens, token)
			}
		case isRevoked.containsAny(claimedIDs), isUsed.containsAny(getOwnIDs(token)), slices.ContainsFunc(append(getIssuers(token), token.Holder), isHolderRevoked):
			result.RevokedCount++
		case hasOffboarded && !isKept[GetTokenID(token.Hash)] && !isKept.containsAny(token.Ancestors.GetIDs()):
			result.UndecidedIDs = append(result.UndecidedIDs, GetTokenID(token.Hash))
		default:
			result.StoredCount++
			update.PutTokens = append(update.PutTokens, token)
			addStoredToken(token)
		}
	}
	// Any concurrent revocation could cover these tokens, so the commit needs this version of the catalog.
	update.RequiresVersion = true
	return update, result
}

// ExcludeRevoked returns the tokens that request would leave. Each of its IDs and holders must select a token.
func ExcludeRevoked(tokens []wire.Token, request adminapi.RevokeTokensRequest) ([]wire.Token, error) {
	selection, err := selectTokens(api.Catalog{}, tokens, wire.Token{}, request, 0)
	isRevoked := collectOwnIDs(selection.tokens)
	return slices.DeleteFunc(slices.Clone(tokens), func(token wire.Token) bool { return isRevoked[GetTokenID(token.Hash)] }), err
}
