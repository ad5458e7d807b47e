package admin

import (
	"cmp"
	"context"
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

// RevokeTokens implements adminapi.RevokeTokens.
func (s *Service) RevokeTokens(ctx context.Context, actor wire.Token, request adminapi.RevokeTokensRequest) (adminapi.Revocation, error) {
	// Only the selection of expired tokens needs a verified time. No other revocation may wait for one.
	getTime := s.estimateClusterTime
	if request.Expired {
		getTime = s.MeasureClusterTime
	}
	now, err := getTime(ctx)
	if err != nil {
		return adminapi.Revocation{}, err
	}
	var revoked []wire.Token
	version, err := s.updateCatalog(ctx, actor, func(catalog api.Catalog) (update api.CatalogUpdate, err error) {
		if revoked, update, err = planRevocation(catalog, actor, request, now); request.IsDryRun {
			return api.CatalogUpdate{}, err
		}
		return update, err
	})
	revocation := adminapi.Revocation{Tokens: describeTokens(revoked)}
	if err != nil || request.IsDryRun {
		return revocation, err
	}
	if len(revoked) > 0 && (request.ReplacementSHA256 != "" || !slices.Contains(revoked, actor)) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, firstFloorTimeout)
		defer cancel()
	}
	gossipEnded := time.After(gossipDuration)
	revocation.PendingShardCount = s.raiseCatalogFloors(ctx, version)
	<-gossipEnded
	return revocation, nil
}

// raiseCatalogFloors makes the data shards refuse writes that an older catalog authorized. It returns the
// number of shards that did not confirm.
func (s *Service) raiseCatalogFloors(ctx context.Context, version wire.Version, skippedShards ...wire.ShardID) int {
	var pendingCount atomic.Int64
	visitShards(1, s.Genesis.ShardCount, func(shard wire.ShardID) {
		if !slices.Contains(skippedShards, shard) && s.raiseFloors(ctx, shard, api.Floors{CatalogVersion: version}) != nil {
			pendingCount.Add(1)
		}
	})
	return int(pendingCount.Load())
}

// isUnrestricted reports whether token can create any other token, now and in the future.
func isUnrestricted(token wire.Token) bool {
	return token.Roles == wire.AllRoles && token.Prefix == "" && token.ExpiresAt == 0 && token.RateLimit == 0
}

func isKnownTo(token wire.Token, person string) bool {
	return IsSamePerson(token.Holder, person) || containsPerson(getIssuers(token), person)
}

func isKnownToAny(token wire.Token, people []string) bool {
	return slices.ContainsFunc(people, func(person string) bool { return isKnownTo(token, person) })
}

func selectTokens(catalog api.Catalog, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp) (selected []wire.Token, err error) {
	unmatchedIDs := map[string]bool{}
	for _, id := range request.IDs {
		unmatchedIDs[id] = true
	}
	for token := range catalog.Tokens {
		id, isInScope := GetTokenID(token.Hash), strings.HasPrefix(token.Prefix, actor.Prefix)
		isNamed := unmatchedIDs[id] || isKnownToAny(token, request.Holders)
		if isNamed && !isInScope {
			return nil, publicapi.ErrForbidden.WithDetail("token %s is outside the prefix of your token", id)
		}
		if isNamed || request.Expired && isInScope && isExpired(token, now) {
			selected = append(selected, token)
			delete(unmatchedIDs, id)
		}
	}
	if index := slices.IndexFunc(request.IDs, func(id string) bool { return unmatchedIDs[id] }); index >= 0 {
		return nil, adminapi.ErrRefused.WithDetail("the ID at position %d matches no token; it may have been revoked already", index+1)
	}
	for _, person := range request.Holders {
		if !slices.ContainsFunc(selected, func(token wire.Token) bool { return isKnownTo(token, person) }) {
			return nil, adminapi.ErrRefused.WithDetail("no token was held or issued by %q; they may have been revoked already", person)
		}
	}
	return selected, nil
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
	issuers := getIssuers(actor)
	if token.Holder = cmp.Or(request.ReplacementHolder, actor.Holder); !IsSamePerson(token.Holder, actor.Holder) {
		// A person could otherwise escape their offboarding by giving their token another name.
		issuers, token.UnnamedOrigin = getChain(actor), GetTokenID(token.Hash)
	}
	remaining := slices.DeleteFunc(slices.Clone(issuers), func(name string) bool { return containsPerson(request.Holders, name) })
	if len(remaining) < len(issuers) {
		token.UnnamedOrigin = GetTokenID(token.Hash)
	}
	token.Issuer, token.CreatedAt = strings.Join(remaining, issuerSeparator), now
	if containsPerson(request.Holders, token.Holder) {
		return token, adminapi.ErrRefused.WithDetail("the replacement of your token needs a holder other than %q: set --new-holder", token.Holder)
	}
	return token, nil
}

func planRevocation(
	catalog api.Catalog, actor wire.Token, request adminapi.RevokeTokensRequest, now wire.Timestamp,
) (revoked []wire.Token, update api.CatalogUpdate, err error) {
	if revoked, err = selectTokens(catalog, actor, request, now); err != nil {
		return nil, update, err
	}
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
	storedTokens := slices.Collect(catalog.Tokens)
	remainingCount := countUnrestricted(storedTokens) + countUnrestricted(update.PutTokens) - countUnrestricted(revoked)
	if remainingCount == 0 && countUnrestricted(revoked) > 0 && !request.IsForced {
		return nil, update, adminapi.ErrRefused.WithDetail(
			"this revokes the last token that has every role and no prefix, expiry or rate limit, and no other token could create one again: create another first")
	}
	for _, token := range revoked {
		update.DeleteTokens = append(update.DeleteTokens, token.Hash)
	}
	if !request.IsForced && !slices.ContainsFunc(slices.Concat(update.PutTokens, storedTokens), func(token wire.Token) bool {
		return token.Roles&wire.RoleAdmin != 0 && !isExpired(token, now) && !slices.Contains(update.DeleteTokens, token.Hash)
	}) {
		return nil, update, adminapi.ErrRefused.WithDetail("this revokes the last token with the admin role: create another first")
	}
	return revoked, update, nil
}

func countUnrestricted(tokens []wire.Token) (count int) {
	for _, token := range tokens {
		if isUnrestricted(token) {
			count++
		}
	}
	return count
}
