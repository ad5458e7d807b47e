package page

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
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

const earlierGoldenBody = "0002" + "00000014" + "0000001c" + "95a16101c2c40178c0" + "95a16202c2c400c0"

func decodeHex(t testing.TB, text string) Data {
	data, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestPageEncodingMatchesGoldenBytes(t *testing.T) {
	reference := &wire.Reference{Digest: wire.Digest{0xd1}, Size: 300, Seed: wire.Seed{0x5e}, Holders: "\x00\x09", Epoch: 3, PlacedAt: 4}
	records := []wire.Record{{Key: "ka", Version: 1, Inline: []byte("x")}, {Key: "kb", Version: 2, Value: reference}}
	goldenByVersion := map[int]string{7: "07" + "0002" + "00000012" + "0000004c" + "016b" + "0161" + "01" + "04" + "78" +
		"0162" + "02" + "02" + "d1" + strings.Repeat("00", 31) + "5e" + strings.Repeat("00", 15) + "ac02" + "03" + "04" + "2c" + "90"}
	if actual := hex.EncodeToString(Encode(records)); actual != goldenByVersion[wire.FirstRollingFormat] {
		t.Errorf("page = %s, expected %s: a change requires a new format and a gate", actual, goldenByVersion[wire.FirstRollingFormat])
	}
}

func TestPagesOfEarlierFormatsAreRead(t *testing.T) {
	expected := []wire.Record{{Key: "a", Version: 1, Inline: []byte("x")}, {Key: "b", Version: 2}}
	for version := 1; version < firstPackedFormat; version++ {
		page := decodeHex(t, fmt.Sprintf("%02x", version)+earlierGoldenBody)
		records, err := page.DecodeRecords()
		found, findError := page.FindRecord("a")
		if err != nil || findError != nil || fmt.Sprint(records, found) != fmt.Sprint(expected, expected[0]) {
			t.Errorf("format %d: got %+v and %+v, with the errors %v and %v", version, records, found, err, findError)
		}
	}
}

func TestPageKeepsEveryFieldAndAnyKey(t *testing.T) {
	reference := &wire.Reference{Digest: wire.Digest{31: 1}, Size: math.MaxUint32, Seed: wire.Seed{15: 2}, Holders: "abcd", Epoch: math.MaxUint64, PlacedAt: 1 << 47}
	long := strings.Repeat("k", wire.MaxKeySize-1)
	for _, keys := range [][]string{{"only"}, {"a", "a\x00", "ab"}, {"\x00", "\xff"}, {long, long + "a", long + "b"}} {
		var records []wire.Record
		for index, key := range keys {
			records = append(records, []wire.Record{{Key: key, Version: math.MaxUint64, Value: reference}, {Key: key, Version: 1, IsTombstone: true}, {Key: key, Version: 2}}[index])
		}
		page := Encode(records)
		if decoded, err := page.DecodeRecords(); err != nil || !reflect.DeepEqual(decoded, records) {
			t.Errorf("got %+v and error %v, expected %+v", decoded, err, records)
		}
		for _, key := range []string{"", "onl", "only!", "a", "aa", "ab", "b", long[1:], long, long + "b", long + "c", "\xff"} {
			if found, err := page.FindRecord(key); err != nil || (found.Version != 0) != slices.Contains(keys, key) {
				t.Errorf("FindRecord(%q) of %q returned %+v and error %v", key, keys, found, err)
			}
		}
	}
}

func BenchmarkFindRecord(b *testing.B) {
	records := make([]wire.Record, 70)
	for index := range records {
		records[index] = wire.Record{Key: strings.Repeat("p", 33) + getKeyName(index) + strings.Repeat("s", 24), Version: 1 << 24, Value: &wire.Reference{Holders: wire.NewHolders(slices.Repeat([]wire.NodeID{4095}, 16)), PlacedAt: 1 << 41}}
	}
	page := Encode(records)
	for index := 0; b.Loop(); index++ {
		if _, err := page.FindRecord(records[index%len(records)].Key); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(page)), "page-bytes")
}

func FuzzPage(f *testing.F) {
	for _, keyCount := range []int{0, 3, 20} {
		f.Add([]byte(Encode(drawRecords(rand.New(rand.NewPCG(1, 0)), keyCount))), getKeyName(2))
	}
	f.Add([]byte(decodeHex(f, "06"+earlierGoldenBody)), "a")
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
