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

// mayHaveFormerNames reports whether token may have been renamed without a FormerChain. A replacement under format
// version 2 kept UnnamedOrigin, so that may be a predecessor unless it is in validIDs.
func mayHaveFormerNames(token wire.Token, validIDs idSet) bool {
	return token.FormerChain == "" && (hasChangedNames(token) || token.Ancestors == "" && token.UnnamedOrigin != "" && !validIDs[token.UnnamedOrigin])
}

// checkFormerNames refuses a revocation by ID that may miss tokens, because a selected one was renamed before format
// version 4. The number of renamings is unknown, so every issuer after the first may have been its holder.
func checkFormerNames(stored, selected []wire.Token, actor wire.Token) error {
	isSelected, validIDs := map[wire.Digest]bool{}, collectOwnIDs(stored)
	for _, token := range selected {
		isSelected[token.Hash] = true
	}
	var candidates []wire.Token
	for _, token := range stored {
		if hasUnrecordedCreator(token, actor, validIDs) && !isSelected[token.Hash] {
			candidates = append(candidates, token)
		}
	}
	for _, parent := range selected {
		if err := checkUnnamedPredecessors(parent, candidates, validIDs); err != nil {
			return err
		}
		if parent.Roles&wire.RoleAdmin == 0 || !mayHaveFormerNames(parent, validIDs) {
			continue
		}
		for names := getIssuers(parent); len(names) >= 2; names = names[:len(names)-1] {
			chain := strings.Join(names, issuerSeparator)
			if index := slices.IndexFunc(candidates, func(token wire.Token) bool {
				return hasIssuerChain(token, chain) && checkRights(token, parent) == nil
			}); index >= 0 {
				return adminapi.ErrRefused.WithDetail("nothing was revoked, because token %s may have created others, such as %s, under an earlier name: "+
					"add --holder '%s' to revoke them, or --keep-created. If it never had that name, revoke by --holder without the ID",
					GetTokenID(parent.Hash), GetTokenID(candidates[index].Hash), names[len(names)-1])
			}
		}
	}
	return nil
}

// checkUnnamedPredecessors refuses the revocation of an unnamed parent if one of candidates may descend from a token that
// parent replaced under format version 2, which recorded no EarlierIDs. Such a candidate's UnnamedOrigin is not in validIDs.
// A renaming or a later unnamed creator hides the origin too.
func checkUnnamedPredecessors(parent wire.Token, candidates []wire.Token, validIDs idSet) error {
	if !isStoredUnnamedAdmin(parent) {
		return nil
	}
	for _, token := range candidates {
		isOriginHidden := !validIDs[token.UnnamedOrigin] || token.FormerChain == "" && slices.Contains(getRelatedIDs(token), token.UnnamedOrigin)
		if token.UnnamedOrigin != "" && isOriginHidden && hasIssuerChain(token, parent.Issuer) && checkRights(token, parent) == nil {
			return adminapi.ErrRefused.WithDetail("nothing was revoked, because token %s may have replaced the creator of others, or created them, such as %s: "+
				"add their IDs to revoke them, or --keep-created", GetTokenID(parent.Hash), GetTokenID(token.Hash))
		}
	}
	return nil
}

// isStoredUnnamedAdmin reports an admin token without Ancestors whose holder nobody else named.
func isStoredUnnamedAdmin(token wire.Token) bool {
	return token.Roles&wire.RoleAdmin != 0 && token.Ancestors == "" &&
		(token.FormerChain == issuerSeparator || token.FormerChain == "" && containsPerson(getIssuers(token), token.Holder))
}

// checkFormat1Children refuses the revocation of an unnamed token while another with its issuers would remain. Format
// version 1 recorded no UnnamedOrigin, so any of those may be its child.
func checkFormat1Children(stored, selected []wire.Token, actor wire.Token) error {
	validIDs, selectedIDs := collectOwnIDs(stored), collectOwnIDs(selected)
	for _, parent := range selected {
		if !isStoredUnnamedAdmin(parent) {
			continue
		}
		for _, token := range stored {
			if hasIssuerChain(token, parent.Issuer) && !selectedIDs[GetTokenID(token.Hash)] && hasUnrecordedCreator(token, actor, validIDs) && checkRights(token, parent) == nil {
				return adminapi.ErrRefused.WithDetail("nothing was revoked, because token %s may have created others under format version 1, such as %s: "+
					"add their IDs or --holder to revoke them, or --keep-created", GetTokenID(parent.Hash), GetTokenID(token.Hash))
			}
		}
	}
	return nil
}

// collectFirstIDs returns the ID of each token, valid or not, that stored shows to have passed isFirstToken.
func collectFirstIDs(stored []wire.Token) idSet {
	isFirst := idSet{}
	for _, token := range stored {
		switch ownIDs := getOwnIDs(token); {
		case isFirstToken(token):
			isFirst[GetTokenID(token.Hash)] = true
		case token.IsFromFirstToken && token.Ancestors != "":
			isFirst[token.Ancestors.GetIDs()[0]] = true
		case len(ownIDs) > 2 && ownIDs[0] == ownIDs[2]: // See buildReplacement.
			isFirst[ownIDs[1]] = true
		}
	}
	return isFirst
}

// checkFirstTokenChildren refuses the revocation of a first token by one of ids, while a token remains that it may have
// created. Every token descends from the first, so its ID selects none of them, and only the caller can choose.
func checkFirstTokenChildren(stored, selected []wire.Token, actor wire.Token, ids []string) error {
	isFirst, validIDs, selectedIDs := collectFirstIDs(stored), collectOwnIDs(stored), collectOwnIDs(selected)
	for _, id := range ids {
		if !isFirst[id] {
			continue
		}
		delete(isFirst, id) // ids may repeat it.
		for _, token := range stored {
			isRecordedChild := slices.Contains(token.Ancestors.GetIDs(), id) && (id == GetTokenID(actor.Hash) || !isActorOrDescendant(token, actor))
			mayBeChild := token.Issuer != "" && hasUnrecordedCreator(token, actor, validIDs)
			if (isRecordedChild || mayBeChild) && !selectedIDs[GetTokenID(token.Hash)] {
				return adminapi.ErrRefused.WithDetail("nothing has changed, because the ID %s of a first token does not select what it created, such as %s: "+
					`add their IDs, or add --keep-created and decide on the tokens that "shiftkv offboard --no-tokens --dry-run" lists`, id, GetTokenID(token.Hash))
			}
		}
	}
	return nil
}
