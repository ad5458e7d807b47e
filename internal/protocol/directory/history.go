package directory

import (
	"crypto/sha256"
	"strings"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// catalogHistory implements api.CatalogHistory.
type catalogHistory struct {
	records *btree.Map[string, wire.Record]
}

// ownLineageMarker abbreviates a lineage ID that is the token's own ID.
const ownLineageMarker = "="

func encodeTokenTombstone(hash wire.Digest, lineageID string) wire.Record {
	if lineageID == wire.GetTokenID(hash) {
		lineageID = ownLineageMarker
	}
	return wire.Record{Key: catalogtable.GetTokenKey(hash), Version: 1, IsTombstone: true, Inline: append([]byte(nil), lineageID...)}
}

func (history catalogHistory) VisitRevokedTokens(yield func(wire.Digest, string) bool) {
	history.records.Ascend(tokenKeyPrefix, func(key string, record wire.Record) bool {
		var hash wire.Digest
		suffix, isToken := strings.CutPrefix(key, tokenKeyPrefix)
		copy(hash[:], suffix)
		if !isToken || !record.IsTombstone {
			return isToken
		}
		if string(record.Inline) == ownLineageMarker {
			return yield(hash, wire.GetTokenID(hash))
		}
		return yield(hash, string(record.Inline))
	})
}

func (history catalogHistory) GetTombstoneVersion(hash wire.Digest) wire.Version {
	record, _ := history.records.Get(catalogtable.GetTokenKey(hash))
	return record.Version
}

func (history catalogHistory) GetSubjectVersion(subject string) wire.Version {
	record, _ := history.records.Get(getSubjectKey(subject))
	// Format versions 3 and 4 stored every holder's name unhashed.
	unhashed, _ := history.records.Get(subjectKeyPrefix + subject)
	return max(record.Version, unhashed.Version)
}

func (history catalogHistory) FindLatestSubject(prefix string) (latestSuffix string) {
	var latestVersion wire.Version
	history.records.Ascend(subjectKeyPrefix+prefix, func(key string, record wire.Record) bool {
		suffix, hasPrefix := strings.CutPrefix(key, subjectKeyPrefix+prefix)
		if hasPrefix && record.Version > latestVersion {
			latestSuffix, latestVersion = suffix, record.Version
		}
		return hasPrefix
	})
	return latestSuffix
}

// holderDigestSize keeps the tombstone of a holder smaller than the space that the revocation of any token frees.
const holderDigestSize = 24

// getSubjectKey hashes the name of a holder if it has at least holderDigestSize bytes.
func getSubjectKey(subject string) string {
	key := subjectKeyPrefix + subject
	if name, isHolder := strings.CutPrefix(key, catalogtable.HolderKeyPrefix); isHolder && len(name) >= holderDigestSize {
		digest := sha256.Sum256([]byte(name))
		return catalogtable.HolderKeyPrefix + string(digest[:holderDigestSize])
	}
	return key
}

// GetSubjectKeys returns the keys of subjects in the system shard.
func GetSubjectKeys(subjects []string) (keys []string) {
	for _, subject := range subjects {
		keys = append(keys, getSubjectKey(subject))
	}
	return keys
}

func (history catalogHistory) GetCompactionVersion() wire.Version {
	record, _ := history.records.Get(catalogtable.TombstoneCompactionKey)
	return catalogtable.DecodeTombstoneCompaction(&record).Version
}
