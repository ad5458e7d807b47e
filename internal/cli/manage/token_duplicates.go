package manage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// checkNoDuplicates refuses specifications if an unexpired token has the holder and the rights of one. Without a
// checkpoint, that is the only trace of an earlier attempt.
func (s *session) checkNoDuplicates(ctx context.Context, specifications []adminapi.TokenSpecification) error {
	list, err := callAdmin(ctx, s, (*adminapi.Client).ListTokens)
	if err != nil {
		return err
	}
	formatRights := func(holder string, prefixes, roles []string, rateLimit uint32, isCreateOnly bool) string {
		return fmt.Sprintf("%q %s %q %d %t", holder, formatPrefixes(prefixes), slices.Compact(slices.Sorted(slices.Values(roles))), rateLimit, isCreateOnly)
	}
	storedIDs := map[string][]string{}
	for _, token := range list.Tokens {
		if rights := formatRights(token.Holder, token.Prefixes, token.Roles, token.RateLimit, token.IsCreateOnly); token.ExpiresAt.IsZero() || token.ExpiresAt.After(time.Now()) {
			storedIDs[rights] = append(storedIDs[rights], token.ID)
		}
	}
	duplicateCount := 0
	for index, row := range specifications {
		if ids := storedIDs[formatRights(row.Holder, admin.GetEffectivePrefixes(row), row.Roles, row.RateLimit, row.IsCreateOnly)]; len(ids) > 0 {
			duplicateCount++
			s.reportf("Row %d (holder %q) has the token %s", index+1, row.Holder, strings.Join(ids, " "))
		}
	}
	if duplicateCount > 0 {
		return fmt.Errorf("%d of %d rows already have a token, so none was created: remove those rows, revoke those tokens, or add --allow-duplicates",
			duplicateCount, len(specifications))
	}
	return nil
}
