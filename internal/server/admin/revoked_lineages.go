package admin

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// collectOwnIDs returns the IDs of tokens and of their predecessors.
func collectOwnIDs(tokens []wire.Token) idSet {
	ids := idSet{}
	for _, token := range tokens {
		for _, id := range getOwnIDs(token) {
			ids[id] = true
		}
	}
	return ids
}

func isActorOrDescendant(token, actor wire.Token) bool {
	return token == actor || slices.Contains(token.AncestorLineages.GetIDs(), actor.GetLineageID())
}

// hasUnrecordedCreator reports that only names can link token to its earliest creators: it has no Ancestors, or they
// start with a revoked token that had none. It is false for actor and what it created.
func hasUnrecordedCreator(token, actor wire.Token, validIDs idSet) bool {
	return !token.IsFromFirstToken && !isActorOrDescendant(token, actor) && (token.Ancestors == "" || !validIDs[token.Ancestors.GetIDs()[0]])
}

// getTombstoneLineages returns api.CatalogUpdate.TombstoneLineages. A token without Ancestors may have descendants
// that only its names identify, so it has no entry unless request selects those.
func getTombstoneLineages(revoked []wire.Token, actor wire.Token, request adminapi.RevokeTokensRequest) map[wire.Digest]string {
	lineages := map[wire.Digest]string{}
	for _, token := range revoked {
		selectsDescendants := len(request.IDs) > 0 && !request.KeepsCreated && (token != actor || slices.Contains(request.IDs, GetTokenID(actor.Hash)))
		if selectsDescendants || token.Ancestors != "" || token.Roles&wire.RoleAdmin == 0 || isFirstToken(token) {
			lineages[token.Hash] = token.GetLineageID()
		}
	}
	return lineages
}

// findRevokedLineages returns the lineages of those ids that are revoked.
// untracedIDs are those whose lineage no tombstone and no complete list of ancestors records. Without a History, there are none.
func findRevokedLineages(catalog api.Catalog, stored []wire.Token, ids []string) (lineageIDs, untracedIDs []string) {
	if len(ids) == 0 {
		return nil, nil
	}
	isRequested, validIDs, ancestorLineages, tombstoneLineages := newIDSet(ids), collectOwnIDs(stored), map[string]string{}, idSet{}
	isClassified := idSet{}
	visitTombstones := maps.All(map[wire.Digest]string{})
	if catalog.History != nil {
		visitTombstones = catalog.History.VisitRevokedTokens
	}
	for hash, lineageID := range visitTombstones {
		if isMarkerHash(hash) && hash[len(hash)-1] == keepCreatedMarker {
			continue
		}
		if isRequested[lineageID] {
			tombstoneLineages[lineageID] = true
		}
		switch id := GetTokenID(hash); {
		case !isRequested[id] || validIDs[id] && lineageID == "":
		case lineageID != "":
			lineageIDs, isClassified[id] = append(lineageIDs, lineageID), true
		default:
			untracedIDs, isClassified[id] = append(untracedIDs, id), true
		}
	}
	for _, token := range stored {
		for index, id := range token.Ancestors.GetIDs() {
			if isRequested[id] && !validIDs[id] && !isClassified[id] { // The catalog has dropped its tombstone.
				untracedIDs, isClassified[id] = append(untracedIDs, id), true
			}
			if isRequested[id] && (index > 0 || token.IsFromFirstToken) {
				ancestorLineages[id] = token.AncestorLineages.GetIDs()[index]
			}
		}
	}
	for _, id := range untracedIDs {
		if lineageID, exists := ancestorLineages[id]; exists {
			lineageIDs = append(lineageIDs, lineageID)
		}
	}
	return lineageIDs, slices.DeleteFunc(untracedIDs, func(id string) bool {
		return catalog.History == nil || tombstoneLineages[id] || ancestorLineages[id] != ""
	})
}

// checkUntracedIDs refuses a revocation of untracedIDs while a token that is not selected may replace or descend from one.
func checkUntracedIDs(stored, selected []wire.Token, actor wire.Token, untracedIDs []string) error {
	if len(untracedIDs) == 0 {
		return nil
	}
	validIDs, selectedIDs := collectOwnIDs(stored), collectOwnIDs(selected)
	for _, token := range stored {
		if token == actor || isFirstToken(token) && token.Ancestors == "" || selectedIDs[GetTokenID(token.Hash)] || !actor.CoversToken(&token) {
			continue
		}
		lineageIDs := token.AncestorLineages.GetIDs()
		if token.IsFromFirstToken {
			lineageIDs = lineageIDs[1:]
		}
		lineageIDs = lineageIDs[slices.Index(lineageIDs, actor.GetLineageID())+1:]
		if token.Ancestors == "" || slices.ContainsFunc(lineageIDs, func(id string) bool { return !validIDs[id] }) {
			return adminapi.ErrRefused.WithDetail("token %s is already revoked, and the cluster cannot tell whether others, such as %s, replace it or descend from it. "+
				"Nothing has changed: revoke those by --holder or by their own IDs", untracedIDs[0], GetTokenID(token.Hash))
		}
	}
	return nil
}
