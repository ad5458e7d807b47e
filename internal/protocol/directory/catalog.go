package directory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The keys of the system shard, and the prefix of their copies on disk.
const (
	nodeKeyPrefix     = "node/"
	initialKeyPrefix  = "key/"
	absenceKeyPrefix  = "absence/"
	resetKeyPrefix    = "reset/"
	tokenKeyPrefix    = catalogtable.TokenKeyPrefix
	subjectKeyPrefix  = "subject/"
	restoreKey        = "restore"
	settingsKey       = "settings"
	stopsKey          = "stops"
	successionKey     = "succession"
	catalogDiskPrefix = "c"
)

// genesisVersion is the version of the catalog of a new cluster.
const genesisVersion wire.Version = 1

// maxEpochDuration keeps multiples of the epoch duration within the range of time.Duration.
const maxEpochDuration = 365 * 24 * time.Hour

// reservedCatalogSize is the part of catalogtable.MaxSize that new tokens cannot use. An absent node,
// a new node and the reset of a shard each need a record, and the audit log takes up to 6.5 MiB.
const reservedCatalogSize = 7 << 20

// Catalog is this node's copy of the system shard, as of Version. Tombstones are kept up to an catalogtable.TombstoneCompaction, so any node can
// give any other the records after a version. Only the catalog changes its exported fields.
type Catalog struct {
	Version  wire.Version
	Settings wire.Settings
	Roster   *Roster
	// FenceVersion is the version of the last node removal or shard reset.
	FenceVersion wire.Version
	// RosterVersion is the least version from FenceVersion on whose roster has the same nodes and voters.
	RosterVersion wire.Version
	Restore       wire.Restore
	Succession    wire.Succession
	// OnRosterChange, unless nil, runs after a merge that may have changed an entry of the roster.
	OnRosterChange func()
	// OnSuccessionChange, unless nil, runs after a merge that has changed Succession.
	OnSuccessionChange func()
	// OnDivergence, unless nil, receives the revocations of a copy that a merge has replaced after a divergence.
	OnDivergence func(Revocations)

	endpoint *rpc.Endpoint
	records  btree.Map[string, wire.Record]
	// createOnlyPrefixes indexes the tokens of records.
	createOnlyPrefixes *btree.BTreeG[createOnlyPrefix]
	tuning             Sizes
	shards             int
	// genesisNodes have no record of their initial keys, because every release must derive the same first state.
	genesisNodes  []wire.Node
	genesisTokens []wire.Digest
	// laterNodes replaces the roster while Version is below laterVersion.
	laterNodes        []wire.Node
	laterVersion      wire.Version
	unjoinedNodes     []wire.NodeID
	stops             wire.StopReservations
	stopVersion       wire.Version
	successionVersion wire.Version
	changes           changeLog
	// onChange runs after a merge that changed more than tokens and the audit log.
	onChange func()
}

func getNodeKey(prefix string, id wire.NodeID) string {
	return string(binary.BigEndian.AppendUint16([]byte(prefix), uint16(id)))
}

func getInitialKeyName(key wire.PublicKey) string { return initialKeyPrefix + string(key[:]) }

// EncodeUpdate returns the records of the system shard that carry update, at version 1.
func EncodeUpdate(update api.CatalogUpdate) (records []wire.Record) {
	addRecord := func(key string, value wire.Value) {
		record := wire.Record{Key: key, Version: 1, IsTombstone: value == nil}
		if value != nil {
			record.Inline = slices.Clone(wire.AppendValue(nil, value))
		}
		records = append(records, record)
	}
	for _, node := range update.PutNodes {
		addRecord(getNodeKey(nodeKeyPrefix, node.ID), &node)
	}
	for _, id := range update.DeleteNodes {
		addRecord(getNodeKey(nodeKeyPrefix, id), nil)
	}
	for _, initial := range update.PutInitialKeys {
		addRecord(getInitialKeyName(initial.Key), &initial.Node)
	}
	for _, key := range update.DeleteInitialKeys {
		addRecord(getInitialKeyName(key), nil)
	}
	for _, id := range update.AwaitFirstJoins {
		addRecord(getNodeKey(unjoinedKeyPrefix, id), &id)
	}
	for _, id := range update.CompleteFirstJoins {
		addRecord(getNodeKey(unjoinedKeyPrefix, id), nil)
	}
	for _, id := range update.StartAbsences {
		addRecord(getNodeKey(absenceKeyPrefix, id), &id)
	}
	for _, id := range update.EndAbsences {
		addRecord(getNodeKey(absenceKeyPrefix, id), nil)
	}
	for _, descriptor := range update.ResetGroups {
		addRecord(getResetKey(descriptor.Group.Shard), descriptor)
	}
	for _, token := range update.PutTokens {
		addRecord(catalogtable.GetTokenKey(token.Hash), &token)
	}
	for _, hash := range update.DeleteTokens {
		records = append(records, encodeTokenTombstone(hash, update.TombstoneLineages[hash]))
	}
	for _, subject := range update.Subjects {
		addRecord(getSubjectKey(subject), nil) // Only the version of the record matters.
	}
	if update.Restore != nil {
		addRecord(restoreKey, update.Restore)
	}
	if update.Succession != nil {
		addRecord(successionKey, update.Succession)
	}
	if update.Stops != nil {
		addRecord(stopsKey, update.Stops)
	}
	if update.Settings != nil {
		addRecord(settingsKey, update.Settings)
	}
	return records
}

// EncodeChange returns the command that commits update, without an ID and a size limit.
func EncodeChange(update api.CatalogUpdate) *wire.CatalogChange {
	change := &wire.CatalogChange{ExpectedVersion: update.ExpectedVersion, Records: EncodeUpdate(update), AuditEntry: update.AuditEntry}
	change.IsAuditEntryRestricted = update.IsAuditEntryRestricted
	if len(update.RequiredTokens) > 0 || update.ChecksConflicts {
		change.ChecksConflicts, change.DependencyKeys = update.ChecksConflicts, GetSubjectKeys(update.Dependencies)
		change.ExpectedVersion, change.PlannedVersion, change.RequiredTokens = 0, update.ExpectedVersion, update.RequiredTokens
		change.RevokedLineages = wire.TokenIDList(strings.Join(update.RevokedLineages, " "))
		change.SparedLineages = wire.TokenIDList(strings.Join(update.SparedLineages, " "))
	}
	return change
}

// GetGenesisRecords returns the records of the system shard in a new cluster.
func GetGenesisRecords(genesis *wire.Genesis) []wire.Record {
	return EncodeUpdate(api.CatalogUpdate{PutNodes: genesis.Nodes, PutTokens: genesis.Tokens, Settings: &genesis.Settings})
}

// load overlays the records on disk, and the later roster of the cluster file.
func (c *Catalog) load(genesis *wire.Genesis) error {
	c.laterNodes, c.laterVersion = genesis.LaterNodes, genesis.LaterVersion
	err := c.endpoint.Disk.Scan([]byte(catalogDiskPrefix), func(key, value []byte) error {
		var record wire.Record
		if err := wire.DecodeDiskRecord(value, &record); err != nil {
			return fmt.Errorf("catalog record %q: %w", key, err)
		}
		c.setRecord(record)
		c.Version = max(c.Version, record.Version)
		return nil
	})
	if c.changes.startVersion = c.Version; max(c.Version, c.laterVersion) > genesisVersion {
		c.decodeSettings()
		c.rebuildRoster()
	}
	c.endpoint.SetRoster(c.Roster.Nodes)
	return err
}

// HasEntryChanged reports whether the roster entry of id may differ from that at version.
func (c *Catalog) HasEntryChanged(id wire.NodeID, version wire.Version) bool {
	record, exists := c.records.Get(getNodeKey(nodeKeyPrefix, id))
	return !exists || record.Version > version || version > c.Version || c.Version.ReplacesCatalog(version)
}

func (c *Catalog) visitRecords(prefix string, visit func(wire.Record)) {
	c.records.Ascend(prefix, func(key string, record wire.Record) bool {
		hasPrefix := strings.HasPrefix(key, prefix)
		if hasPrefix {
			visit(record)
		}
		return hasPrefix
	})
}

// decodeRecord reports whether record is live and holds a value of that type.
func decodeRecord(record wire.Record, value wire.Value) bool {
	return !record.IsTombstone && wire.DecodeValue(record.Inline, value) == nil
}

// Authorize returns the token with the given hash, if it has not expired and has one of roles.
func (c *Catalog) Authorize(hash wire.Digest, roles wire.Roles) (token wire.Token, err error) {
	record, _ := c.records.Get(catalogtable.GetTokenKey(hash))
	bounds := c.endpoint.GetTimeBounds()
	if !decodeRecord(record, &token) || token.ExpiresAt != 0 && token.ExpiresAt <= bounds.Lower {
		return wire.Token{}, api.ErrUnauthenticated
	}
	if token.Roles&roles == 0 {
		return wire.Token{}, api.ErrForbidden
	}
	if token.ExpiresAt == 0 {
		return token, nil
	}
	if c.endpoint.RecordTimeUse(); token.ExpiresAt <= bounds.Upper {
		return wire.Token{}, &api.UnverifiedExpiryError{Token: token}
	}
	return token, nil
}

// HasTokenExpired reports whether the catalog has tokens with tag, and all of them had expired at now.
func (c *Catalog) HasTokenExpired(tag wire.TokenTag, now wire.Timestamp) bool {
	hasExpired, hasValid := false, false
	c.visitRecords(string(binary.BigEndian.AppendUint64([]byte(tokenKeyPrefix), uint64(tag))), func(record wire.Record) {
		var token wire.Token
		if decodeRecord(record, &token) {
			isExpired := token.ExpiresAt != 0 && token.ExpiresAt <= now
			hasExpired, hasValid = hasExpired || isExpired, hasValid || !isExpired
		}
	})
	return hasExpired && !hasValid
}

// GetSnapshot takes constant time: the snapshot shares the records copy-on-write, and decodes tokens on demand.
// Most callers need only the roster or the settings, and the event loop must not wait for the others.
func (c *Catalog) GetSnapshot() api.Catalog {
	records := c.records.Copy()
	visitTokens := func(yield func(wire.Token) bool) {
		records.Ascend(tokenKeyPrefix, func(key string, record wire.Record) bool {
			var token wire.Token
			return strings.HasPrefix(key, tokenKeyPrefix) && (!decodeRecord(record, &token) || yield(token))
		})
	}
	return api.Catalog{
		Stops: c.stops, StopVersion: c.stopVersion, Succession: c.Succession,
		Version: c.Version, Nodes: c.Roster.Nodes, NextNodeID: c.Roster.NextNodeID, Tokens: visitTokens, Settings: c.Settings, Restore: c.Restore,
		UnjoinedNodes: c.unjoinedNodes,
		History:       catalogHistory{records},
		GetAuditLog:   func() api.AuditLog { return getAuditLog(records) },
		InitialKeys:   func(yield func(api.InitialKey) bool) { slices.Values(listInitialKeys(records, c.genesisNodes))(yield) },
	}
}

func listInitialKeys(records *btree.Map[string, wire.Record], genesisNodes []wire.Node) (keys []api.InitialKey) {
	for _, node := range genesisNodes {
		for _, key := range node.PublicKeys {
			if _, hasRecord := records.Get(getInitialKeyName(key)); !hasRecord {
				keys = append(keys, api.InitialKey{Key: key, Node: node.ID})
			}
		}
	}
	var added []wire.Record
	records.Ascend(initialKeyPrefix, func(key string, record wire.Record) bool {
		hasPrefix := strings.HasPrefix(key, initialKeyPrefix)
		if hasPrefix {
			added = append(added, record)
		}
		return hasPrefix
	})
	slices.SortFunc(added, func(first, second wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	for _, record := range added {
		if initial := (api.InitialKey{}); decodeRecord(record, &initial.Node) {
			copy(initial.Key[:], record.Key[len(initialKeyPrefix):])
			keys = append(keys, initial)
		}
	}
	return keys
}
