package admin

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDescendantsOfATokenWithAPrefixShareOneQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefixSize = 1000
		parent, other := issueToken(t, rootToken, "room", wire.RoleAdmin), issueToken(t, rootToken, "other", wire.RoleAdmin)
		parent.Prefix, other.Prefix = "room/", "room/"
		backend := newTableBackend(rootToken, parent, other)
		service, secretCount := &Service{Backend: backend}, 0
		createTokens := func(actor wire.Token, count int) error {
			var request adminapi.CreateTokensRequest
			for range count {
				secretCount++
				request.Tokens = append(request.Tokens, adminapi.TokenSpecification{
					SHA256: formatHash(fmt.Sprint(secretCount)), Roles: []string{"admin"}, Prefix: "room/" + strings.Repeat("/", prefixSize),
				})
			}
			_, err := service.CreateTokens(t.Context(), actor, request)
			return err
		}
		const overAThird = maxDelegationSize / prefixSize / 3
		if err := createTokens(parent, overAThird); err != nil {
			t.Fatal(err)
		}
		tokens := backend.listTokens()
		child := tokens[slices.IndexFunc(tokens, func(token wire.Token) bool { return len(token.Prefix) > prefixSize })]
		// Each of two concurrent creations fits by itself.
		backend.beforeCommit = sync.OnceFunc(func() {
			if err := createTokens(parent, overAThird); err != nil {
				t.Error(err)
			}
		})
		requireRefusal(t, createTokens(child, overAThird), "the descendants of token "+GetTokenID(parent.Hash))
		for _, actor := range []wire.Token{other, rootToken} {
			if err := createTokens(actor, overAThird); err != nil {
				t.Errorf("the creation by %s failed: %v", actor.Holder, err)
			}
		}
	})
}
