package publicapi

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// TokenSnapshotPath is the route of a cluster's tokens, without their secrets.
const TokenSnapshotPath = "/v1/token-snapshot"

// MaxPredecessorCount bounds the clusters that one cluster replaces.
const MaxPredecessorCount = 64

// ParseClusterIDs is ParseClusterID for up to MaxPredecessorCount IDs.
func ParseClusterIDs(texts []string) (ids []string, _ error) {
	if len(texts) > MaxPredecessorCount {
		return nil, fmt.Errorf("got %d cluster IDs, expected at most %d", len(texts), MaxPredecessorCount)
	}
	for _, text := range texts {
		id, err := ParseClusterID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// TokenSnapshot has the tokens of a cluster, or one page of them.
type TokenSnapshot struct {
	ClusterID string `json:"cluster_id"`
	// SuccessorID is set if the cluster was retired, so that no token can be revoked later.
	SuccessorID string `json:"successor_id,omitempty"`
	// IsRetirementPending accompanies SuccessorID while a shard has not confirmed the retirement, and so may answer reads,
	// or has decided a write ID whose time has not come.
	IsRetirementPending bool `json:"is_retirement_pending,omitempty"`
	// RetiredPredecessors has the cluster's predecessors if it knows that all of them are retired.
	RetiredPredecessors []string `json:"retired_predecessors,omitempty"`
	CatalogVersion      uint64   `json:"catalog_version,string"`
	// ConfirmedAt is a time before which no revocation was complete that Tokens lacks.
	ConfirmedAt time.Time     `json:"confirmed_at"`
	Tokens      []TokenRecord `json:"tokens"`
	// Jobs is set in the first page of a cluster whose retirement is complete, and in a page with the parameter "jobs".
	Jobs []JobRecord `json:"jobs,omitempty"`
	// Restores accompanies Jobs, and has the last restores of all shards, oldest first.
	Restores []wire.ReplacedRestore `json:"restores,omitempty"`
	// NextAfter, unless empty, is the parameter "after" of the next page.
	NextAfter string `json:"next_after,omitempty"`
}

// JobRecord has the fields of a wire.ImportRun with which a successor refuses the repetition of its job.
type JobRecord struct {
	Job   []byte `json:"job"`
	Scope []byte `json:"scope"`
}

// TokenRecord has every field of a wire.Token but IsProvisional, which the importing cluster sets, and
// HasLimitedCreator, which matters only in a token's first seconds.
type TokenRecord struct {
	SHA256           string           `json:"sha256"`
	Roles            wire.Roles       `json:"roles"`
	Prefixes         []string         `json:"prefixes"`
	IsCreateOnly     bool             `json:"create_only,omitempty"`
	RateLimit        uint32           `json:"rate_limit,omitempty"`
	Holder           string           `json:"holder"`
	Issuer           string           `json:"issuer,omitempty"`
	CreatedAt        wire.Timestamp   `json:"created_at_ms"`
	ExpiresAt        wire.Timestamp   `json:"expires_at_ms,omitempty"`
	UnnamedOrigin    string           `json:"unnamed_origin,omitempty"`
	EarlierIDs       wire.TokenIDList `json:"earlier_ids,omitempty"`
	Ancestors        wire.TokenIDList `json:"ancestors,omitempty"`
	AncestorLineages wire.TokenIDList `json:"ancestor_lineages,omitempty"`
	IsFromFirstToken bool             `json:"is_from_first_token,omitempty"`
	FormerChain      string           `json:"former_chain,omitempty"`
	DelegationID     string           `json:"delegation_id,omitempty"`
	// An import replaces the local fields with the chain of its own caller.
	LocalAncestors        wire.TokenIDList `json:"local_ancestors,omitempty"`
	LocalAncestorLineages wire.TokenIDList `json:"local_ancestor_lineages,omitempty"`
	IsFromLocalFirstToken bool             `json:"is_from_local_first_token,omitempty"`
	Importers             string           `json:"importers,omitempty"`
	ImporterAncestors     wire.TokenIDList `json:"importer_ancestors,omitempty"`
}

// NewTokenRecord describes token.
func NewTokenRecord(token wire.Token) TokenRecord {
	return TokenRecord{
		SHA256: hex.EncodeToString(token.Hash[:]), Roles: token.Roles, Prefixes: token.GetPrefixes(), IsCreateOnly: token.IsCreateOnly, RateLimit: token.RateLimit,
		Holder: token.Holder, Issuer: token.Issuer, CreatedAt: token.CreatedAt, ExpiresAt: token.ExpiresAt, UnnamedOrigin: token.UnnamedOrigin,
		EarlierIDs: token.EarlierIDs, Ancestors: token.Ancestors, AncestorLineages: token.AncestorLineages, IsFromFirstToken: token.IsFromFirstToken,
		FormerChain: token.FormerChain, DelegationID: token.DelegationID, Importers: token.Importers, ImporterAncestors: token.ImporterAncestors,
		LocalAncestors: token.LocalAncestors, LocalAncestorLineages: token.LocalAncestorLineages, IsFromLocalFirstToken: token.IsFromLocalFirstToken,
	}
}

// ToToken reverses NewTokenRecord.
func (record TokenRecord) ToToken() (wire.Token, error) {
	token := wire.Token{
		Roles: record.Roles, IsCreateOnly: record.IsCreateOnly, RateLimit: record.RateLimit,
		Holder: record.Holder, Issuer: record.Issuer, CreatedAt: record.CreatedAt, ExpiresAt: record.ExpiresAt, UnnamedOrigin: record.UnnamedOrigin,
		EarlierIDs: record.EarlierIDs, Ancestors: record.Ancestors, AncestorLineages: record.AncestorLineages, IsFromFirstToken: record.IsFromFirstToken,
		FormerChain: record.FormerChain, DelegationID: record.DelegationID, Importers: record.Importers, ImporterAncestors: record.ImporterAncestors,
		LocalAncestors: record.LocalAncestors, LocalAncestorLineages: record.LocalAncestorLineages, IsFromLocalFirstToken: record.IsFromLocalFirstToken,
	}
	hash, err := hex.DecodeString(record.SHA256)
	if err != nil || len(hash) != len(token.Hash) {
		return token, fmt.Errorf("the sha256 of the token of %.50q must have %d hexadecimal digits", record.Holder, 2*len(token.Hash))
	}
	if len(record.Prefixes) == 0 || len(record.Ancestors.GetIDs()) != len(record.AncestorLineages.GetIDs()) ||
		len(record.LocalAncestors.GetIDs()) != len(record.LocalAncestorLineages.GetIDs()) {
		return token, fmt.Errorf("the token of %.50q must have prefixes, and as many ancestor_lineages as ancestors", record.Holder)
	}
	token.Hash = wire.Digest(hash)
	token.SetPrefixes(record.Prefixes)
	return token, nil
}
