package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// firstFloorTimeout bounds the wait for the floors after a new revocation, so that an unavailable shard does not
// delay the caller's next step.
const firstFloorTimeout = 2 * time.Second

// gossipDuration lets most nodes learn of a revocation, so that they refuse a write with 401. On a node that has not,
// the shard refuses it, and its outcome is unknown.
const gossipDuration = time.Second

// maxReplacementCount bounds wire.Token.EarlierIDs. Dropping an ID instead would let a thief escape the revocation by that ID.
const maxReplacementCount = 4096

// RevokeTokens implements adminapi.RevokeTokens. The commit has no condition on the catalog's version, which a thief
// could raise continually. Instead, the system shard also deletes what the selected lineages have stored since the plan.
func (s *Service) RevokeTokens(ctx context.Context, actor wire.Token, request adminapi.RevokeTokensRequest) (adminapi.Revocation, error) {
	if request.IsOffboarding || request.AcceptsUnknownNames {
		if err := CheckClusterScope(actor); err != nil {
			return adminapi.Revocation{}, err
		}
	}
	// Only the selection of expired tokens needs a verified time. No other revocation may wait for one.
	getTime := s.estimateClusterTime
	if request.Expired {
		getTime = s.MeasureClusterTime
	}
	now, err := getTime(ctx)
	if err != nil {
		return adminapi.Revocation{}, err
	}
	// The commit needs the memory of the plan, so only these remain of it.
	documents, isActorRevoked := []adminapi.Token{}, false
	var predecessorIDs, listedIDs []string
	version, err := s.commitAfterImportFence(ctx, actor, request, now, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if listedIDs, err = s.selectListedTokens(catalog, actor, request); err != nil {
			return update, err
		}
		revoked, update, err := planRevocation(catalog, actor, request, now, listedIDs...)
		documents, isActorRevoked = describeTokens(revoked), slices.Contains(revoked, actor)
		if err == nil && len(request.IDs) > 0 && !request.KeepsCreated && s.getTokenOrigin(catalog).FirstVersion == 0 {
			err = checkFormat1Children(collectTokens(catalog), revoked, actor)
		}
		if record := catalog.Succession; err == nil && len(revoked) > 0 && record.IsRetired() && !request.IsForRetiredCluster {
			err = adminapi.ErrRefused.WithDetail("this cluster is retired, so revoke the tokens in its successor, %s. "+
				"To end their access to this cluster too, add --retired", record.SuccessorID)
		}
		if predecessorIDs = catalog.Succession.Predecessors; request.IsDryRun {
			return api.CatalogUpdate{}, err
		}
		return update, err
	})
	if errors.Is(err, api.ErrShardFull) {
		return adminapi.Revocation{}, adminapi.ErrRefused.WithDetail("the catalog is full: revoke one holder at a time, and without replacing your own token")
	}
	revocation := adminapi.Revocation{Tokens: documents, ListedCount: len(listedIDs), Predecessors: predecessorIDs, IsDryRun: request.IsDryRun}
	if err != nil || request.IsDryRun {
		return revocation, err
	}
	if len(documents) > 0 && (request.ReplacementSHA256 != "" || !isActorRevoked) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, firstFloorTimeout)
		defer cancel()
	}
	gossipEnded := time.After(gossipDuration)
	revocation.PendingShardCount = s.confirmRevocation(ctx, version)
	<-gossipEnded
	return revocation, nil
}

// confirmRevocation is raiseCatalogFloors, but also counts each shard, the system shard too, that would lose the revocation with a zone.
func (s *Service) confirmRevocation(ctx context.Context, version wire.Version) int {
	var pendingCount atomic.Int64
	visitShards(0, s.Genesis.ShardCount, func(shard wire.ShardID) {
		hasFloor := shard == wire.SystemShard || s.updateMetadata(ctx, shard, &wire.CatalogFloor{CatalogVersion: version}) == nil
		if !hasFloor || s.confirmZones(ctx, shard) != nil {
			pendingCount.Add(1)
		}
	})
	return int(pendingCount.Load())
}

func (s *Service) confirmZones(ctx context.Context, shard wire.ShardID) error {
	_, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(struct{}, error)) {
		operations.ConfirmZones(shard, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// raiseCatalogFloors makes the data shards refuse writes that an older catalog authorized. It returns the
// number of shards that did not confirm.
func (s *Service) raiseCatalogFloors(ctx context.Context, version wire.Version, skippedShards ...wire.ShardID) int {
	return s.updateDataShards(ctx, &wire.CatalogFloor{CatalogVersion: version}, skippedShards...)
}

// updateDataShards returns the number of shards that have not confirmed update.
func (s *Service) updateDataShards(ctx context.Context, update wire.MetadataUpdate, skippedShards ...wire.ShardID) int {
	var pendingCount atomic.Int64
	visitShards(1, s.Genesis.ShardCount, func(shard wire.ShardID) {
		if !slices.Contains(skippedShards, shard) && s.updateMetadata(ctx, shard, update) != nil {
			pendingCount.Add(1)
		}
	})
	return int(pendingCount.Load())
}

// newPersonFinder returns a function that reports whether a name is one of people, with its result of foldName. It
// normalizes each name at most once, because tokens repeat the names of their issuers.
func newPersonFinder(people []string) func(name string) (foldedName string, isFound bool) {
	isRequested, foldedNames, maxLength := map[string]bool{}, map[string]string{}, 0
	for _, person := range people {
		isRequested[foldName(person)], maxLength = true, max(maxLength, maxLengthRatio*countDecomposedCharacters(removeInvisibleCharacters(person)))
	}
	return func(name string) (string, bool) {
		foldedName, isCached := foldedNames[name]
		if !isCached {
			if foldedName = issuerSeparator; countDecomposedCharacters(removeInvisibleCharacters(name)) <= maxLength {
				foldedName = foldName(name) // It never returns issuerSeparator.
			}
			foldedNames[name] = foldedName
		}
		return foldedName, isRequested[foldedName]
	}
}

// getPeople returns the holder and the issuers of token, and with includesImporters also its importers.
func getPeople(token wire.Token, includesImporters bool) []string {
	people := append(getIssuers(token), token.Holder)
	if includesImporters {
		people = append(people, splitNames(token.Importers)...)
	}
	return people
}

// newHolderMatcher returns a function that reports whether one of people is in the result of getPeople for a token.
func newHolderMatcher(people []string, includesImporters bool) func(wire.Token) bool {
	findPerson := newPersonFinder(people)
	matchesName := func(name string) bool {
		_, isFound := findPerson(name)
		return isFound
	}
	return func(token wire.Token) bool {
		return len(people) > 0 && (matchesName(token.Holder) || slices.ContainsFunc(getIssuers(token), matchesName) ||
			includesImporters && slices.ContainsFunc(splitNames(token.Importers), matchesName))
	}
}

// buildReplacement returns a token with the rights of actor, whose secret request.Holders have not seen.
func buildReplacement(actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp) (token wire.Token, err error) {
	token = actor
	if token.Hash, err = config.ParseDigest(request.ReplacementSHA256); err != nil {
		return token, publicapi.ErrMalformedRequest.WithDetail("invalid replacement_sha256: %v", err)
	}
	if err := checkHolder(request.ReplacementHolder); err != nil {
		return token, publicapi.ErrMalformedRequest.WithDetail("%v", err)
	}
	if token.Hash == actor.Hash {
		return token, adminapi.ErrRefused.WithDetail("replacement_sha256 is the hash of your own token, expected that of a new secret")
	}
	if len(actor.EarlierIDs.GetIDs()) >= maxReplacementCount {
		return token, adminapi.ErrRefused.WithDetail("your token has %d predecessors, which is the limit: create another token, and revoke this one with --keep-created", maxReplacementCount)
	}
	if isLocalFirstToken(actor) {
		token.EarlierIDs = token.EarlierIDs.AppendID(GetTokenID(token.Hash))
	}
	token.EarlierIDs = token.EarlierIDs.AppendID(GetTokenID(actor.Hash))
	if isFirstToken(actor) || actor.UnnamedOrigin == GetTokenID(actor.Hash) {
		token.UnnamedOrigin = GetTokenID(token.Hash)
	}
	issuers := getIssuers(actor)
	if token.Holder = cmp.Or(request.ReplacementHolder, actor.Holder); !IsSamePerson(token.Holder, actor.Holder) {
		// A person could otherwise escape their offboarding by giving their token another name.
		issuers, token.UnnamedOrigin = getChain(actor), GetTokenID(token.Hash)
	}
	isRevokedHolder := func(name string) bool { return containsPerson(request.Holders, name) }
	token.Importers = strings.Join(slices.DeleteFunc(splitNames(actor.Importers), isRevokedHolder), issuerSeparator)
	remaining := slices.DeleteFunc(slices.Clone(issuers), isRevokedHolder)
	if len(remaining) < len(issuers) {
		token.UnnamedOrigin = GetTokenID(token.Hash)
	}
	// An UnnamedOrigin may be a renamed predecessor, so the names of actor need not be its first ones.
	if hasChangedNames(token) && actor.UnnamedOrigin == "" {
		token.FormerChain = getStoredChain(actor)
	}
	token.Issuer, token.CreatedAt, token.HasLimitedCreator = strings.Join(remaining, issuerSeparator), now, actor.RateLimit != 0
	if containsPerson(request.Holders, token.Holder) {
		return token, adminapi.ErrRefused.WithDetail("the replacement of your token needs a holder other than %q: set --new-holder", token.Holder)
	}
	return token, nil
}

// collectTokens counts the tokens first, because a growing slice would take over twice their memory.
func collectTokens(catalog api.Catalog) []wire.Token {
	return slices.AppendSeq(make([]wire.Token, 0, countTokens(catalog, wire.Token{})), catalog.Tokens)
}

// countTokens returns the number of tokens that actor covers.
func countTokens(catalog api.Catalog, actor wire.Token) (tokenCount int) {
	for token := range catalog.Tokens {
		if actor.CoversToken(&token) {
			tokenCount++
		}
	}
	return tokenCount
}

func planRevocation(
	catalog api.Catalog, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp, listedIDs ...string,
) (revoked []wire.Token, update api.CatalogUpdate, err error) {
	stored := collectTokens(catalog)
	selection, err := selectTokensInPlace(catalog, stored, actor, request, now, listedIDs...)
	if err != nil {
		return nil, update, err
	}
	revoked = selection.tokens
	isActorSelected := slices.Contains(revoked, actor)
	if request.ReplacementSHA256 != "" {
		replacement, err := buildReplacement(actor, request, now)
		if err == nil {
			update, err = planCreation(catalog, []wire.Token{replacement})
		}
		if err != nil {
			return nil, update, err
		}
		if !isActorSelected {
			revoked = append(revoked, actor)
		}
	} else if isActorSelected && !slices.Contains(request.IDs, GetTokenID(actor.Hash)) {
		return nil, update, adminapi.ErrRefused.WithDetail("your own token is among those to revoke: replace it with --new-token-file")
	}
	update.TombstoneLineages = getTombstoneLineages(revoked, actor, request)
	update.RequiredTokens = []wire.Digest{actor.Hash}
	isRevoked := map[wire.Digest]bool{}
	for _, token := range revoked {
		update.DeleteTokens, isRevoked[token.Hash] = append(update.DeleteTokens, token.Hash), true
		if isLocalFirstToken(token) {
			// The commit could not trace the new lineage of a concurrent replacement. That can fail it only once.
			update.RequiredTokens = append(update.RequiredTokens, token.Hash)
		}
	}
	addRevocationMarkers(&update, catalog, actor, revoked, request)
	update.RevokedLineages, update.SparedLineages = selection.revokedLineages, selection.sparedLineages
	// requireRemaining makes the update conditional on a token that qualifies, which a concurrent revocation may delete.
	requireRemaining := func(qualifies func(wire.Token) bool) bool {
		if slices.ContainsFunc(update.PutTokens, qualifies) {
			return true
		}
		for _, candidates := range [][]wire.Token{{actor}, stored} {
			if index := slices.IndexFunc(candidates, func(token wire.Token) bool { return !isRevoked[token.Hash] && qualifies(token) }); index >= 0 {
				update.RequiredTokens = append(update.RequiredTokens, candidates[index].Hash)
				return true
			}
		}
		return false
	}
	if !request.IsForced && slices.ContainsFunc(revoked, isUnrestricted) && !requireRemaining(isUnrestricted) {
		if len(listedIDs) > 0 {
			return nil, update, adminapi.ErrRefused.WithDetail("nothing has changed, because this revokes the last unrestricted token, %s, and yours could not create one again: "+
				"run the command with that token and --new-token-file", GetTokenID(revoked[slices.IndexFunc(revoked, isUnrestricted)].Hash))
		}
		return nil, update, adminapi.ErrRefused.WithDetail(
			"this revokes the last token that has every role and no prefix, expiry, rate limit or restriction to new keys, and no other token could create one again: create another first")
	}
	if !request.IsForced && !requireRemaining(func(token wire.Token) bool { return token.Roles&wire.RoleAdmin != 0 && !isExpired(token, now) }) {
		return nil, update, adminapi.ErrRefused.WithDetail("this revokes the last token with the admin role: create another first")
	}
	return revoked, update, nil
}
