package core

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// initialBatchSize is the number of records that are divided into pages together, as in one step of an import.
const initialBatchSize = 900

// initialTableLength is the number of a node's copies that are stored together.
const initialTableLength = 8192

// InitialLayout computes what some nodes of a cluster would store if the cluster had been created with content.
// Its seeds derive from the cluster's ID, so the layout is no secret: it is for tests of a size that an import
// cannot reach in time.
type InitialLayout struct {
	// EditState, unless nil, may add to the state of each shard before it is stored.
	EditState func(*wire.State)
	// FillsRecent moves records from the pages to recent, which is then as full as after hours of writes.
	FillsRecent bool

	genesis  *wire.Genesis
	startsAt wire.Timestamp
	roster   *directory.Roster
	// isLocal is indexed by node ID.
	isLocal []bool
}

// InitialContent is the keys of one shard, in ascending order, and their values.
type InitialContent interface {
	GetCount() int
	GetKey(index int) string
	GetValueSize(index int) int
	// GetValue is called only for the values that a local node stores, or whose digest it stores.
	GetValue(index int) []byte
}

// NewInitialLayout returns the layout for localNodes, which first start at startsAt.
func NewInitialLayout(genesis *wire.Genesis, startsAt wire.Timestamp, localNodes []wire.NodeID) *InitialLayout {
	l := &InitialLayout{genesis: genesis, startsAt: startsAt, roster: directory.NewGenesisRoster(genesis), isLocal: make([]bool, 1<<16)}
	for _, id := range localNodes {
		l.isLocal[id] = true
	}
	return l
}

// DrawInitialResults returns count write results of shard that are spread over the retention period before startsAt.
func DrawInitialResults(shard wire.ShardID, startsAt wire.Timestamp, count int) []wire.WriteRecord {
	random, results := rand.NewPCG(uint64(shard), 2), make([]wire.WriteRecord, count)
	for position := range results {
		result, age := &results[position], index.DefaultResultRetention/time.Duration(count)*time.Duration(count-position)
		binary.BigEndian.PutUint64(result.ID[:], uint64(startsAt.Add(-age))<<16)
		binary.BigEndian.PutUint64(result.ID[8:], random.Uint64())
		result.Fingerprint, result.Version = random.Uint64(), 1
	}
	return results
}

// SetGroupSize replaces the default size of the first groups, for a cluster with Tuning.GroupSize.
func (l *InitialLayout) SetGroupSize(size int) { l.roster.GroupSize = size }

// shardBuilder draws the same seeds on every machine, whatever nodes are local.
type shardBuilder struct {
	*InitialLayout
	shard   wire.ShardID
	content InitialContent
	version wire.Version
	random  *rand.ChaCha8
	// copies holds the records that have not been stored yet.
	copies map[wire.NodeID][]env.Mutation
	// batchStart is the index of the first record of the current batch. Seeds start with it, so that disk keys ascend.
	batchStart int
	// hasLocalMember means that the page table is needed, and with it every digest.
	hasLocalMember bool
	// recent holds the records that no page has. meanRecentCount of them belong to the range of each page.
	recent          []wire.Record
	meanRecentCount float64
}

// BuildShard passes the disk records of shard to storeRecords: each local node's copies, and the state of the first
// group. The key ranges of two calls for one node do not overlap.
func (l *InitialLayout) BuildShard(shard wire.ShardID, content InitialContent, storeRecords func(wire.NodeID, []env.Mutation) error) error {
	descriptor := directory.DrawGenesisGroup(l.genesis, l.roster, shard)
	snapshot := index.NewGenesisState(shard, nil, l.startsAt, index.DefaultResultRetention).AdoptFormat(descriptor).GetSnapshot()
	snapshot.Metadata.Version = max(snapshot.Metadata.Version, l.genesis.FirstVersion) + 1
	b := &shardBuilder{
		InitialLayout: l, shard: shard, content: content, version: snapshot.Metadata.Version,
		random: rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint16(slices.Clone(l.genesis.ClusterID[:]), uint16(shard)))),
		copies: map[wire.NodeID][]env.Mutation{}, hasLocalMember: l.hasLocalNode(descriptor.GetNodes()),
	}
	var pages []wire.Page
	for ; b.batchStart < content.GetCount(); b.batchStart += initialBatchSize {
		end := min(b.batchStart+initialBatchSize, content.GetCount())
		pages = b.appendPages(pages, b.batchStart, end)
		for id, copies := range b.copies {
			if len(copies) < initialTableLength && end < content.GetCount() {
				continue
			}
			delete(b.copies, id)
			if err := storeRecords(id, copies); err != nil {
				return err
			}
		}
	}
	if !b.hasLocalMember {
		return nil
	}
	if len(pages) > 0 {
		snapshot.Pages, snapshot.Recent = pages, b.recent
	}
	if l.EditState != nil {
		l.EditState(snapshot)
	}
	state, err := index.LoadState(snapshot)
	if err != nil {
		return err
	}
	for _, id := range descriptor.GetNodes() {
		if l.isLocal[id] && err == nil {
			err = storeRecords(id, tstore.EncodeInitialGroup(descriptor, state))
		}
	}
	return err
}

func (l *InitialLayout) hasLocalNode(nodes []wire.NodeID) bool {
	return slices.ContainsFunc(nodes, func(id wire.NodeID) bool { return l.isLocal[id] })
}

// placeObject returns a reference without its digest.
func (b *shardBuilder) placeObject(name string) *wire.Reference {
	reference := &wire.Reference{Epoch: 1, PlacedAt: b.genesis.CreatedAt}
	_, _ = b.random.Read(reference.Seed[:]) // ChaCha8.Read never fails.
	binary.BigEndian.PutUint32(reference.Seed[:], uint32(b.batchStart))
	reference.Seed.SetFeedValue(false)
	sequence, holders := b.roster.Order.NewHolderSequence(name, reference.Seed), make([]wire.NodeID, b.roster.CopyCount)
	for position := range holders {
		holders[position], _ = sequence.DrawNext()
	}
	reference.Holders = wire.NewHolders(holders)
	return reference
}

func (b *shardBuilder) storeObject(reference *wire.Reference, data []byte) {
	reference.Digest, reference.Size = sha256.Sum256(data), uint32(len(data))
	for _, id := range reference.Holders.GetNodes() {
		if b.isLocal[id] {
			b.copies[id] = append(b.copies[id], pstore.EncodeCopy(b.shard, reference, data))
		}
	}
}

// appendPages builds the pages of the records from start up to end.
func (b *shardBuilder) appendPages(pages []wire.Page, start, end int) []wire.Page {
	records := make([]wire.Record, end-start)
	for offset := range records {
		record := &records[offset]
		if record.Key, record.Version = b.content.GetKey(start+offset), b.version; b.content.GetValueSize(start+offset) > index.DefaultInlineValueSize {
			record.Value = b.placeObject(record.Key)
		} else {
			record.Inline = b.content.GetValue(start + offset)
		}
	}
	runs := page.SplitRecords(records, index.DefaultPageSize)
	if b.FillsRecent && start == 0 {
		pageCount := float64(len(runs)) * float64(b.content.GetCount()) / float64(len(records))
		// A shard flushes a sixteenth of its budget whenever it has reached that.
		recentSize := index.GetRecentBudget(pageCount) * (1 - rand.New(b.random).Float64()/16)
		b.meanRecentCount = recentSize / pageCount / float64(page.GetRecordSize(&records[0]))
	}
	for _, run := range runs {
		paged := run[:len(run)-b.drawRecentCount(len(run))]
		row := wire.Page{
			RecordCount: len(paged), OldestEpoch: 1, OldestPlacedAt: b.genesis.CreatedAt, MinCopyCount: uint8(b.roster.CopyCount), CountedVersion: 1,
		}
		if start > 0 {
			row.Start = page.GetShortestSeparator(b.content.GetKey(start-1), run[0].Key)
		}
		row.Object = *b.placeObject(run[0].Key)
		isPageNeeded := b.hasLocalMember || b.hasLocalNode(row.Object.Holders.GetNodes())
		for offset, record := range run {
			if record.Value != nil && (isPageNeeded || b.hasLocalNode(record.Value.Holders.GetNodes())) {
				b.storeObject(record.Value, b.content.GetValue(start+offset))
			}
		}
		if isPageNeeded {
			b.storeObject(&row.Object, page.Encode(paged))
		}
		if b.hasLocalMember {
			b.recent = append(b.recent, run[len(paged):]...)
		}
		pages, start = append(pages, row), start+len(run)
	}
	return pages
}

// drawRecentCount returns how many of a range's recordCount records are in recent. The fullest ranges are flushed
// first, so every count below that of a flush is about equally common.
func (b *shardBuilder) drawRecentCount(recordCount int) int {
	if !b.FillsRecent {
		return 0
	}
	return min(int(math.Round(2*b.meanRecentCount*rand.New(b.random).Float64())), recordCount/2)
}
