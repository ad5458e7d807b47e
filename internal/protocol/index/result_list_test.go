package index

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// drawWriteRecord returns the result of the write with the given index, of 1,000 a second.
func drawWriteRecord(random *rand.Rand, index int) wire.WriteRecord {
	const firstTime, firstVersion = 1_800_000_000_000, 1 << 40
	record := wire.WriteRecord{Fingerprint: random.Uint64(), Version: wire.Version(firstVersion + index)}
	binary.BigEndian.PutUint64(record.ID[:], random.Uint64())
	binary.BigEndian.PutUint64(record.ID[8:], random.Uint64())
	record.ID = record.ID.WithTimestamp(wire.Timestamp(firstTime + index - random.IntN(300)))
	return record
}

func compareRecordID(record wire.WriteRecord, id wire.WriteID) int {
	return bytes.Compare(record.ID[:], id[:])
}

func TestResultTableEqualsASortedSlice(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), newResultTable(nil, nil)
	var expected, clonedRecords []wire.WriteRecord
	clone := table.Clone()
	for step := range 40_000 {
		record := drawWriteRecord(random, step/2)
		if len(expected) > 0 && random.IntN(3) == 0 {
			record.ID = expected[random.IntN(len(expected))].ID
		}
		if random.IntN(50) == 0 {
			record.Status, record.IsLate, record.IDSalt, record.Version = wire.StatusCancelled, true, random.Uint32(), 0
		}
		index, exists := slices.BinarySearchFunc(expected, record.ID, compareRecordID)
		if actual, isFound := table.GetRecord(record.ID); isFound != exists || exists && actual != expected[index] {
			t.Fatalf("step %d: GetRecord returned %+v and %t, expected %t", step, actual, isFound, exists)
		}
		// Phases of deletions shrink the chunks.
		switch isDeletion := random.IntN(10) < 1+8*(step/5000%2); {
		case random.IntN(3000) == 0:
			floor := record.ID.GetTimestamp()
			table.EvictRecords(floor)
			expected = slices.DeleteFunc(expected, func(record wire.WriteRecord) bool { return record.ID.GetTimestamp() < floor })
		case isDeletion && exists:
			table.DeleteRecord(record.ID)
			expected = slices.Delete(expected, index, index+1)
		case isDeletion:
			table.DeleteRecord(record.ID)
		case exists:
			table.StoreRecord(record)
			expected[index] = record
		default:
			table.StoreRecord(record)
			expected = slices.Insert(expected, index, record)
		}
		if step%100 == 0 {
			requireRecords(t, random, &table, expected, record.ID)
			requireRecords(t, random, &clone, clonedRecords, record.ID)
			clone, clonedRecords = table.Clone(), slices.Clone(expected)
		}
	}
}

// requireRecords compares every way to read table with expected, and also with a table that loads its parts in any order.
func requireRecords(t *testing.T, random *rand.Rand, table *ResultTable, expected []wire.WriteRecord, start wire.WriteID) {
	t.Helper()
	index, exists := slices.BinarySearchFunc(expected, start, compareRecordID)
	var later, earlier []wire.WriteRecord
	table.AscendRecords(start, func(record wire.WriteRecord) bool { later = append(later, record); return true })
	table.DescendRecords(start, func(record wire.WriteRecord) bool { earlier = append(earlier, record); return true })
	if slices.Reverse(earlier); exists {
		earlier = earlier[:len(earlier)-1]
	}
	if !slices.Equal(later, expected[index:]) || !slices.Equal(earlier, expected[:index]) || table.GetCount() != len(expected) {
		t.Fatalf("got %d earlier and %d later of %d records, expected %d and %d", len(earlier), len(later), table.GetCount(), index, len(expected)-index)
	}
	rank, expectedID := 1+random.IntN(len(expected)+1), wire.WriteID{}
	if rank <= len(expected) && expected[len(expected)-rank].ID.GetTimestamp() >= start.GetTimestamp() {
		expectedID = expected[len(expected)-rank].ID
	}
	if id := table.FindNewestID(rank, start.GetTimestamp()); id != expectedID {
		t.Fatalf("FindNewestID(%d) returned %x, expected %x", rank, id, expectedID)
	}
	loaded, parts := newResultTable(nil, nil), slices.Collect(slices.Chunk(expected, 300))
	for _, part := range random.Perm(len(parts)) {
		loaded.LoadRecords(parts[part])
	}
	loaded.LoadRecords(expected[index/2 : index])
	if !slices.Equal(loaded.ListRecords(), expected) || loaded.GetHashSum() != table.GetHashSum() || loaded.lateCount != table.lateCount {
		t.Fatalf("the loaded table has %d records, expected the same %d with the same totals", loaded.GetCount(), len(expected))
	}
}

func measureHeapSize() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestResultTakesAtMost32Bytes(t *testing.T) {
	const count, maxSize = 200_000, 32
	for _, isMixed := range []bool{false, true} {
		random, table, previousSize := rand.New(rand.NewPCG(1, 2)), newResultTable(nil, nil), measureHeapSize()
		for index := range count {
			record := drawWriteRecord(random, index)
			// A failed write has no version, and the results of key markers are deleted.
			if isMixed && index%8 == 0 {
				record.Status, record.Version, record.IsLate = wire.StatusPreconditionFailed, 0, true
			}
			table.StoreRecord(record)
		}
		for index, record := range table.ListRecords() {
			if isMixed && index%4 == 1 {
				table.DeleteRecord(record.ID)
			}
		}
		size := float64(measureHeapSize()-previousSize) / float64(table.GetCount())
		if t.Logf("isMixed=%t: %.1f bytes a result", isMixed, size); size > maxSize {
			t.Errorf("expected at most %d", maxSize)
		}
	}
}

// A write looks up three IDs, and stores one.
func BenchmarkResultOfAWrite(b *testing.B) {
	const count = 1_000_000
	random, state, index := rand.New(rand.NewPCG(1, 2)), NewGenesisState(1, nil, 0, 0), 0
	for ; index < count; index++ {
		state.recordResult(drawWriteRecord(random, index))
	}
	for b.Loop() {
		record := drawWriteRecord(random, index)
		state.findWriteResult(record.ID, "key", 1)
		state.recordResult(record)
		index++
	}
}
