package admin

import (
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// hasChangedNames reports whether a replacement has changed the holder or the issuers of a token without Ancestors.
func hasChangedNames(token wire.Token) bool {
	return token.Ancestors == "" && token.UnnamedOrigin == GetTokenID(token.Hash)
}

// getStoredChain returns wire.Token.FormerChain for the replacement of token.
func getStoredChain(token wire.Token) string {
	if isFirstToken(token) || getUnnamedOrigin(token) == GetTokenID(token.Hash) {
		return issuerSeparator
	}
	return strings.Join(getChain(token), issuerSeparator)
}

func hasIssuerChain(token wire.Token, chain string) bool {
	return chain != "" && strings.HasPrefix(token.Issuer+issuerSeparator, chain+issuerSeparator)
}

// checkFormerNames refuses a revocation by ID that may miss tokens, because a selected one was renamed before format
// version 4. Each renaming added at most one issuer, but which of those was its holder is unknown.
func checkFormerNames(stored, selected []wire.Token, actor wire.Token) error {
	for _, parent := range selected {
		issuers := getIssuers(parent)
		if !hasChangedNames(parent) || parent.FormerChain != "" || parent.Roles&wire.RoleAdmin == 0 || len(issuers) < 2 {
			continue
		}
		chain := issuers[:max(2, len(issuers)+1-max(1, len(parent.EarlierIDs.GetIDs())))]
		isSelected := map[wire.Digest]bool{}
		for _, token := range selected {
			isSelected[token.Hash] = true
		}
		if index := slices.IndexFunc(stored, func(token wire.Token) bool {
			return token.Ancestors == "" && token != actor && !isSelected[token.Hash] &&
				hasIssuerChain(token, strings.Join(chain, issuerSeparator)) && checkRights(token, parent) == nil
		}); index >= 0 {
			return adminapi.ErrRefused.WithDetail("nothing was revoked, because token %s may have created others, such as %s, under an earlier name: add --holder '%s' to revoke them, or --keep-created",
				GetTokenID(parent.Hash), GetTokenID(stored[index].Hash), chain[len(chain)-1])
		}
	}
	return nil
}
