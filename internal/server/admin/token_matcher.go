package admin

import (
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// NewIDMatcher returns a function that reports whether the revocation of ids by actor selects one of tokens.
func NewIDMatcher(tokens []wire.Token, actor wire.Token, ids []string, keepsCreated bool) func(wire.Token) bool {
	return newIDMatcher(tokens, actor, adminapi.RevokeTokensRequest{IDs: ids, KeepsCreated: keepsCreated})
}
