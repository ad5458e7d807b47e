package catalogtable

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// TokenKeyPrefix starts the keys of the tokens in the system shard.
const TokenKeyPrefix = "token/"

// GetTokenKey returns the key of the token with the given hash.
func GetTokenKey(hash wire.Digest) string { return TokenKeyPrefix + string(hash[:]) }

func (t *Table) hasTokens(hashes []wire.Digest) bool {
	return !slices.ContainsFunc(hashes, func(hash wire.Digest) bool {
		record := t.records.FindRecord(GetTokenKey(hash))
		return record == nil || record.IsTombstone
	})
}

// getLineageTombstones returns the deletions that change.RevokedLineages selects. Of a lineage that is also spared,
// only the replacements are deleted.
func (t *Table) getLineageTombstones(change *wire.CatalogChange) (tombstones []wire.Record) {
	if change.RevokedLineages == "" {
		return nil
	}
	isRevoked := map[string]bool{}
	for _, id := range change.RevokedLineages.GetIDs() {
		isRevoked[id] = true
	}
	isReplacementRevoked := maps.Clone(isRevoked)
	for _, id := range change.SparedLineages.GetIDs() {
		isRevoked[id] = false
	}
	t.records.VisitRecords(TokenKeyPrefix, getKeyAfterPrefix(TokenKeyPrefix), func(record *wire.Record) {
		var token wire.Token
		if record.Version <= change.PlannedVersion || record.IsTombstone || wire.DecodeValue(record.Inline, &token) != nil {
			return
		}
		// Only a token of wire.SafetyFormat has a local view that differs, so earlier entries replay unchanged.
		isDescendant := isLineageRevoked(&token, isRevoked) || isLineageRevoked(new(token.GetLocalView()), isRevoked)
		if isDescendant || slices.ContainsFunc(token.EarlierIDs.GetIDs(), func(id string) bool { return isReplacementRevoked[id] }) {
			tombstones = append(tombstones, wire.Record{Key: record.Key, IsTombstone: true})
		}
	})
	return tombstones
}

// isLineageRevoked returns the entry of isRevoked for token, or else for its nearest ancestor that has one.
func isLineageRevoked(token *wire.Token, isRevoked map[string]bool) bool {
	for _, id := range slices.Backward(append(token.AncestorLineages.GetIDs(), token.GetLineageID())) {
		if result, exists := isRevoked[id]; exists {
			return result
		}
	}
	return false
}
