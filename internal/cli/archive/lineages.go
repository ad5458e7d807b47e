package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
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

// lineagesDocument is the content of the file lineagesName.
type lineagesDocument struct {
	Tokens []publicapi.TokenRecord `json:"tokens"`
	// UnverifiedTokens are from an earlier release, or from a file that the follower's key had not signed. Only a reader without a key uses them.
	UnverifiedTokens []publicapi.TokenRecord `json:"unverified_tokens,omitempty"`
}

// loadLineagesDocument accepts an absent file. signatureErr is the result of its verification with key.
func loadLineagesDocument(directory string, key *signing.Key) (document lineagesDocument, signatureErr, _ error) {
	content, err := loadDocumentContent(filepath.Join(directory, lineagesName), new(json.RawMessage))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return document, nil, nil
	case err == nil && bytes.HasPrefix(content, []byte("[")): // Earlier releases stored only the list.
		err = json.Unmarshal(content, &document.UnverifiedTokens)
	case err == nil:
		err = json.Unmarshal(content, &document)
	}
	return document, key.VerifyDocument(lineagesPurpose, nil, content), err
}

func describeLineagesError(directory string, err error) error {
	return fmt.Errorf("read %q: %w. If you delete it, an undo lists the revoked tokens whose creators are unknown", filepath.Join(directory, lineagesName), err)
}

// loadLineages returns the tokens for which key vouches, or all if it is nil. unverified has those of them that an earlier
// release may have stored, which drops the local chain of an imported token.
func loadLineages(directory string, key *signing.Key) (loaded, unverified lineages, _ error) {
	document, signatureErr, err := loadLineagesDocument(directory, key)
	if err = cmp.Or(err, signatureErr); err != nil {
		return nil, nil, describeLineagesError(directory, err)
	}
	if unverified = (lineages{}); key == nil {
		err = unverified.addTokens(document.UnverifiedTokens)
	}
	loaded = maps.Clone(unverified)
	return loaded, unverified, cmp.Or(err, loaded.addTokens(document.Tokens))
}

// saveLineages adds the tokens of snapshot to the file, and signs it with key.
func saveLineages(directory string, snapshot client.TokenSnapshot, key *signing.Key) error {
	document, signatureErr, err := loadLineagesDocument(directory, key)
	if err != nil {
		return describeLineagesError(directory, err)
	}
	if signatureErr != nil {
		document = lineagesDocument{UnverifiedTokens: append(document.UnverifiedTokens, document.Tokens...)}
	}
	known := lineages{}
	if err := known.addTokens(document.Tokens); err != nil {
		return err
	}
	previousCount := len(known)
	if err := known.addTokens(snapshot.Tokens); err != nil || len(known) == previousCount && signatureErr == nil {
		return err
	}
	document.Tokens = nil
	for _, token := range known {
		document.Tokens = append(document.Tokens, publicapi.NewTokenRecord(token))
	}
	document.UnverifiedTokens = slices.DeleteFunc(document.UnverifiedTokens, func(record publicapi.TokenRecord) bool {
		token, err := record.ToToken()
		_, isVerified := known[wire.GetTokenID(token.Hash)]
		return err != nil || isVerified
	})
	return saveSignedDocument(filepath.Join(directory, lineagesName), lineagesPurpose, document, key)
}

// selectTokens returns ids, and the other tokens that "token revoke" would select for them, with the token ownID.
// That token is selected only by its ID, because an undo must not revert an earlier one.
func (l lineages) selectTokens(ids []string, ownID string, keepsCreated bool) (map[string]bool, error) {
	matches, err := admin.NewIDMatcher(slices.Collect(maps.Values(l)), l[ownID], ids, keepsCreated)
	if err != nil {
		return nil, err
	}
	isSelected := map[string]bool{}
	for id, token := range l {
		isSelected[id] = id != ownID && matches(token)
	}
	for _, id := range ids {
		isSelected[id] = true
	}
	return isSelected, nil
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
			err = saveLineages(f.directory, snapshot, f.Key)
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
