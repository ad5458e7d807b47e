// Package index is the state machine of a shard. It does no I/O.
package index

import (
	"encoding/binary"
	"time"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// State is the root of one shard's index: the page table, the records that are not in a page yet, and the
// results of recent write IDs. A key's current record is the one in recent, or else the one in its page.
// Only Apply and StartSuccessor may change the exported fields.
type State struct {
	Shard   wire.ShardID
	Epoch   wire.Epoch
	Applied wire.Position
	// ShardMetadata.Version is the version counter.
	Metadata  wire.ShardMetadata
	Watermark wire.Epoch
	// Successor is not nil once the group is sealed.
	Successor *wire.Descriptor
	// TermEnds has the last entry of up to maxTermEndCount terms before that of Applied. It is replaced, never modified.
	TermEnds []wire.Position

	pages                       *btree.Map[string, *wire.Page]
	recent                      recordTable
	results                     ResultTable
	recentQuota                 quota
	usedIDTimes, expiredIDTimes timeRanges
	cancelledPrefixes           cancelledPrefixes
	copySequences               *btree.Map[wire.NodeID, uint64]
	imports                     ImportTable
	changes                     ChangeLog
	salvage                     *wire.Salvage
	legacyImports               legacy.Imports
	// itemHashSum is the sum of hashItem over pages and copy sequences.
	itemHashSum uint64
	itemHasher
}

// NewGenesisState returns the state of a shard in a new cluster, with records at version 1.
func NewGenesisState(shard wire.ShardID, records []wire.Record, createdAt wire.Timestamp, retention time.Duration) *State {
	return newState(&wire.State{
		Shard: shard, Epoch: 1, Applied: wire.InitialPosition, Recent: records,
		Metadata: wire.ShardMetadata{Version: 1, WriteIDTime: createdAt.Add(-retention)},
		Pages:    []wire.Page{{Object: wire.Reference{Seed: wire.Seed{1}}}},
	})
}

// NewResetState returns the empty state from which a reset group starts. Its floors and its watermark refuse
// the write IDs and the objects of the lost state, and its page has a seed that no swap of that state names.
func NewResetState(descriptor *wire.Descriptor) *State {
	epoch, seed := descriptor.Group.Epoch, wire.Seed{1}
	binary.BigEndian.PutUint64(seed[8:], uint64(epoch))
	return newState(&wire.State{
		Shard: descriptor.Group.Shard, Epoch: epoch, Applied: wire.InitialPosition, Watermark: epoch,
		Metadata: wire.ShardMetadata{Version: max(descriptor.FirstVersion, wire.Version(epoch.GetGeneration())<<wire.VersionGenerationShift), WriteIDTime: descriptor.DrawnAt},
		Pages:    []wire.Page{{Object: wire.Reference{Seed: seed}}},
	})
}

// IsRestoring reports that a restore has started, after a reset or over the shard's keys, and is not complete.
func (s *State) IsRestoring() bool {
	return max(s.Epoch.GetGeneration(), s.Metadata.RestoringGeneration) > s.Metadata.RestoredGeneration
}

// LoadState builds a state from a snapshot, which it retains and does not modify.
func LoadState(snapshot *wire.State) (*State, error) {
	builder, err := NewBuilder(snapshot)
	if err != nil {
		return nil, err
	}
	return builder.GetState(wire.Checkpoint{})
}

func newState(snapshot *wire.State) *State {
	state := &State{
		Shard: snapshot.Shard, Epoch: snapshot.Epoch, Applied: snapshot.Applied, Metadata: snapshot.Metadata,
		Watermark: snapshot.Watermark, Successor: snapshot.Successor, recentQuota: snapshot.RecentCharges,
		TermEnds:          snapshot.TermEnds,
		salvage:           snapshot.Salvage,
		usedIDTimes:       snapshot.UsedIDTimes,
		expiredIDTimes:    snapshot.ExpiredIDTimes,
		cancelledPrefixes: snapshot.CancelledPrefixes,
		pages:             new(btree.Map[string, *wire.Page]),
		copySequences:     new(btree.Map[wire.NodeID, uint64]),
		imports:           newImportTable(snapshot.Imports),
		changes:           newChangeLog(snapshot),
		recent:            newRecordTable(),
		results:           newResultTable(snapshot.ResultCharges, snapshot.LateResultCharges),
	}
	for index := range snapshot.Pages {
		state.storePage(&snapshot.Pages[index])
	}
	for index := range snapshot.Recent {
		state.recent.StoreRecord(&snapshot.Recent[index])
	}
	for index := range snapshot.Tombstones {
		state.imports.storeTombstone(&snapshot.Tombstones[index])
	}
	state.results.LoadRecords(snapshot.Results)
	for node, sequence := range snapshot.CopySequences {
		state.storeCopySequences(wire.CopySequence{Node: wire.NodeID(node), Sequence: sequence})
	}
	return state
}

// GetHeader returns the fields of a snapshot that have a small, bounded size.
func (s *State) GetHeader() *wire.State {
	return &wire.State{
		Shard: s.Shard, Epoch: s.Epoch, Applied: s.Applied, Metadata: s.Metadata, Watermark: s.Watermark,
		ResultCharges: s.results.GetCharges(), RecentCharges: s.recentQuota, Imports: s.imports.GetHeader(), Salvage: s.salvage,
		LegacyImports: s.legacyImports.GetEncodedTable(), ChangeSequence: s.changes.sequence, LateResultCharges: s.results.lateQuota,
		UsedIDTimes: s.usedIDTimes, ExpiredIDTimes: s.expiredIDTimes, CancelledPrefixes: s.cancelledPrefixes,
	}
}

// GetSnapshot returns the header with all items.
func (s *State) GetSnapshot() *wire.State {
	snapshot := s.GetHeader()
	snapshot.Successor, snapshot.Results = s.Successor, s.results.ListRecords()
	snapshot.Pages, snapshot.Recent = make([]wire.Page, 0, s.pages.Len()), []wire.Record{}
	for _, page := range s.pages.Values() {
		snapshot.Pages = append(snapshot.Pages, *page)
	}
	for _, record := range s.recent.ListRecords() {
		snapshot.Recent = append(snapshot.Recent, *record)
	}
	s.imports.AscendTombstones("", func(_ string, record *wire.Record) bool {
		snapshot.Tombstones = append(snapshot.Tombstones, *record)
		return true
	})
	s.legacyImports.AscendTombstones("", func(_ string, record *wire.Record) bool {
		snapshot.LegacyTombstones = append(snapshot.LegacyTombstones, *record)
		return true
	})
	snapshot.Segments, snapshot.Changes, snapshot.ChangedKeys = s.changes.segments.listItems(), s.changes.tail.listItems(), append([]wire.ChangedKey(nil), s.changes.window.keys...)
	s.copySequences.Scan(func(node wire.NodeID, sequence uint64) bool {
		snapshot.CopySequences = append(append(snapshot.CopySequences, make([]uint64, int(node)-len(snapshot.CopySequences))...), sequence)
		return true
	})
	return snapshot
}

// Clone returns an independent copy, in constant time.
func (s *State) Clone() *State {
	clone := *s
	clone.encodingBuffer, clone.legacyImports = nil, s.legacyImports.Clone()
	clone.pages, clone.recent, clone.results = s.pages.Copy(), s.recent.Clone(), s.results.Clone()
	clone.copySequences, clone.imports, clone.changes = s.copySequences.Copy(), s.imports.Clone(), s.changes.clone()
	return &clone
}

// StartSuccessor returns the state from which the successor starts. s must be sealed.
func (s *State) StartSuccessor() *State {
	next := s.Clone()
	next.Epoch, next.Applied, next.Successor = s.Successor.Group.Epoch, wire.InitialPosition, nil
	next.TermEnds = nil
	return next.AdoptFormat(s.Successor)
}

// FindRecent returns the record of key in recent, or nil. The caller must not modify it.
func (s *State) FindRecent(key string) *wire.Record { return s.recent.FindRecord(key) }

// getCatalog returns the records of the system shard as a catalog.
func (s *State) getCatalog() *catalogtable.Table {
	return catalogtable.New(&s.recent, s.Metadata.Version)
}

// FindPage returns the page that covers key. The caller must not modify it.
func (s *State) FindPage(key string) (page *wire.Page) {
	s.pages.Descend(key, func(_ string, candidate *wire.Page) bool {
		page = candidate
		return false
	})
	return page
}

// GetRecentSize returns the approximate encoded size of recent in bytes.
func (s *State) GetRecentSize() int { return s.recent.GetSize() }

// GetPageCount returns the number of rows in the page table.
func (s *State) GetPageCount() int { return s.pages.Len() }

// GetResultCount returns the number of write IDs with a recorded result.
func (s *State) GetResultCount() int { return s.results.GetCount() }

func (s *State) storePage(page *wire.Page) {
	s.itemHashSum += s.hashItem(page)
	if previous, isReplaced := s.pages.Set(page.Start, page); isReplaced {
		s.itemHashSum -= s.hashItem(previous)
	}
}

func (s *State) deletePage(page *wire.Page) {
	s.pages.Delete(page.Start)
	s.itemHashSum -= s.hashItem(page)
}

// GetPageRun returns up to count pages from the one that starts at start, and the first key after them.
func (s *State) GetPageRun(start string, count int) (pages []wire.Page, end string) {
	s.pages.Ascend(start, func(pageStart string, page *wire.Page) bool {
		if len(pages) == count {
			end = pageStart
			return false
		}
		pages = append(pages, *page)
		return true
	})
	return pages, end
}

// GetView returns the view of up to pageCount pages, from the one that covers key. It omits the records
// up to afterVersion.
func (s *State) GetView(key string, pageCount int, afterVersion wire.Version) *wire.View {
	view := &wire.View{Shard: s.Shard, Version: s.Metadata.Version, CatalogFloor: s.Metadata.CatalogVersion, IsRestoring: s.IsRestoring(), Salvage: s.salvage}
	view.IsRetired = s.Metadata.IsRetired
	if s.Shard == wire.SystemShard && !s.getCatalog().CanUpdateCopy(afterVersion) {
		afterVersion = 0
	}
	view.Pages, view.End = s.GetPageRun(s.FindPage(key).Start, pageCount)
	if afterVersion > 0 && afterVersion >= view.Version {
		return view
	}
	s.recent.VisitRecords(view.Pages[0].Start, view.End, func(record *wire.Record) {
		if record.Version > afterVersion {
			view.Records = append(view.Records, *record)
		}
	})
	return view
}
