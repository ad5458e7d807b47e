package directory

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDeletionIsRefusedWhileACreateOnlyTokenCoversTheKey(t *testing.T) {
	catalog, _ := loadCatalog(t, 3)
	newToken := func(id byte, isCreateOnly bool, prefixes ...string) wire.Token {
		token := wire.Token{Hash: wire.Digest{id}, Roles: wire.RoleWrite, IsCreateOnly: isCreateOnly, ExpiresAt: 1}
		token.SetPrefixes(prefixes)
		return token
	}
	requireProtection := func(expected map[string]bool) {
		t.Helper()
		for key, isProtected := range expected {
			if err := catalog.CheckDeletion(key); errors.Is(err, api.ErrForbidden) != isProtected {
				t.Errorf("the deletion of %q returned %v, expected a refusal: %t", key, err, isProtected)
			}
		}
	}
	mergeUpdate(catalog, api.CatalogUpdate{PutTokens: []wire.Token{newToken(1, true, "a/", "c/"), newToken(2, true, "a/"), newToken(3, false, "")}})
	requireProtection(map[string]bool{"a": false, "a/": true, "a/1": true, "b/1": false, "c/1": true, "d": false})
	mergeUpdate(catalog, api.CatalogUpdate{DeleteTokens: []wire.Digest{{1}}})
	requireProtection(map[string]bool{"a/1": true, "c/1": false})
	mergeUpdate(catalog, api.CatalogUpdate{PutTokens: []wire.Token{newToken(4, true, "")}})
	requireProtection(map[string]bool{"d": true})
}
