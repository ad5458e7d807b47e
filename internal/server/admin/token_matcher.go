package admin

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// NewIDMatcher returns a function that reports whether the revocation of ids by actor selects one of tokens. Like that
// revocation, it fails if ids has a first token whose descendants would remain without keepsCreated.
func NewIDMatcher(tokens []wire.Token, actor wire.Token, ids []string, keepsCreated bool) (func(wire.Token) bool, error) {
	views := appendLocalViews(tokens, actor)
	lineageIDs, _ := findRevokedLineages(api.Catalog{}, views, ids)
	matches := newIDMatcher(tokens, actor, adminapi.RevokeTokensRequest{IDs: ids, KeepsCreated: keepsCreated}, lineageIDs...)
	if keepsCreated {
		return matches, nil
	}
	selected := slices.DeleteFunc(slices.Clone(tokens), func(token wire.Token) bool { return !matches(token) })
	return matches, checkFirstTokenChildren(views, selected, actor, ids)
}
