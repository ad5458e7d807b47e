package admin

import (
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// tableBackend is a successor without data shards, whose catalog follows the rules of the system shard.
type tableBackend struct {
	api.Operations
	records tokenRecordMap
	table   *catalogtable.Table
	history modelHistory
	format  wire.Format
	// predecessors is empty before "cluster succeed".
	predecessors []string
	// isFull refuses each update that deletes no token.
	isFull bool
	// beforeCommit, unless nil, runs between the plan of each update and its commit.
	beforeCommit func()
}

const modelPredecessorID = "predecessor"

func newTableBackend(tokens ...wire.Token) *tableBackend {
	backend := &tableBackend{records: tokenRecordMap{}, format: wire.SafetyFormat, predecessors: []string{modelPredecessorID}}
	backend.table, backend.history = catalogtable.New(backend.records, 1), modelHistory{map[wire.Digest]string{}, map[string]wire.Version{}, map[wire.Digest]wire.Version{}}
	backend.UpdateCatalog(api.CatalogUpdate{PutTokens: tokens}, func(wire.Version, error) {})
	return backend
}

func (backend *tableBackend) Submit(task func(api.Operations)) { task(backend) }

func (backend *tableBackend) GetNodeStatus() api.NodeStatus { return api.NodeStatus{Time: testTime} }

func (backend *tableBackend) MeasureClusterTime(done func(wire.Timestamp, error)) {
	done(testTime, nil)
}

func (backend *tableBackend) ConfirmZones(_ wire.ShardID, done func(error)) { done(nil) }

func (backend *tableBackend) listTokens() (tokens []wire.Token) {
	for _, key := range slices.Sorted(maps.Keys(backend.records)) {
		var token wire.Token
		if record := backend.records[key]; strings.HasPrefix(key, catalogtable.TokenKeyPrefix) && !record.IsTombstone && wire.DecodeValue(record.Inline, &token) == nil {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

func (backend *tableBackend) GetCatalog(_ bool, done func(api.Catalog, error)) {
	done(api.Catalog{
		Version: backend.table.GetVersion(), Tokens: slices.Values(backend.listTokens()), InitialKeys: slices.Values([]api.InitialKey{}),
		History:  modelHistory{maps.Clone(backend.history.tombstones), maps.Clone(backend.history.subjects), maps.Clone(backend.history.tombstoneVersions)},
		Settings: wire.Settings{Format: backend.format}, Succession: wire.Succession{Predecessors: backend.predecessors},
	}, nil)
}

func (backend *tableBackend) UpdateCatalog(update api.CatalogUpdate, done func(wire.Version, error)) {
	if hook := backend.beforeCommit; hook != nil {
		backend.beforeCommit = nil
		hook()
		backend.beforeCommit = hook
	}
	if backend.isFull && len(update.DeleteTokens) == 0 {
		done(0, api.ErrShardFull)
		return
	}
	if backend.table.Apply(directory.EncodeChange(update)) != wire.StatusApplied {
		done(0, api.ErrPreconditionFailed)
		return
	}
	version := backend.table.GetVersion()
	for _, subject := range update.Subjects {
		backend.history.subjects[subject] = version
	}
	for key, record := range backend.records {
		if hash, isToken := strings.CutPrefix(key, catalogtable.TokenKeyPrefix); isToken && record.IsTombstone && record.Version == version {
			backend.history.tombstoneVersions[wire.Digest([]byte(hash))] = version
			backend.history.tombstones[wire.Digest([]byte(hash))] = update.TombstoneLineages[wire.Digest([]byte(hash))]
		}
	}
	done(version, nil)
}

// modelHistory implements api.CatalogHistory.
type modelHistory struct {
	tombstones        map[wire.Digest]string
	subjects          map[string]wire.Version
	tombstoneVersions map[wire.Digest]wire.Version
}

func (modelHistory) GetCompactionVersion() wire.Version { return 0 }

func (history modelHistory) VisitRevokedTokens(yield func(wire.Digest, string) bool) {
	maps.All(history.tombstones)(yield)
}

func (history modelHistory) GetTombstoneVersion(hash wire.Digest) wire.Version {
	return history.tombstoneVersions[hash]
}

func (history modelHistory) GetSubjectVersion(subject string) wire.Version {
	return history.subjects[subject]
}

// FindLatestSubject returns any match, because the backend's time is constant.
func (history modelHistory) FindLatestSubject(prefix string) string {
	for subject := range history.subjects {
		if suffix, hasPrefix := strings.CutPrefix(subject, prefix); hasPrefix {
			return suffix
		}
	}
	return ""
}
