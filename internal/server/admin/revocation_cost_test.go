package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The normalization of a holder with a zero-width space allocates, so the allocations count the comparisons.
func TestRevocationCostIsLinearInTokensAndHolders(t *testing.T) {
	const tokenCount, holderCount, maxAllocationsPerName = 400, 400, 50
	actor := issueToken(t, rootToken, "editor", wire.RoleAdmin)
	actor.Prefix = "newsroom/"
	tokens, request := []wire.Token{rootToken, actor}, adminapi.RevokeTokensRequest{IsDryRun: true}
	for index := range tokenCount {
		tokens = append(tokens, issueToken(t, rootToken, fmt.Sprint("holder", index), wire.RoleWrite))
	}
	for index := range holderCount {
		request.Holders = append(request.Holders, fmt.Sprint("absent\u200b", index))
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		if _, _, err := planRevocation(api.Catalog{Tokens: slices.Values(tokens)}, actor, request, testTime); err == nil {
			t.Fatal("the revocation of unknown holders was not refused")
		}
	})
	if allocationCount > maxAllocationsPerName*(tokenCount+holderCount) {
		t.Errorf("%d holders and %d tokens took %.0f allocations", holderCount, tokenCount, allocationCount)
	}
}
