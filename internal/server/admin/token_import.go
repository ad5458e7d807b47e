package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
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
	importers, importerAncestors := getImporterChain(actor)
	for index, record := range request.Tokens {
		var err error
		if tokens[index], err = parseTokenRecord(record); err != nil {
			return result, publicapi.ErrMalformedRequest.WithDetail("%v", err)
		}
		setLocalCreator(&tokens[index], actor)
		tokens[index].Importers, tokens[index].ImporterAncestors = importers, importerAncestors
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
		if err := s.recordPredecessorJobs(ctx, request.Jobs); err != nil {
			return update, fmt.Errorf("record the jobs of the predecessor: %w", err)
		}
		update.Restore = addPredecessorRestores(catalog.Restore, request.Restores)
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
		err = adminapi.ErrRefused.WithDetail("the catalog is full: revoke expired or unused tokens, or raise a memory_limit below 1 GiB on all nodes")
	}
	return result, err
}

// getImporterChain returns wire.Token.Importers and ImporterAncestors for a token that actor imports.
func getImporterChain(actor wire.Token) (names string, ancestors wire.TokenIDList) {
	joinUnique := func(elements []string, separator string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(elements))), separator)
	}
	if actor.LocalAncestors != "" {
		ancestors = wire.TokenIDList(joinUnique(getClaimedAncestors(actor), " "))
	}
	return joinUnique(getPeople(actor, true), issuerSeparator), ancestors
}

// getClaimedAncestors returns the IDs outside the local chain of token whose revocation selects it.
func getClaimedAncestors(token wire.Token) []string {
	ids, lineageIDs := token.Ancestors.GetIDs(), token.AncestorLineages.GetIDs()
	if token.IsFromFirstToken && len(ids) > 0 {
		ids, lineageIDs = ids[1:], lineageIDs[1:]
	}
	return slices.Concat(ids, lineageIDs, token.ImporterAncestors.GetIDs())
}

func isTokenID(id string) bool {
	idBytes, err := hex.DecodeString(id)
	return err == nil && len(idBytes) == wire.TokenIDSize && hex.EncodeToString(idBytes) == id
}

func parseTokenRecord(record publicapi.TokenRecord) (wire.Token, error) {
	token, err := record.ToToken()
	if err = errors.Join(err, checkPrefixes(record.Prefixes), checkHolder(token.Holder)); err != nil {
		return token, err
	}
	if token.Roles == 0 || token.Roles&^wire.AllRoles != 0 {
		return token, fmt.Errorf("token %s has the unknown roles %d", GetTokenID(token.Hash), token.Roles)
	}
	for _, list := range []string{string(token.EarlierIDs), string(token.Ancestors), string(token.AncestorLineages), token.UnnamedOrigin, token.DelegationID} {
		if list != "" && slices.ContainsFunc(strings.Split(list, " "), func(id string) bool { return !isTokenID(id) }) {
			return token, fmt.Errorf("token %s has the ID list %.50q, expected IDs of %d hexadecimal digits with one space between them", GetTokenID(token.Hash), list, 2*wire.TokenIDSize)
		}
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
	}
	return nil
}

// planTokenImport skips each token that a recorded revocation selects. An offboarding has reviewed only the stored
// tokens, so after one it also skips the others, unless isKept has them or an ancestor. A token that may have been
// revoked needs its own ID in isKept, as every new one does once a compaction has dropped revocations.
func planTokenImport(catalog api.Catalog, tokens []wire.Token, isKept idSet) (update api.CatalogUpdate, result adminapi.ImportedTokens) {
	// A record must not share an ID with another token, or its descendants would count as those of that token.
	storedTokens, isUsed, isUsedWithPrefix := make(map[wire.Digest]*wire.Token, len(tokens)), idSet{}, idSet{}
	for _, token := range tokens {
		storedTokens[token.Hash] = nil
	}
	revocations, hasOffboarded := loadRecordedRevocations(catalog.History), getKeyCutoff(catalog) != 0
	hasDroppedRevocations := catalog.History.GetCompactionVersion() != 0
	addStoredToken := func(token wire.Token) {
		if _, isRequested := storedTokens[token.Hash]; isRequested {
			storedTokens[token.Hash] = new(token)
		}
		for _, id := range getOwnIDs(token) {
			isUsed[id], isUsedWithPrefix[id] = true, token.Prefix != ""
		}
		// A revoked creator that this cluster has observed keeps its ID while it has descendants. A token that an earlier
		// release has imported names creators that it has not observed.
		view := token.GetLocalView()
		for _, id := range slices.Concat(view.Ancestors.GetIDs(), view.AncestorLineages.GetIDs()) {
			isUsed[id] = isUsed[id] || revocations.hasTombstoneID[id]
		}
	}
	for token := range catalog.Tokens {
		addStoredToken(token)
	}
	for _, token := range tokens {
		switch stored := storedTokens[token.Hash]; {
		case stored != nil:
			// The final record and its importer replace the provisional ones. It can only write, like them, so it has no descendants.
			result.StoredCount++
			if stored.IsProvisional && !token.IsProvisional && token.Roles == wire.RoleWrite && token.EarlierIDs == "" {
				update.PutTokens = append(update.PutTokens, token)
			}
		case revocations.selectsToken(token), isMarkerHash(token.Hash):
			result.RevokedCount++
		case isUsedWithPrefix[GetTokenID(token.Hash)]:
			result.ConflictingIDs = append(result.ConflictingIDs, GetTokenID(token.Hash))
		case slices.ContainsFunc(getOwnIDs(token), func(id string) bool { return isUsed[id] }):
			result.RevokedCount++
		case !isKept[GetTokenID(token.Hash)] && (hasDroppedRevocations || revocations.maySelectToken(token) || hasOffboarded && !isKept.containsAny(token.Ancestors.GetIDs())):
			result.UndecidedIDs = append(result.UndecidedIDs, GetTokenID(token.Hash))
		default:
			result.StoredCount++
			update.PutTokens = append(update.PutTokens, token)
			addStoredToken(token)
		}
	}
	update.Dependencies, update.IsImport = listImportDependencies(catalog.History, update.PutTokens), true
	return update, result
}

// ImportSelection divides the tokens of a file.
type ImportSelection struct {
	// Tokens are those to import, oldest first.
	Tokens []wire.Token
	// Duplicates have the ID of an older token. They were created with a chosen hash, so nobody has their secret.
	Duplicates []wire.Token
	// Revocation ends the excluded tokens in the importing cluster, and records them for later imports.
	Revocation adminapi.RevokeTokensRequest
	// Unmatched has the IDs and holders that select no token of the file, and that the cluster must therefore know.
	Unmatched adminapi.RevokeTokensRequest
}

// SelectImportedTokens applies request, the revocations that a file lacks, to its tokens. Its KeepTokens decides
// on those that its Holders have imported.
func SelectImportedTokens(tokens []wire.Token, request adminapi.RevokeTokensRequest) (result ImportSelection, _ error) {
	isUsed := idSet{}
	for _, token := range slices.SortedStableFunc(slices.Values(tokens), func(first, second wire.Token) int { return cmp.Compare(first.CreatedAt, second.CreatedAt) }) {
		if id := GetTokenID(token.Hash); isUsed[id] || isMarkerHash(token.Hash) {
			result.Duplicates = append(result.Duplicates, token)
		} else {
			isUsed[id], result.Tokens = true, append(result.Tokens, token)
		}
	}
	isKept := newIDSet(request.KeepTokens)
	request.AcceptsUnknownNames, request.KeepTokens = true, nil
	withoutImports := request
	withoutImports.IsOffboarding = true
	selection, err := selectTokens(api.Catalog{}, result.Tokens, wire.Token{}, withoutImports, 0)
	result.Unmatched = adminapi.RevokeTokensRequest{KeepsCreated: request.KeepsCreated, RevokesImports: true, IsDryRun: true}
	result.Unmatched.IDs, _ = findUnmatchedNames(selection.tokens, request)
	_, result.Unmatched.Holders = findUnmatchedNames(result.Tokens, request)
	result.Revocation, result.Revocation.IDs = request, slices.Clone(request.IDs)
	// Only the file has the lineage of a replacement, which alone links it to what a later replacement creates.
	for _, lineageID := range slices.Sorted(maps.Values(findRequestedLineages(selection.tokens, request))) {
		if lineageID != "" && !request.KeepsCreated && !slices.Contains(result.Revocation.IDs, lineageID) {
			result.Revocation.IDs = append(result.Revocation.IDs, lineageID)
		}
	}
	matchesHolder, isRequested, isExcluded := newHolderMatcher(request.Holders, false), newIDSet(request.IDs), map[wire.Digest]bool{}
	for _, token := range selection.tokens {
		// Only the file links the other tokens to request: by their earlier importer, or by the names of formats 1 and 2.
		if isExcluded[token.Hash] = true; !matchesHolder(token) && !isRequested.containsAny(slices.Concat(getOwnIDs(token), token.Ancestors.GetIDs())) {
			result.Revocation.IDs = append(result.Revocation.IDs, GetTokenID(token.Hash))
		}
	}
	result.Tokens = slices.DeleteFunc(result.Tokens, func(token wire.Token) bool { return isExcluded[token.Hash] })
	return result, cmp.Or(err, checkEarlierImports(result.Tokens, request.Holders, isKept))
}

// checkEarlierImports refuses tokens if one of holders has imported one without a decision. The predecessor may have revoked
// it or, in an offboarding, kept it, and an exclusion is final. An importer is kept by an ID that none of tokens has.
func checkEarlierImports(tokens []wire.Token, holders []string, isKept idSet) error {
	matchesImporter, isRemaining, undecidedIDs, undecidedCount := newHolderMatcher(holders, true), collectOwnIDs(tokens), idSet{}, 0
	for _, token := range tokens {
		ids := slices.DeleteFunc(token.LocalAncestors.GetIDs(), func(id string) bool { return isRemaining[id] })
		if ids = slices.Insert(ids, 0, GetTokenID(token.Hash)); matchesImporter(token) && !isKept.containsAny(ids) {
			undecidedIDs[ids[len(ids)-1]], undecidedCount = true, undecidedCount+1
		}
	}
	if undecidedCount == 0 {
		return nil
	}
	return fmt.Errorf("a person of --revoked-holder has imported %d of these tokens into the predecessor. If their offboarding has kept those, add --keep-token %[2]s. "+
		"To leave them out permanently, add --revoked %[2]s, without --keep-created", undecidedCount, strings.Join(slices.Sorted(maps.Keys(undecidedIDs)), ","))
}
