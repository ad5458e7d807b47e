package directory

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Revocations has the lineage ID of each revoked token, as in api.CatalogUpdate.TombstoneLineages.
type Revocations map[wire.Digest]string

// GetLastRevocationVersion returns the version of the newest tombstone of a token, or zero.
func (c *Catalog) GetLastRevocationVersion() (version wire.Version) {
	c.visitRecords(tokenKeyPrefix, func(record wire.Record) {
		if record.IsTombstone {
			version = max(version, record.Version)
		}
	})
	return version
}

// listRevocations must precede the replacement of this copy by one from after a divergence, which may lack them.
func (c *Catalog) listRevocations() Revocations {
	revocations := Revocations{}
	for hash, lineageID := range (catalogHistory{&c.records}).VisitRevokedTokens {
		revocations[hash] = lineageID
	}
	return revocations
}

// PlanLostRevocations returns the update that repeats those of revocations whose tokens this catalog has. If the catalog
// has lost the last administrator's replacement too, the update spares the administrators, or nobody could operate the cluster.
// A replacement that may have expired does not count.
func (c *Catalog) PlanLostRevocations(revocations Revocations) api.CatalogUpdate {
	isAdministrator := func(token wire.Token) bool {
		return token.Roles&wire.RoleAdmin != 0 && token.Prefix == "" && (token.ExpiresAt == 0 || token.ExpiresAt > c.endpoint.GetTimeBounds().Upper)
	}
	var revoked []wire.Token
	hasOtherAdministrator := false
	c.visitRecords(tokenKeyPrefix, func(record wire.Record) {
		var token wire.Token
		if !decodeRecord(record, &token) {
			return
		}
		if _, isRevoked := revocations[token.Hash]; isRevoked {
			revoked = append(revoked, token)
		} else if isAdministrator(token) {
			hasOtherAdministrator = true
		}
	})
	if !hasOtherAdministrator {
		revoked = slices.DeleteFunc(revoked, isAdministrator)
	}
	update := api.CatalogUpdate{ExpectedVersion: c.Version, TombstoneLineages: revocations}
	for _, token := range revoked {
		update.DeleteTokens = append(update.DeleteTokens, token.Hash)
	}
	return update
}
