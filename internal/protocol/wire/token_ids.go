package wire

import (
	"cmp"
	"encoding/hex"
	"strings"
)

// TokenIDSize is the number of bytes of a token's hash that its ID shows.
const TokenIDSize = 8

// GetTokenID returns the public name of the token with the given hash.
func GetTokenID(hash Digest) string { return hex.EncodeToString(hash[:TokenIDSize]) }

// TokenIDList holds token IDs, separated by spaces. It is a string so that Token is comparable.
type TokenIDList string

// GetIDs returns the IDs in the order of their addition.
func (list TokenIDList) GetIDs() []string { return strings.Fields(string(list)) }

// AppendID returns list with id at its end.
func (list TokenIDList) AppendID(id string) TokenIDList {
	return TokenIDList(strings.TrimSpace(string(list) + " " + id))
}

// GetLineageID returns the ID that a token shares with its replacements.
func (token *Token) GetLineageID() string {
	if id, _, _ := strings.Cut(string(token.EarlierIDs), " "); id != "" {
		return id
	}
	return GetTokenID(token.Hash)
}

// GetDelegationID returns the lineage ID of the first token with a prefix in the chain of an admin token that has one.
// A delegation is that token with all of its descendants.
func (token *Token) GetDelegationID() string { return cmp.Or(token.DelegationID, token.GetLineageID()) }

// GetLocalView returns the token with only the ancestors that this cluster has observed.
func (token *Token) GetLocalView() Token {
	view := *token
	if token.LocalAncestors != "" {
		view.Ancestors, view.AncestorLineages, view.IsFromFirstToken = token.LocalAncestors, token.LocalAncestorLineages, token.IsFromLocalFirstToken
	}
	return view
}
