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
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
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
	catalogDiskPrefix = "c"
)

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

	endpoint *rpc.Endpoint
	records  btree.Map[string, wire.Record]
	tuning   Sizes
	shards   int
	// genesisNodes have no record of their initial keys, because every release must derive the same first state.
	genesisNodes  []wire.Node
	genesisTokens []wire.Digest
	// laterNodes replaces the roster while Version is below laterVersion.
	laterNodes    []wire.Node
	laterVersion  wire.Version
	unjoinedNodes []wire.NodeID
	stops         wire.StopReservations
	stopVersion   wire.Version
	// onChange runs after a merge that changed more than tokens and the audit log.
	onChange func()
}

// Sizes overrides the sizes that follow from the node count. A zero field keeps the default.
type Sizes struct {
	GroupSize int
	CopyCount int
}

// Roster is an immutable list of nodes, with the sizes that follow from it.
type Roster struct {
	Sizes
	// Nodes is sorted by ID. Order leaves out the draining ones.
	Nodes      []wire.Node
	Order      placement.Order
	NextNodeID wire.NodeID
	HostCount  int
	ZoneCount  int
	Zones      placement.ZoneSizes
	// AbsentNodes have not answered for many epochs. Holders leaves them out, and the draining ones.
	AbsentNodes []wire.NodeID
	Holders     *placement.HolderSet
	// HasLeavingNode reports a draining node that is not about to join.
	HasLeavingNode bool
}

// computePlacement sets the order, the counts and the default sizes from Nodes.
func (r *Roster) computePlacement(shardCount int) {
	hosts, zones := map[string]bool{}, map[string]bool{}
	for _, node := range r.Nodes {
		hosts[node.Host], zones[node.Zone] = true, true
	}
	r.Order, r.Zones = placement.NewOrder(r.Nodes), placement.NewZoneSizes(r.Nodes)
	r.HostCount, r.ZoneCount = max(1, len(hosts)), max(1, len(zones))
	nodeCount := max(1, len(r.Order))
	if r.GroupSize == 0 {
		r.GroupSize = placement.GetGroupSize(nodeCount, shardCount)
	}
	if r.CopyCount == 0 {
		r.CopyCount = placement.MaxCopyCount
	}
	r.GroupSize, r.CopyCount = min(r.GroupSize, nodeCount), min(r.CopyCount, nodeCount)
}

// FindNode returns the node with the given ID, or nil.
func (r *Roster) FindNode(id wire.NodeID) *wire.Node {
	if nodeIndex, exists := slices.BinarySearchFunc(r.Nodes, id, func(node wire.Node, id wire.NodeID) int {
		return int(node.ID) - int(id)
	}); exists {
		return &r.Nodes[nodeIndex]
	}
	return nil
}

// GetZone returns the zone of the node with the given ID, or "" if the roster lacks it.
func (r *Roster) GetZone(id wire.NodeID) string {
	if node := r.FindNode(id); node != nil {
		return node.Zone
	}
	return ""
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
	if update.Stops != nil {
		addRecord(stopsKey, update.Stops)
	}
	if update.Settings != nil {
		addRecord(settingsKey, update.Settings)
	}
	return records
}

// GetGenesisRecords returns the records of the system shard in a new cluster.
func GetGenesisRecords(genesis *wire.Genesis) []wire.Record {
	return EncodeUpdate(api.CatalogUpdate{PutNodes: genesis.Nodes, PutTokens: genesis.Tokens, Settings: &genesis.Settings})
}

// load overlays the records on disk, and the later roster of the cluster file.
func (c *Catalog) load(genesis *wire.Genesis) error {
	c.genesisNodes, c.laterNodes, c.laterVersion = genesis.Nodes, genesis.LaterNodes, genesis.LaterVersion
	for _, token := range genesis.Tokens {
		c.genesisTokens = append(c.genesisTokens, token.Hash)
	}
	err := c.endpoint.Disk.Scan([]byte(catalogDiskPrefix), func(key, value []byte) error {
		var record wire.Record
		if err := wire.DecodeDiskRecord(value, &record); err != nil {
			return fmt.Errorf("catalog record %q: %w", key, err)
		}
		c.records.Set(record.Key, record)
		c.Version = max(c.Version, record.Version)
		return nil
	})
	c.rebuildRoster()
	return err
}

// Merge applies view, which must hold every record after a version that is not above c.Version.
func (c *Catalog) Merge(view *wire.View) {
	if view.Version <= c.Version {
		return
	}
	compaction := findTombstoneCompaction(view)
	mutations := c.dropTombstones(compaction)
	isRosterUnchanged := c.Version >= c.laterVersion
	if view.Version.ReplacesCatalog(c.Version) || c.Version < compaction.Version {
		c.records.Clear()
		isRosterUnchanged = false
		mutations = []env.Mutation{{Kind: env.MutationDeleteRange, Key: []byte(catalogDiskPrefix), End: []byte{catalogDiskPrefix[0] + 1}}}
	}
	for _, record := range view.Records {
		c.records.Set(record.Key, record)
		isRosterUnchanged = isRosterUnchanged && (strings.HasPrefix(record.Key, tokenKeyPrefix) || strings.HasPrefix(record.Key, catalogtable.AuditKeyPrefix) ||
			strings.HasPrefix(record.Key, subjectKeyPrefix))
		mutations = append(mutations, env.Mutation{Key: []byte(catalogDiskPrefix + record.Key), Value: wire.EncodeDiskRecord(&record)})
	}
	c.Version = view.Version
	c.endpoint.Disk.Write(mutations, func() {})
	if !isRosterUnchanged {
		c.rebuildRoster()
		c.onChange()
	}
}

func (c *Catalog) getChanges(afterVersion wire.Version) *wire.View {
	view := &wire.View{Version: c.Version}
	if afterVersion < (catalogHistory{&c.records}).GetCompactionVersion() {
		afterVersion = 0
	}
	c.records.Scan(func(_ string, record wire.Record) bool {
		if record.Version > afterVersion || c.Version.ReplacesCatalog(afterVersion) {
			view.Records = append(view.Records, record)
		}
		return true
	})
	return view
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

func (c *Catalog) rebuildRoster() {
	var settings wire.Settings
	if record, _ := c.records.Get(settingsKey); decodeRecord(record, &settings) && settings.EpochDuration > 0 && settings.RelocationPeriod > 0 {
		settings.EpochDuration = min(settings.EpochDuration, maxEpochDuration)
		c.Settings = settings
	}
	if record, _ := c.records.Get(restoreKey); !decodeRecord(record, &c.Restore) {
		c.Restore = wire.Restore{}
	}
	stopsRecord, _ := c.records.Get(stopsKey)
	// Snapshots share the previous slice, which decoding would reuse.
	c.stops, c.stopVersion = wire.StopReservations{}, stopsRecord.Version
	decodeRecord(stopsRecord, &c.stops)
	roster := &Roster{Sizes: c.tuning}
	c.visitRecords(nodeKeyPrefix, func(record wire.Record) {
		if id := record.Key[len(nodeKeyPrefix):]; len(id) == 2 {
			roster.NextNodeID = wire.NodeID(binary.BigEndian.Uint16([]byte(id))) + 1
		}
		if node := (wire.Node{}); decodeRecord(record, &node) && record.Key == getNodeKey(nodeKeyPrefix, node.ID) {
			roster.Nodes = append(roster.Nodes, node)
		}
	})
	if c.Version < c.laterVersion {
		roster.Nodes = c.laterNodes
	}
	roster.computePlacement(c.shards)
	c.setHolders(roster)
	c.Roster, c.FenceVersion = roster, c.computeFenceVersion()
	c.RosterVersion, c.unjoinedNodes = c.computeRosterVersion(), c.listUnjoinedNodes()
	c.endpoint.SetRoster(roster.Nodes)
}

// Authorize returns the token with the given hash, if it has not expired and has one of roles.
func (c *Catalog) Authorize(hash wire.Digest, roles wire.Roles) (token wire.Token, err error) {
	record, _ := c.records.Get(catalogtable.GetTokenKey(hash))
	if !decodeRecord(record, &token) || token.ExpiresAt != 0 && token.ExpiresAt <= c.endpoint.GetTimestamp() {
		return wire.Token{}, api.ErrUnauthenticated
	}
	if token.Roles&roles == 0 {
		return wire.Token{}, api.ErrForbidden
	}
	if token.ExpiresAt != 0 && !c.endpoint.HasClusterTime() {
		return wire.Token{}, &api.UnverifiedExpiryError{Token: token} // This node's own clock may be behind.
	}
	return token, nil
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
		Stops: c.stops, StopVersion: c.stopVersion,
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
