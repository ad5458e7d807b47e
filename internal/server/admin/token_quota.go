package admin

import (
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxDelegationSize limits the encoded tokens that descend from one token with a prefix. Every node stores them.
const maxDelegationSize = 2 << 20

// delegationSubjectPrefix names a holder that no token can have. Such a subject conflicts only with itself, and a compaction drops it.
const delegationSubjectPrefix = "holder/\n"

// setDelegation makes the admin tokens among tokens share the quotas of actor, their creator.
func setDelegation(catalog api.Catalog, actor wire.Token, tokens []wire.Token) {
	for index, token := range tokens {
		if actor.Prefix != "" && token.Roles&wire.RoleAdmin != 0 && catalog.Settings.Format >= wire.SafetyFormat {
			tokens[index].DelegationID = actor.GetDelegationID()
		}
	}
}

// applyDelegationQuota refuses the new tokens of update beyond maxDelegationSize. Otherwise it makes update conflict
// with a concurrent creation in the same delegation, which could use the same space.
func applyDelegationQuota(catalog api.Catalog, actor wire.Token, update *api.CatalogUpdate) error {
	if actor.Prefix == "" || len(update.PutTokens) == 0 {
		return nil
	}
	delegationID, size := actor.GetDelegationID(), 0
	var buffer []byte
	addToken := func(token wire.Token) {
		buffer = wire.AppendValue(buffer[:0], &token)
		size += len(buffer)
	}
	for _, token := range update.PutTokens {
		addToken(token)
	}
	for token := range catalog.Tokens {
		if strings.Contains(string(token.AncestorLineages), delegationID) {
			addToken(token)
		}
	}
	if size > maxDelegationSize {
		return adminapi.ErrRefused.WithDetail("the descendants of token %s would take %d bytes, expected at most %d: "+
			"revoke unused ones, or create these with a token that has no prefix", delegationID, size, maxDelegationSize)
	}
	update.Subjects = append(update.Subjects, delegationSubjectPrefix+delegationID)
	return nil
}
