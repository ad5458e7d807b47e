package admin

import (
	"iter"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkDelegatedRates refuses newTokens if the write tokens that descend from a rate-limited token would together exceed
// its limit. Each token has its own keeper, so that token could otherwise multiply its rate by creating others.
func checkDelegatedRates(storedTokens iter.Seq[wire.Token], newTokens []wire.Token) error {
	delegatedRates := map[string]uint64{}
	for _, token := range newTokens {
		for _, lineageID := range listChargedLineages(token) {
			delegatedRates[lineageID] += uint64(token.RateLimit)
		}
	}
	var ancestors []wire.Token
	for token := range storedTokens {
		for _, lineageID := range listChargedLineages(token) {
			if _, isAncestor := delegatedRates[lineageID]; isAncestor {
				delegatedRates[lineageID] += uint64(token.RateLimit)
			}
		}
		if _, isAncestor := delegatedRates[token.GetLineageID()]; isAncestor && token.RateLimit != 0 {
			ancestors = append(ancestors, token)
		}
	}
	for _, ancestor := range ancestors {
		if rate := delegatedRates[ancestor.GetLineageID()]; rate > uint64(ancestor.RateLimit) {
			return adminapi.ErrRefused.WithDetail("the write tokens that descend from token %s would have rate limits of %d in total, expected at most its own, %d: "+
				"lower --rate-limit, or revoke some of them, such as expired ones", GetTokenID(ancestor.Hash), rate, ancestor.RateLimit)
		}
	}
	return nil
}

// listChargedLineages returns the lineages against whose rate limits that of token counts.
func listChargedLineages(token wire.Token) []string {
	if token.Roles&wire.RoleWrite == 0 {
		return nil
	}
	return token.AncestorLineages.GetIDs()
}
