package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const (
	maxHolderSize    = 200
	maxTokenLifetime = 100 * 365 * 24 * time.Hour
	// maxChainLength bounds the ancestors that each token stores.
	maxChainLength = 32
	// issuerSeparator joins the names in wire.Token.Issuer. A holder cannot contain it.
	issuerSeparator = "\n"
)

// GetTokenID returns the public name of the token with the given hash.
func GetTokenID(hash wire.Digest) string { return wire.GetTokenID(hash) }

// getIssuers returns everyone who could have seen the secret of token, other than its holder. Each token
// stores the whole chain, so revoking an intermediate token does not hide the tokens that it created.
func getIssuers(token wire.Token) []string { return splitNames(token.Issuer) }

// splitNames returns the names in wire.Token.Issuer or wire.Token.Importers.
func splitNames(names string) []string {
	if names == "" {
		return []string{}
	}
	return strings.Split(names, issuerSeparator)
}

// IsSamePerson compares names without case, invisible characters and repeated spaces, and in Unicode form NFKC, so that two
// spellings that look alike do not spare a token.
func IsSamePerson(first, second string) bool {
	first, second = removeInvisibleCharacters(first), removeInvisibleCharacters(second)
	return haveSimilarLengths(first, second) && strings.EqualFold(norm.NFKC.String(first), norm.NFKC.String(second))
}

// removeInvisibleCharacters also replaces each run of white space with one space.
func removeInvisibleCharacters(name string) string {
	followsSpace := true
	return strings.TrimSuffix(strings.Map(func(character rune) rune {
		isSpace := unicode.IsSpace(character)
		if isSpace && followsSpace || unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		if followsSpace = isSpace; isSpace {
			return ' '
		}
		return character
	}, name), " ")
}

// maxLengthRatio bounds the decomposed lengths of two names of one person: a character in form NFKC decomposes into at most 4.
const maxLengthRatio = 5

// haveSimilarLengths is a cheap necessary condition for IsSamePerson.
func haveSimilarLengths(first, second string) bool {
	firstCount, secondCount := countDecomposedCharacters(first), countDecomposedCharacters(second)
	return max(firstCount, secondCount) <= maxLengthRatio*min(firstCount, secondCount)
}

func countDecomposedCharacters(name string) (count int) {
	for offset, character := range name {
		if count++; character < utf8.RuneSelf {
			continue
		}
		for index, value := range norm.NFKD.PropertiesString(name[offset:]).Decomposition() {
			if index > 0 && utf8.RuneStart(value) {
				count++
			}
		}
	}
	return count
}

// foldName returns equal results for exactly the names that IsSamePerson equates.
func foldName(name string) string { return foldCase(removeInvisibleCharacters(name)) }

// foldCase is the foldName of the releases before wire.SafetyFormat, whose subjects remain in the catalog.
func foldCase(name string) string {
	return strings.Map(func(character rune) rune {
		least := character
		for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
			least = min(least, other)
		}
		return least
	}, norm.NFKC.String(name))
}

// isFirstToken reports whether token is that of the cluster file, or replaced it under format version 1 or 2.
func isFirstToken(token wire.Token) bool { return token.Issuer == "" && token.UnnamedOrigin == "" }

// isLocalFirstToken reports whether every token may descend from token. Its replacement starts a lineage of its own.
func isLocalFirstToken(token wire.Token) bool {
	return isFirstToken(token) && token.LocalAncestors == ""
}

// extendAncestors returns the ancestors of a token that parent creates, and their lineages.
func extendAncestors(parent wire.Token) (ids, lineageIDs wire.TokenIDList) {
	return parent.Ancestors.AppendID(GetTokenID(parent.Hash)), parent.AncestorLineages.AppendID(parent.GetLineageID())
}

// setLocalCreator records that creator has created or imported token in this cluster.
func setLocalCreator(token *wire.Token, creator wire.Token) {
	view := creator.GetLocalView()
	token.LocalAncestors, token.LocalAncestorLineages = extendAncestors(view)
	token.IsFromLocalFirstToken = view.IsFromFirstToken || isLocalFirstToken(creator)
}

// appendLocalViews returns tokens, followed by each local view that differs, except that of actor.
func appendLocalViews(tokens []wire.Token, actor wire.Token) []wire.Token {
	views := slices.Clip(tokens)
	for _, token := range tokens {
		if token.LocalAncestors != "" && token != actor {
			views = append(views, token.GetLocalView())
		}
	}
	return views
}

// getOwnIDs returns the IDs of token and of the tokens that it replaced.
func getOwnIDs(token wire.Token) []string {
	return append(token.EarlierIDs.GetIDs(), GetTokenID(token.Hash))
}

// getRelatedIDs is getOwnIDs with the IDs of the tokens that created or imported token.
func getRelatedIDs(token wire.Token) []string {
	return slices.Concat(getOwnIDs(token), token.Ancestors.GetIDs(), token.LocalAncestors.GetIDs(), token.ImporterAncestors.GetIDs())
}

// idSet is a set of token IDs.
type idSet map[string]bool

func newIDSet(ids []string) idSet {
	set := idSet{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func (set idSet) containsAny(ids []string) bool {
	return slices.ContainsFunc(ids, func(id string) bool { return set[id] })
}

// selectRevokedIDs returns those of ids that belong to revoked tokens.
func selectRevokedIDs(catalog api.Catalog, ids []string) idSet {
	isRequested, isRevoked := newIDSet(ids), idSet{}
	if len(ids) == 0 || catalog.History == nil {
		return isRevoked
	}
	for hash := range catalog.History.VisitRevokedTokens {
		if id := GetTokenID(hash); isRequested[id] {
			isRevoked[id] = true
		}
	}
	return isRevoked
}

func containsPerson(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return IsSamePerson(name, other) })
}

// getChain returns the issuers of a token that parent creates.
func getChain(parent wire.Token) []string {
	issuers := getIssuers(parent)
	if containsPerson(issuers, parent.Holder) {
		return issuers
	}
	return append(issuers, parent.Holder)
}

func isExpired(token wire.Token, now wire.Timestamp) bool {
	return token.ExpiresAt != 0 && token.ExpiresAt <= now
}

func describeTokens(tokens []wire.Token) []adminapi.Token {
	documents := make([]adminapi.Token, len(tokens))
	for index, token := range tokens {
		documents[index] = describeToken(token)
	}
	return documents
}

func describeToken(token wire.Token) adminapi.Token {
	document := adminapi.Token{
		ID: GetTokenID(token.Hash), Roles: config.FormatRoles(token.Roles), Prefix: token.Prefix, Holder: token.Holder,
		Issuers: getIssuers(token), CreatedAt: convertTimestamp(token.CreatedAt), ExpiresAt: convertTimestamp(token.ExpiresAt),
		RateLimit: token.RateLimit, Ancestors: token.Ancestors.GetIDs(), IsCreateOnly: token.IsCreateOnly, IsProvisional: token.IsProvisional,
		LocalAncestors: token.LocalAncestors.GetIDs(),
	}
	if token.Prefix != "" {
		document.Prefixes = token.GetPrefixes()
	}
	return document
}

// ListTokens returns the tokens within the prefixes of actor, oldest first.
func (s *Service) ListTokens(ctx context.Context, actor wire.Token) (adminapi.TokenList, error) {
	catalog, err := s.GetCatalog(ctx, true)
	if err != nil {
		return adminapi.TokenList{}, err
	}
	// A growing slice, or one of wire.Token, would take several times the memory.
	documents := make([]adminapi.Token, 0, countTokens(catalog, actor))
	for token := range catalog.Tokens {
		if actor.CoversToken(&token) {
			documents = append(documents, describeToken(token))
		}
	}
	slices.SortFunc(documents, func(first, second adminapi.Token) int {
		return cmp.Or(first.CreatedAt.Compare(second.CreatedAt), cmp.Compare(first.Holder, second.Holder))
	})
	return adminapi.TokenList{Tokens: documents}, nil
}

func checkHolder(holder string) error {
	if adminapi.RedactSecrets(holder) != holder {
		return errors.New("invalid holder: expected the name of a person, but it contains the secret of a token")
	}
	if len(holder) > maxHolderSize || !utf8.ValidString(holder) || strings.ContainsFunc(holder, unicode.IsControl) || holder != strings.TrimSpace(holder) {
		return fmt.Errorf("invalid holder %.50q: expected at most %d bytes of UTF-8, without control characters or surrounding spaces", holder, maxHolderSize)
	}
	return nil
}

// ParseTokenSpecification validates every field other than SHA256, and returns a token that is created at now.
func ParseTokenSpecification(specification adminapi.TokenSpecification, now wire.Timestamp) (wire.Token, error) {
	token := wire.Token{Holder: specification.Holder, CreatedAt: now, RateLimit: specification.RateLimit, IsCreateOnly: specification.IsCreateOnly}
	if err := checkPrefixes(specification.ListPrefixes()); err != nil {
		return token, err
	}
	token.SetPrefixes(specification.ListPrefixes())
	for _, name := range specification.Roles {
		role, err := config.ParseRole(name)
		if err != nil {
			return token, fmt.Errorf("invalid role %.50q: %w", name, err)
		}
		token.Roles |= role
	}
	switch lifetime := specification.LifetimeMilliseconds; {
	case token.Roles == 0:
		return token, errors.New("a token needs at least one role")
	case token.IsCreateOnly && token.Roles&wire.RoleWrite == 0:
		return token, errors.New("a create-only token needs the role write")
	case lifetime < 0 || lifetime > maxTokenLifetime.Milliseconds():
		return token, fmt.Errorf("the lifetime is %d ms, expected at most 100 years", lifetime)
	case lifetime > 0:
		token.ExpiresAt = now + wire.Timestamp(lifetime)
	}
	return token, checkHolder(token.Holder)
}

func buildToken(specification adminapi.TokenSpecification, actor wire.Token, now wire.Timestamp) (wire.Token, error) {
	token, err := ParseTokenSpecification(specification, now)
	if err != nil {
		return token, publicapi.ErrMalformedRequest.WithDetail("%v", err)
	}
	if token.Hash, err = config.ParseDigest(specification.SHA256); err != nil {
		return token, publicapi.ErrMalformedRequest.WithDetail("invalid sha256: %v", err)
	}
	token.Holder, token.Issuer = cmp.Or(token.Holder, actor.Holder), strings.Join(getChain(actor), issuerSeparator)
	token.UnnamedOrigin = getUnnamedOrigin(actor)
	token.Ancestors, token.AncestorLineages = extendAncestors(actor)
	token.IsFromFirstToken, token.HasLimitedCreator = actor.IsFromFirstToken || isFirstToken(actor), actor.RateLimit != 0
	if actor.LocalAncestors != "" {
		setLocalCreator(&token, actor)
		token.Importers, token.ImporterAncestors = actor.Importers, actor.ImporterAncestors
	}
	token.SetPrefixes(GetEffectivePrefixes(specification))
	if err := checkRights(token, actor); err != nil {
		return token, publicapi.ErrForbidden.WithDetail("cannot create the token of %q: %v", token.Holder, err)
	}
	if max(len(token.Ancestors.GetIDs()), len(token.LocalAncestors.GetIDs())) > maxChainLength {
		return token, publicapi.ErrForbidden.WithDetail("your token descends from %d others, which is the limit: create the token with one of those", maxChainLength)
	}
	return token, nil
}

// CreateTokens implements adminapi.CreateTokens.
func (s *Service) CreateTokens(ctx context.Context, actor wire.Token, request adminapi.CreateTokensRequest) (adminapi.TokenList, error) {
	if len(request.Tokens) == 0 || len(request.Tokens) > adminapi.MaxTokensPerRequest {
		return adminapi.TokenList{}, publicapi.ErrMalformedRequest.WithDetail("expected 1 to %d tokens", adminapi.MaxTokensPerRequest)
	}
	now, err := s.getCreationTime(ctx, request.Tokens)
	if err != nil {
		return adminapi.TokenList{}, err
	}
	tokens := make([]wire.Token, len(request.Tokens))
	for index, specification := range request.Tokens {
		if tokens[index], err = buildToken(specification, actor, now); err != nil {
			return adminapi.TokenList{}, err
		}
	}
	if !request.IsDryRun {
		requestedTokens := tokens
		plan := func(catalog api.Catalog) (api.CatalogUpdate, error) {
			if request.IsResumed && request.StartVersion < catalog.History.GetCompactionVersion() {
				return api.CatalogUpdate{}, adminapi.ErrRefused.WithDetail("the catalog has dropped revocations since the first attempt, so it cannot be resumed: create new tokens")
			}
			if setDelegation(catalog, actor, requestedTokens); request.IsResumed {
				tokens = reconcileTokens(catalog, requestedTokens)
			}
			update, err := planCreation(catalog, tokens)
			if err == nil && request.IsResumed && len(update.PutTokens) > 0 && mayHaveDepartedCreator(catalog, request) {
				return api.CatalogUpdate{}, adminapi.ErrRefused.WithDetail("a token that an earlier attempt may have used was revoked, or all data was moved, as in an offboarding, " +
					"so a former operator may know the secrets: create new tokens")
			}
			if err == nil {
				err = applyDelegationQuota(catalog, actor, &update)
			}
			if err == nil && actor.RateLimit != 0 {
				// A concurrent creation could use the same remainder of the limit.
				update.RequiresVersion, err = true, checkDelegatedRates(catalog.Tokens, update.PutTokens)
			}
			return update, err
		}
		version, err := s.updateCatalog(ctx, actor, plan)
		if err == nil {
			err = s.protectCoveredKeys(ctx, version, tokens)
		}
		if errors.Is(err, api.ErrShardFull) {
			return adminapi.TokenList{}, adminapi.ErrRefused.WithDetail("the catalog is full: revoke expired or unused tokens, or raise a memory_limit below 1 GiB on all nodes")
		} else if err != nil {
			return adminapi.TokenList{}, err
		}
	}
	return adminapi.TokenList{Tokens: describeTokens(tokens)}, nil
}

// protectCoveredKeys succeeds once no node can delete a key of a create-only token among tokens, which version contains.
// A node with an older catalog would not refuse that deletion.
func (s *Service) protectCoveredKeys(ctx context.Context, version wire.Version, tokens []wire.Token) error {
	if slices.ContainsFunc(tokens, func(token wire.Token) bool { return token.IsCreateOnly }) && s.raiseCatalogFloors(ctx, version) > 0 {
		return publicapi.ErrUnavailable.WithDetail(`a shard has not confirmed a create-only token. It is stored, and prevents deletions until it is revoked: see "token list"`)
	}
	return nil
}

// mayHaveDepartedCreator also counts a relayout, because offboarding a user of a shared token only replaces that token.
func mayHaveDepartedCreator(catalog api.Catalog, request adminapi.CreateTokensRequest) bool {
	if catalog.Settings.RelayoutVersion > request.StartVersion {
		return true
	}
	isAdministrator := idSet{}
	for token := range catalog.Tokens {
		if token.Roles&wire.RoleAdmin != 0 {
			maps.Copy(isAdministrator, newIDSet(getOwnIDs(token)))
		}
	}
	if request.CreatorID != "" && !isAdministrator[request.CreatorID] {
		return true
	}
	// A later attempt counts only with a tombstone, because its token may have been mistyped.
	isResumer := newIDSet(request.ResumerIDs)
	for hash := range catalog.History.VisitRevokedTokens {
		if id := GetTokenID(hash); !isAdministrator[id] && (isResumer[id] || request.CreatorID == "") {
			return true
		}
	}
	return false
}

// reconcileTokens implements adminapi.CreateTokensRequest.IsResumed.
func reconcileTokens(catalog api.Catalog, requestedTokens []wire.Token) []wire.Token {
	tokens, ids, indexes := slices.Clone(requestedTokens), make([]string, len(requestedTokens)), map[wire.Digest]int{}
	for index, token := range tokens {
		ids[index], indexes[token.Hash] = GetTokenID(token.Hash), index
	}
	for stored := range catalog.Tokens {
		if index, isRequested := indexes[stored.Hash]; isRequested && haveSameRights(tokens[index], stored) {
			tokens[index] = stored
		}
	}
	isRevoked := selectRevokedIDs(catalog, ids)
	return slices.DeleteFunc(tokens, func(token wire.Token) bool { return isRevoked[GetTokenID(token.Hash)] })
}

// planCreation never overwrites a token or its tombstone. One that an earlier attempt has stored replaces its element of tokens.
func planCreation(catalog api.Catalog, tokens []wire.Token) (update api.CatalogUpdate, err error) {
	// storedTokens has an entry for each requested hash, which is nil until a token with that hash is found.
	storedTokens := make(map[wire.Digest]*wire.Token, len(tokens))
	ids := make([]string, len(tokens))
	for index, token := range tokens {
		storedTokens[token.Hash], ids[index] = nil, GetTokenID(token.Hash)
	}
	if revokedIDs := slices.Sorted(maps.Keys(selectRevokedIDs(catalog, ids))); len(revokedIDs) > 0 {
		return update, adminapi.ErrRefused.WithDetail("token %s was revoked, so its secret cannot be used again", revokedIDs[0])
	}
	isRequestedID, isUsedID := newIDSet(ids), idSet{}
	for token := range catalog.Tokens {
		if _, isRequested := storedTokens[token.Hash]; isRequested {
			storedTokens[token.Hash] = new(token)
		}
		if id := GetTokenID(token.Hash); isRequestedID[id] {
			isUsedID[id] = true
		}
	}
	for index, token := range tokens {
		stored := storedTokens[token.Hash]
		if stored == nil {
			if isUsedID[ids[index]] || isMarkerHash(token.Hash) {
				return update, adminapi.ErrRefused.WithDetail("the sha256 that starts with %s is reserved or has the ID of another token, expected the hash of a random secret", ids[index])
			}
			isUsedID[ids[index]] = true
			update.PutTokens, storedTokens[token.Hash] = append(update.PutTokens, token), new(token)
			continue
		}
		if token.CreatedAt, token.ExpiresAt = stored.CreatedAt, stored.ExpiresAt; token != *stored {
			return update, adminapi.ErrRefused.WithDetail("a different token has the hash of token %s", GetTokenID(token.Hash))
		}
		tokens[index] = *stored
	}
	return update, nil
}
