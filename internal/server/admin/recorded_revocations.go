package admin

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A marker is a tombstone that records a revocation by ID for later imports. Its hash is the ID, zeros, and one of these bytes.
// The tombstone of a token excludes only its own hash, because a creator can choose any ID.
const (
	descendantsMarker = 0
	keepCreatedMarker = 1
)

// fenceSubject changes with each marker, and with each revocation by holder whose token has no prefix. It starts like
// the subject of a holder, so it conflicts only with the updates that depend on it.
const fenceSubject = "holder/" + issuerSeparator + "fence"

// maxScopeSubjectCount bounds what one request of a token with several prefixes adds to the catalog.
const maxScopeSubjectCount = maxPrefixCount

// maxScopeDependencyCount bounds what the subjects of scopes add to the commit of an import, at about 40 bytes each.
const maxScopeDependencyCount = 8192

func getMarkerHash(id string, kind byte) (hash wire.Digest) {
	idBytes, _ := hex.DecodeString(id) // The callers check isTokenID.
	copy(hash[:], idBytes)
	hash[len(hash)-1] = kind
	return hash
}

func isMarkerHash(hash wire.Digest) bool {
	padding := hash[wire.TokenIDSize : len(hash)-1]
	return hash[len(hash)-1] <= keepCreatedMarker && slices.Max(padding) == 0
}

// isImported distinguishes an imported token and its replacements from their descendants.
func isImported(token wire.Token) bool {
	return token.LocalAncestors != "" && getLastID(token.LocalAncestors) != getLastID(token.Ancestors)
}

func getLastID(list wire.TokenIDList) string {
	return string(list[strings.LastIndexByte(string(list), ' ')+1:])
}

// addRevocationMarkers records each of request.IDs that the tombstones of revoked would not keep out of an import: that of
// a token that the catalog lacks, or in a successor that of an admin token with its descendants. With request.AcceptsUnknownNames
// it records each, because the token of the file may differ from the one that has its ID here.
func addRevocationMarkers(update *api.CatalogUpdate, catalog api.Catalog, actor wire.Token, revoked []wire.Token, request adminapi.RevokeTokensRequest) {
	if len(request.IDs) == 0 {
		return
	}
	kind, isSuccessor := byte(descendantsMarker), len(catalog.Succession.Predecessors) > 0
	if request.KeepsCreated {
		kind = keepCreatedMarker
	}
	isRequested, isRecorded := newIDSet(request.IDs), idSet{}
	lineages := findRequestedLineages(revoked, request)
	if catalog.History != nil {
		for hash, lineageID := range catalog.History.VisitRevokedTokens {
			switch id := GetTokenID(hash); {
			case isMarkerHash(hash):
				isRecorded[id] = isRecorded[id] || hash[len(hash)-1] <= kind
				if _, exists := lineages[id]; !exists && isRequested[id] && isSuccessor && !request.KeepsCreated {
					lineages[id] = lineageID // An earlier revocation may have kept its descendants.
				}
			case isRequested[id] && isSuccessor && !request.KeepsCreated:
				lineages[id] = lineageID
			case isRequested[id] && !request.AcceptsUnknownNames:
				delete(lineages, id)
			}
		}
	}
	for token := range catalog.Tokens {
		if id := GetTokenID(token.Hash); isRequested[id] && !request.AcceptsUnknownNames && (!isSuccessor || request.KeepsCreated || token.Roles&wire.RoleAdmin == 0) {
			delete(lineages, id)
		}
	}
	if actor.Prefix != "" && isSuccessor {
		// Only the lineage of an imported token is known to be within the prefixes of actor in the predecessor too.
		// The other IDs that the catalog lacks are recorded with the prefixes.
		var names []string
		storedIDs := collectOwnIDs(revoked)
		for _, id := range slices.Sorted(maps.Keys(lineages)) {
			if !storedIDs[id] && !isRecorded[id] {
				if names = append(names, getMarkerName(id, kind)); !request.KeepsCreated && lineages[id] != "" && lineages[id] != id {
					names = append(names, getMarkerName(lineages[id], kind))
				}
			}
		}
		update.Subjects = planScopeSubjects(catalog, actor, names)
		clear(lineages)
		for _, token := range revoked {
			isSelected := token != actor || isRequested[GetTokenID(actor.Hash)]
			if isSelected && isImported(token) && token.Roles&wire.RoleAdmin != 0 && !request.KeepsCreated {
				lineages[token.GetLineageID()] = token.GetLineageID()
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lineages)) {
		if isTokenID(id) && !isRecorded[id] {
			hash := getMarkerHash(id, kind)
			update.DeleteTokens, update.TombstoneLineages[hash] = append(update.DeleteTokens, hash), lineages[id]
		}
	}
}

// findRequestedLineages returns the entry of api.CatalogUpdate.TombstoneLineages for each of request.IDs that revoked names.
func findRequestedLineages(revoked []wire.Token, request adminapi.RevokeTokensRequest) map[string]string {
	isRequested, lineages := newIDSet(request.IDs), map[string]string{}
	addLineage := func(id, lineageID string) {
		if _, exists := lineages[id]; isRequested[id] && !exists {
			lineages[id] = lineageID
		}
	}
	for _, token := range revoked {
		for _, id := range getOwnIDs(token) {
			addLineage(id, token.GetLineageID())
		}
	}
	for _, token := range revoked {
		lineageIDs := token.AncestorLineages.GetIDs()
		for index, id := range token.Ancestors.GetIDs() {
			if index > 0 || token.IsFromFirstToken {
				addLineage(id, lineageIDs[index])
			} else {
				addLineage(id, "")
			}
		}
	}
	if request.AcceptsUnknownNames {
		for _, id := range request.IDs {
			addLineage(id, id)
		}
	}
	return lineages
}

// getScopeSubject records that the tokens of name within prefix are revoked.
func getScopeSubject(name, prefix string) string { return getDelegateSubject(name) + prefix }

// getScopedSubject records that a revocation of name has recorded its prefixes. No holder contains a control character.
func getScopedSubject(name string) string { return getHolderSubject("\x00scoped/" + name) }

// getUnscopedSubject records that a revocation of name has not recorded its prefixes.
func getUnscopedSubject(name string) string { return getHolderSubject("\x00unscoped/" + name) }

// hasUnscopedRevocation reports whether a token has revoked name within unknown prefixes: before the cluster
// became a successor, or above maxScopeSubjectCount.
func hasUnscopedRevocation(history api.CatalogHistory, name string) bool {
	return history.GetSubjectVersion(getDelegateSubject(name)) != 0 &&
		(history.GetSubjectVersion(getScopedSubject(name)) == 0 || history.GetSubjectVersion(getUnscopedSubject(name)) != 0)
}

// getMarkerName replaces a marker for a token with prefixes: its revocation of id is recorded like that of a holder with this name.
func getMarkerName(id string, kind byte) string { return fmt.Sprintf("\x00%d/%s", kind, id) }

// planScopeSubjects returns the subjects for the revocation of names by an actor with prefixes, in a successor. If one
// is new, they include each getDelegateSubject.
func planScopeSubjects(catalog api.Catalog, actor wire.Token, names []string) (subjects []string) {
	if actor.Prefix == "" || len(catalog.Succession.Predecessors) == 0 {
		return nil
	}
	prefixes := actor.GetPrefixes()
	isScoped := len(prefixes) == 1 || len(prefixes)*len(names) <= maxScopeSubjectCount
	for _, name := range names {
		if !isScoped || hasUnscopedRevocation(catalog.History, name) {
			subjects = append(subjects, getUnscopedSubject(name))
		}
		if isScoped {
			subjects = append(subjects, getScopedSubject(name))
			for _, prefix := range prefixes {
				subjects = append(subjects, getScopeSubject(name, prefix))
			}
		}
	}
	if subjects = slices.DeleteFunc(subjects, func(subject string) bool { return catalog.History.GetSubjectVersion(subject) != 0 }); len(subjects) > 0 {
		for _, name := range names {
			subjects = append(subjects, getDelegateSubject(name))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(subjects)))
}

// listImportDependencies returns the subjects whose commit fails a concurrent import of tokens. Every revocation that could
// select a token commits one of them.
//
// A name's getDelegateSubject covers all prefixes, but a token with a prefix can commit it continually. So once it is committed,
// the subjects of each scope replace it, as far as maxScopeDependencyCount allows. Those can be committed only once.
func listImportDependencies(history api.CatalogHistory, tokens []wire.Token) []string {
	subjects, remainingCount := map[string]bool{fenceSubject: true}, maxScopeDependencyCount
	for _, token := range tokens {
		if token.Prefix == "" {
			continue
		}
		prefixes := token.GetPrefixes()
		scopeCount := len(strings.Join(prefixes, ""))
		for _, name := range listRevocableNames(token) {
			subject := getDelegateSubject(name)
			if history.GetSubjectVersion(subject) == 0 || scopeCount > remainingCount {
				subjects[subject] = true
				continue
			}
			previousCount := len(subjects)
			subjects[getUnscopedSubject(name)] = true
			for _, prefix := range prefixes {
				for length := range len(prefix) {
					subjects[subject+prefix[:length+1]] = true
				}
			}
			remainingCount -= len(subjects) - previousCount
		}
	}
	return slices.Sorted(maps.Keys(subjects))
}

// recordedRevocations are what an import obeys.
type recordedRevocations struct {
	history      api.CatalogHistory
	hasTombstone map[wire.Digest]bool
	// hasTombstoneID has the IDs of those hashes.
	hasTombstoneID idSet
	// isRevoked has the IDs of all markers, and isRevokedAncestor those that select descendants too.
	isRevoked, isRevokedAncestor idSet
	// hasLegacyTombstone has the IDs and lineages that were revoked before wire.SafetyFormat, with or without descendants.
	hasLegacyTombstone idSet
}

func loadRecordedRevocations(history api.CatalogHistory) recordedRevocations {
	revocations := recordedRevocations{history, map[wire.Digest]bool{}, idSet{}, idSet{}, idSet{}, idSet{}}
	finalizationVersion := history.GetSubjectVersion(finalizationSubject)
	for hash, lineageID := range history.VisitRevokedTokens {
		switch id := GetTokenID(hash); {
		case !isMarkerHash(hash):
			revocations.hasTombstone[hash], revocations.hasTombstoneID[id] = true, true
			if finalizationVersion != 0 && history.GetTombstoneVersion(hash) < finalizationVersion {
				revocations.hasLegacyTombstone[id], revocations.hasLegacyTombstone[lineageID] = true, true
			}
		case hash[len(hash)-1] == keepCreatedMarker:
			revocations.isRevoked[id] = true
		default:
			revocations.isRevoked[id], revocations.isRevoked[lineageID] = true, true
			revocations.isRevokedAncestor[id], revocations.isRevokedAncestor[lineageID] = true, true
		}
	}
	return revocations
}

// selectsToken reads only the claims of a record, so its result does not depend on the importer.
func (revocations recordedRevocations) selectsToken(token wire.Token) bool {
	return revocations.hasTombstone[token.Hash] || revocations.isRevoked.containsAny(getOwnIDs(token)) ||
		revocations.isRevokedAncestor.containsAny(slices.Concat(token.Ancestors.GetIDs(), token.AncestorLineages.GetIDs())) ||
		slices.ContainsFunc(listRevocableNames(token), func(name string) bool { return revocations.isHolderRevoked(name, token.GetPrefixes()) })
}

// maySelectToken reports whether a revocation whose record lacks its prefixes or its extent may have selected token.
func (revocations recordedRevocations) maySelectToken(token wire.Token) bool {
	return revocations.hasLegacyTombstone.containsAny(slices.Concat(getOwnIDs(token), token.Ancestors.GetIDs(), token.AncestorLineages.GetIDs())) ||
		token.Prefix != "" && slices.ContainsFunc(listRevocableNames(token), func(name string) bool {
			return hasUnscopedRevocation(revocations.history, name)
		})
}

// listRevocableNames returns the people that token claims, and if it has a prefix the results of getMarkerName that select it.
func listRevocableNames(token wire.Token) []string {
	names := getPeople(token, false)
	if token.Prefix == "" {
		return names
	}
	for _, id := range getOwnIDs(token) {
		names = append(names, getMarkerName(id, keepCreatedMarker))
	}
	for _, id := range slices.Concat(getOwnIDs(token), token.Ancestors.GetIDs(), token.AncestorLineages.GetIDs()) {
		names = append(names, getMarkerName(id, descendantsMarker))
	}
	return names
}

// isHolderRevoked reports whether the revocations of name cover each of prefixes.
func (revocations recordedRevocations) isHolderRevoked(name string, prefixes []string) bool {
	isCommitted := func(subject string) bool { return revocations.history.GetSubjectVersion(subject) != 0 }
	if isCommitted(getHolderSubject(name)) || isCommitted(getHolderSubject("")+foldCase(name)) {
		return true
	}
	subject := getDelegateSubject(name)
	return isCommitted(subject) && !slices.ContainsFunc(prefixes, func(prefix string) bool {
		for length := range len(prefix) {
			if isCommitted(subject + prefix[:length+1]) {
				return false
			}
		}
		return true
	})
}
