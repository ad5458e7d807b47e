package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

const (
	// The file tokensName has the valid tokens, for a successor cluster. lineagesName has every token that the follower has
	// seen, because the cluster forgets who created a revoked one.
	tokensName   = "tokens.json"
	lineagesName = "lineages.json"
	// tokenPollInterval is the shortest life of a token that the follower is sure to see.
	tokenPollInterval = 500 * time.Millisecond
)

// lineages is indexed by token ID. Each hash is cut to that ID, so that no import can revive a revoked token from it.
type lineages map[string]wire.Token

func (l lineages) addTokens(records []publicapi.TokenRecord) error {
	for _, record := range records {
		token, err := record.ToToken()
		if err != nil {
			return err
		}
		clear(token.Hash[wire.TokenIDSize:])
		l[wire.GetTokenID(token.Hash)] = token
	}
	return nil
}

// loadLineages accepts an absent file.
func loadLineages(directory string) (lineages, error) {
	var records []publicapi.TokenRecord
	if err := loadDocument(filepath.Join(directory, lineagesName), &records); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w. If you delete it, an undo lists the revoked tokens whose creators are unknown", err)
	}
	loaded := lineages{}
	return loaded, loaded.addTokens(records)
}

// saveLineages adds the tokens of snapshot to the file.
func saveLineages(directory string, snapshot client.TokenSnapshot) error {
	known, err := loadLineages(directory)
	if err != nil {
		return err
	}
	previousCount := len(known)
	if err := known.addTokens(snapshot.Tokens); err != nil || len(known) == previousCount {
		return err
	}
	var records []publicapi.TokenRecord
	for _, token := range known {
		records = append(records, publicapi.NewTokenRecord(token))
	}
	return saveDocument(filepath.Join(directory, lineagesName), records)
}

// selectTokens returns ids, and the other tokens that "token revoke" would select for them, with the token ownID.
// That token is selected only by its ID, because an undo must not revert an earlier one.
func (l lineages) selectTokens(ids []string, ownID string, keepsCreated bool) map[string]bool {
	isSelected, matches := map[string]bool{}, admin.NewIDMatcher(slices.Collect(maps.Values(l)), l[ownID], ids, keepsCreated)
	for id, token := range l {
		isSelected[id] = id != ownID && matches(token)
	}
	for _, id := range ids {
		isSelected[id] = true
	}
	return isSelected
}

// mentionsToken also finds a token that only its descendants or replacements name.
func (l lineages) mentionsToken(id string) bool {
	for knownID, token := range l {
		if knownID == id || slices.Contains(token.EarlierIDs.GetIDs(), id) || slices.Contains(token.Ancestors.GetIDs(), id) {
			return true
		}
	}
	return false
}

// mayHaveCreatedTokens is false only for a token that is known to lack the role admin.
func (l lineages) mayHaveCreatedTokens(id string) bool {
	token, isKnown := l[id]
	return !isKnown || token.Roles&wire.RoleAdmin != 0
}

// findFirstCreation returns a time before which none of ids existed.
func (l lineages) findFirstCreation(ids []string) time.Time {
	first := l[ids[0]].CreatedAt
	for _, id := range ids {
		// A replacement may be younger than its predecessor's descendants.
		if first = min(first, l[id].CreatedAt); l[id].EarlierIDs != "" {
			return time.Time{}
		}
	}
	return first.ToTime()
}

// recordTokens runs until ctx ends. A temporary failure must not interrupt the feed, so it is only reported.
func (f *follower) recordTokens(ctx context.Context) error {
	refreshTokens := f.source.NewTokenRefresher(filepath.Join(f.directory, tokensName))
	var savedVersion uint64
	for delay := time.Duration(0); sleep(ctx, delay) == nil; {
		snapshot, err := refreshTokens(ctx)
		if err == nil && snapshot.CatalogVersion != savedVersion {
			err = saveLineages(f.directory, snapshot)
		}
		if errors.Is(err, client.ErrForbidden) {
			return fmt.Errorf("a backup needs the role backup or admin: %w", err)
		}
		if delay = tokenPollInterval; err == nil {
			savedVersion = snapshot.CatalogVersion
		} else if delay = maxRetryDelay; ctx.Err() == nil {
			f.ReportEvent(fmt.Sprintf("Retrying in %v to save the tokens: %v", delay, err))
		}
	}
	return ctx.Err()
}
