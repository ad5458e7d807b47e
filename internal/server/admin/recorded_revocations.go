package admin

import (
	"encoding/hex"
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

// planScopeSubjects returns the new subjects for the revocation of holders by an actor with prefixes.
func planScopeSubjects(catalog api.Catalog, actor wire.Token, holders []string) (subjects []string, _ error) {
	if actor.Prefix == "" {
		return nil, nil
	}
	prefixes := actor.GetPrefixes()
	if len(prefixes) > 1 && len(prefixes)*len(holders) > maxScopeSubjectCount {
		return nil, adminapi.ErrRefused.WithDetail("in a successor, a token with %d prefixes revokes at most %d holders at a time", len(prefixes), maxScopeSubjectCount/len(prefixes))
	}
	for _, holder := range holders {
		for _, prefix := range prefixes {
			if subject := getScopeSubject(holder, prefix); catalog.History.GetSubjectVersion(subject) == 0 {
				subjects = append(subjects, subject)
			}
		}
	}
	return subjects, nil
}

// listImportDependencies returns the subjects whose commit fails a concurrent import of tokens. A token with a prefix
// can commit each of them only once.
func listImportDependencies(tokens []wire.Token) []string {
	subjects := map[string]bool{fenceSubject: true}
	for _, token := range tokens {
		if token.Prefix == "" {
			continue
		}
		firstSegment := token.Prefix[:strings.IndexByte(token.Prefix, '/')+1]
		for _, name := range getPeople(token, false) {
			if subjects[getScopeSubject(name, token.Prefix)] = true; firstSegment != "" {
				subjects[getScopeSubject(name, firstSegment)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(subjects))
}

// recordedRevocations are what an import obeys.
type recordedRevocations struct {
	history      api.CatalogHistory
	hasTombstone map[wire.Digest]bool
	// isRevoked has the IDs of all markers, and isRevokedAncestor those that select descendants too.
	isRevoked, isRevokedAncestor idSet
}

func loadRecordedRevocations(history api.CatalogHistory) recordedRevocations {
	revocations := recordedRevocations{history, map[wire.Digest]bool{}, idSet{}, idSet{}}
	for hash, lineageID := range history.VisitRevokedTokens {
		switch id := GetTokenID(hash); {
		case !isMarkerHash(hash):
			revocations.hasTombstone[hash] = true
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
		slices.ContainsFunc(getPeople(token, false), func(name string) bool { return revocations.isHolderRevoked(name, token.GetPrefixes()) })
}

// isHolderRevoked reports whether the revocations of name cover each of prefixes.
func (revocations recordedRevocations) isHolderRevoked(name string, prefixes []string) bool {
	isCommitted := func(subject string) bool { return revocations.history.GetSubjectVersion(subject) != 0 }
	if isCommitted(getHolderSubject(name)) {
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
