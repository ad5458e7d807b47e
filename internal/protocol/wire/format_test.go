package wire

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire/sample"
)

// diskRecordTypes lists the values that are stored, on a disk or inside a record of the system shard.
var diskRecordTypes = []Value{
	new(Descriptor), new(State), new(Entry), new(HardState), new(Record), new(Node), new(Token), new(Settings), new(HolderState), new(Restore),
	new(StopReservations), new(Succession), new(RetainedValues), new(QueueBounds), new(FeedCursor),
}

func newValueOfType(example Value) Value {
	return reflect.New(reflect.TypeOf(example).Elem()).Interface().(Value)
}

// newSample returns a value of example's type in which every field is set. A field's content depends on
// its name, so reordering two fields of one type changes the encoding.
func newSample(example Value) Value {
	value, body := newValueOfType(example), new(Write)
	sample.Fill(body, nil)
	sample.Fill(value, body)
	return value
}

// restrictSample clears the fields of value that format lacks, and reports whether format has the rest.
func restrictSample(value Value, format Format) bool {
	sample.ClearLaterFields(reflect.ValueOf(value), int(format))
	return GetRequiredFormat(value) <= format
}

// describeFormat returns one line for each message, disk record, command, enumeration and persistent hash of format.
func describeFormat(format Format) (lines []string) {
	addLine := func(template string, arguments ...any) { lines = append(lines, fmt.Sprintf(template, arguments...)) }
	for _, example := range messageTypes {
		if body := newSample(example); restrictSample(body, format) {
			addLine("message %T %x", example, EncodeMessage(Envelope{Format: format, Class: ClassWrite, IsReply: true, RequestID: 7, Body: body}))
		}
	}
	addLine("notice %x", EncodeFormatNotice(&FormatNotice{Formats{Active: 9, Oldest: 7, Newest: 8}, "v1"}))
	addLine("waits %x", EncodeMessage(Envelope{IsReply: true, Waits: Waits{WaitBarrier: 0x102, WaitDisk: 3}, Body: new(Acknowledgement)}))
	for _, example := range diskRecordTypes {
		if record := newSample(example); restrictSample(record, format) {
			addLine("record %T %x", example, EncodeDiskRecord(record))
		}
	}
	for _, command := range listSampleCommands() {
		if restrictSample(command, format) && command.GetRequiredFormat() <= format {
			addLine("command %x", EncodeCommand(command))
		}
	}
	addLine("statuses %d", []Status{
		StatusApplied, StatusPreconditionFailed, StatusCancelled, StatusIDReused, StatusIDExpired, StatusOutdated,
		StatusBelowWatermark, StatusCatalogOutdated, StatusFull, StatusSealed, StatusMalformed, StatusRestoring,
		StatusImportEnded, StatusImportOutdated, StatusImportUnknown, StatusImportSuspended, StatusImportReverted, StatusImportLimit,
	})
	addLine("refusals %d", []RefusalReason{
		RefusalWrongGroup, RefusalRecovering, RefusalNotLeader, RefusalOverloaded, RefusalUnavailable, RefusalMissingCopy,
	})
	addLine("roles %d", []Roles{RoleWrite, RoleAdmin, RoleMetrics, RoleBackup})
	addLine("shard %d", GetShard("key", 256))
	addLine("initial disk ID %x", PublicKey{1}.GetInitialDiskID())
	addLine("holders %x", NewHolders([]NodeID{1, 0x203}))
	return lines
}

// listSampleCommands returns one command of each kind.
func listSampleCommands() (commands []*Command) {
	for _, kind := range ListCommandKinds() {
		body := newSample(kind.NewBody()).(CommandBody)
		switch swap, _ := body.(*Swap); kind {
		case KindFlushSwap:
			swap.ImportedKeys, swap.IsSalvage = nil, false
		case KindRestoreSwap:
			swap.ImportRun = Swap{}.ImportRun
		default:
		}
		commands = append(commands, &Command{Body: body})
	}
	return commands
}

var shouldWriteGoldenFile = flag.Bool("write-golden", false, "rewrite the golden file of ReleaseFormat, which must be unreleased")

// Without the additions of later formats, this program must encode exactly what the program of each format did.
func TestEncodingMatchesGoldenFileOfEachRollingFormat(t *testing.T) {
	for format := Format(FirstRollingFormat); format <= ReleaseFormat; format++ {
		compareWithGoldenFile(t, format)
	}
}

func compareWithGoldenFile(t *testing.T, format Format) {
	t.Helper()
	path, lines := fmt.Sprintf("testdata/format_%d.txt", format), describeFormat(format)
	if *shouldWriteGoldenFile && format == ReleaseFormat {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	golden, err := os.ReadFile(path)
	expected := strings.Split(strings.TrimSpace(string(golden)), "\n")
	if err != nil || len(expected) != len(lines) {
		t.Fatalf("%s has %d lines and error %v, expected %d lines: a new type requires a new format and a gate (docs/formats.md)", path, len(expected), err, len(lines))
	}
	for index, line := range lines {
		if line != expected[index] {
			t.Errorf("the encoding of format %d changed without a gate (docs/formats.md):\nactual:   %s\nexpected: %s", format, line, expected[index])
		}
	}
}

// This fails when a field was added without "go generate".
func TestEveryFieldSurvivesRoundTrip(t *testing.T) {
	for _, example := range messageTypes {
		sent := Envelope{Format: FormatVersion, Class: ClassBackground, IsReply: true, RequestID: 7, Waits: Waits{WaitPage: 300}, Body: newSample(example)}
		if received, err := DecodeMessage(EncodeMessage(sent)); err != nil || !reflect.DeepEqual(received, sent) {
			t.Errorf("%T decoded to %+v with error %v, expected %+v", example, received.Body, err, sent.Body)
		}
	}
	for _, example := range diskRecordTypes {
		stored, loaded := newSample(example), newValueOfType(example)
		if err := DecodeDiskRecord(EncodeDiskRecord(stored), loaded); err != nil || !reflect.DeepEqual(loaded, stored) {
			t.Errorf("%T decoded to %+v with error %v, expected %+v", example, loaded, err, stored)
		}
	}
}

func TestDiskRecordDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	record := EncodeDiskRecord(newSample(new(State)))
	for bit := range 8 * len(record) {
		record[bit/8] ^= 1 << (bit % 8)
		if DecodeDiskRecord(record, new(State)) == nil {
			t.Errorf("a record with bit %d flipped was accepted", bit)
		}
		record[bit/8] ^= 1 << (bit % 8)
	}
	for length := range record {
		if DecodeDiskRecord(record[:length], new(State)) == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(record))
		}
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	payload := EncodeMessage(Envelope{Body: new(Result)})
	payload[0] = FormatVersion + 1
	if _, err := DecodeMessage(payload); err == nil {
		t.Error("DecodeMessage accepted a later format version")
	}
	record := appendChecksum(AppendValue([]byte{FormatVersion + 1}, new(HardState)))
	if err := DecodeDiskRecord(record, new(HardState)); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Errorf("DecodeDiskRecord returned %v, expected an error that names the format version", err)
	}
}

func TestMessageThatEndsWithinItsWaitsIsRefused(t *testing.T) {
	payload := EncodeMessage(Envelope{Waits: Waits{WaitQueue: 1}, Body: new(Acknowledgement)})
	for length := range payload {
		if _, err := DecodeMessage(payload[:length]); err == nil {
			t.Errorf("%d of %d bytes were decoded", length, len(payload))
		}
	}
}
