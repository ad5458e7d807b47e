package page

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getKeyName(index int) string { return fmt.Sprintf("key-%03d", index) }

// drawRecords returns sorted records for about half of the keys below keyCount.
func drawRecords(random *rand.Rand, keyCount int) (records []wire.Record) {
	for index := range keyCount {
		record := wire.Record{Key: getKeyName(index), Version: wire.Version(1 + random.Uint32())}
		switch random.IntN(4) {
		case 0:
			record.Inline = make([]byte, 1+random.IntN(100))
		case 1:
			record.Inline, record.Value = []byte{0}, &wire.Reference{Size: random.Uint32(), Holders: "ab"}
		default:
			continue
		}
		records = append(records, record)
	}
	return records
}

func TestPageFindsExactlyItsRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for keyCount := range 100 {
		records := drawRecords(random, keyCount)
		page := Encode(records)
		for index := range keyCount + 1 {
			var expected wire.Record
			if position := slices.IndexFunc(records, func(record wire.Record) bool { return record.Key == getKeyName(index) }); position >= 0 {
				expected = records[position]
			}
			if found, err := page.FindRecord(getKeyName(index)); err != nil || !reflect.DeepEqual(found, expected) {
				t.Fatalf("FindRecord returned %+v and %v, expected %+v", found, err, expected)
			}
		}
	}
}

func TestSplitRecordsKeepsOrderAndBoundsRuns(t *testing.T) {
	const maxRecordSize = 128
	random := rand.New(rand.NewPCG(1, 0))
	for keyCount := range 300 {
		records, pageSize := drawRecords(random, keyCount), 1+random.IntN(2000)
		runs := SplitRecords(records, pageSize)
		if len(runs) == 0 || !reflect.DeepEqual(slices.Concat(runs...), records) {
			t.Fatalf("%d runs do not concatenate to the %d records", len(runs), len(records))
		}
		for _, run := range runs {
			if len(run) == 0 && len(records) > 0 || getTotalSize(run) > pageSize+maxRecordSize {
				t.Fatalf("a run has %d records and %d bytes, with pageSize %d", len(run), getTotalSize(run), pageSize)
			}
		}
	}
}

func TestShortestSeparatorSortsBetweenItsKeys(t *testing.T) {
	for _, test := range []struct{ previous, next, expected string }{
		{"a", "b", "b"},
		{"news/17-long-title", "news/21-long-title", "news/2"},
		{"news", "news/21", "news/"},
		{"a\xff\xff", "b\x00", "b"},
		{"a", "a\x00\x00", "a\x00"},
	} {
		if separator := GetShortestSeparator(test.previous, test.next); separator != test.expected {
			t.Errorf("GetShortestSeparator(%q, %q) returned %q, expected %q", test.previous, test.next, separator, test.expected)
		}
	}
}

func TestPageEncodingMatchesGoldenBytes(t *testing.T) {
	const body = "0002" + "00000014" + "0000001c" + "95a16101c2c40178c0" + "95a16202c2c400c0"
	goldenByVersion := map[int]string{1: "01" + body, 2: "02" + body, 3: "03" + body, 4: "04" + body, 5: "05" + body, 6: "06" + body, 7: "07" + body}
	page := Encode([]wire.Record{{Key: "a", Version: 1, Inline: []byte("x")}, {Key: "b", Version: 2}})
	if actual := fmt.Sprintf("%x", []byte(page)); actual != goldenByVersion[wire.FormatVersion] {
		t.Errorf("page = %s, expected %s: a change requires a new wire.FormatVersion", actual, goldenByVersion[wire.FormatVersion])
	}
}

func FuzzPage(f *testing.F) {
	for _, keyCount := range []int{0, 3, 20} {
		f.Add([]byte(Encode(drawRecords(rand.New(rand.NewPCG(1, 0)), keyCount))), getKeyName(2))
	}
	f.Fuzz(func(t *testing.T, data []byte, key string) {
		found, findError := Data(data).FindRecord(key)
		if findError == nil && found.Version != 0 && found.Key != key {
			t.Fatalf("FindRecord(%q) returned the record of %q", key, found.Key)
		}
		records, err := Data(data).DecodeRecords()
		if len(records) > len(data)/pageOffsetSize {
			t.Fatalf("%d bytes allocated %d records", len(data), len(records))
		}
		isFound := func(record wire.Record) bool { return reflect.DeepEqual(record, found) }
		if err == nil && findError == nil && found.Version != 0 && !slices.ContainsFunc(records, isFound) {
			t.Fatalf("FindRecord returned %+v, which DecodeRecords does not", found)
		}
	})
}
