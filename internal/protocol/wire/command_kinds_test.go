package wire

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

// A new kind fails this test until its author has decided each property a second time.
func TestEveryKindHasItsExpectedProperties(t *testing.T) {
	type expectation struct {
		scope                 Scope
		needsZoneConfirmation bool
	}
	expected := map[CommandKind]expectation{
		KindNoOp: {ScopeNoKey, true}, KindWrite: {ScopeOneKey, true}, KindCancel: {ScopeNoKey, true}, KindImport: {ScopeNoKey, true},
		KindImportSwap: {ScopeAllKeys, true}, KindRestoreSwap: {ScopeAllKeys, true}, KindFlushSwap: {ScopeNoKey, false},
		KindValueOffload: {ScopeNoKey, false}, KindCopyUpdate: {ScopeNoKey, false}, KindCatalogChange: {ScopeAllKeys, false},
		KindSeal: {ScopeAllKeys, false}, KindCatalogFloor: {ScopeNoKey, false}, KindWriteIDFloor: {ScopeNoKey, false},
		KindGenesisFloorCorrection: {ScopeNoKey, false}, KindDivergenceReport: {ScopeNoKey, false},
		KindDivergenceAcknowledgement: {ScopeNoKey, false}, KindRestoreStart: {ScopeAllKeys, false}, KindRestoreEnd: {ScopeAllKeys, false},
		KindRetirement: {ScopeAllKeys, false},
		KindFeedUpdate: {ScopeNoKey, false},
	}
	for index, command := range listSampleCommands() {
		kind, data := ListCommandKinds()[index], EncodeCommand(command)
		if decoded, err := DecodeCommand(data); err != nil || !reflect.DeepEqual(decoded.Body, command.Body) || GetCommandKind(data) != kind {
			t.Errorf("kind %d decoded to %+v of kind %d with error %v, expected %+v", kind, decoded, GetCommandKind(data), err, command)
		}
		scope, hash := GetCommandScope(data)
		actual := expectation{scope, !kind.GetProperties().SkipsZoneConfirmation}
		if properties, isListed := expected[kind]; !isListed || actual != properties {
			t.Errorf("kind %d has %+v, expected %+v (listed: %t)", kind, actual, properties, isListed)
		}
		if write, isWrite := command.Body.(*Write); (scope == ScopeOneKey) != isWrite || isWrite && hash != HashKey(write.Record.Key) {
			t.Errorf("kind %d has scope %d and key hash %x, expected the hash of a write's key", kind, scope, hash)
		}
		if kind.GetProperties().FirstFormat == 0 {
			t.Errorf("kind %d has no FirstFormat", kind)
		}
	}
}

func TestUnknownCommandIsRefusedAndAffectsAllKeys(t *testing.T) {
	known := EncodeCommand(&Command{Body: &NoOp{}})
	for name, data := range map[string][]byte{
		"next kind":      slices.Concat([]byte{FormatVersion, byte(commandKindEnd)}, known[2:]),
		"zero kind":      slices.Concat([]byte{FormatVersion, 0}, known[2:]),
		"later format":   slices.Concat([]byte{FormatVersion + 1}, known[1:]),
		"earlier format": slices.Concat([]byte{byte(KindNoOp.GetProperties().FirstFormat) - 1}, known[1:]),
		"short header":   known[:commandHeaderSize-1],
	} {
		if _, err := DecodeCommand(data); err == nil {
			t.Errorf("%s: DecodeCommand succeeded", name)
		}
		if scope, _ := GetCommandScope(data); scope != ScopeAllKeys || GetCommandKind(data).GetProperties().SkipsZoneConfirmation {
			t.Errorf("%s: got scope %d and %+v, expected all keys and a zone confirmation", name, scope, GetCommandKind(data).GetProperties())
		}
	}
}

func TestCommandThatContradictsItsHeaderIsRefused(t *testing.T) {
	data := EncodeCommand(&Command{Body: &Write{}})
	copy(data, EncodeCommand(&Command{Body: &NoOp{}})[:commandHeaderSize])
	if _, err := DecodeCommand(data); err == nil {
		t.Error("DecodeCommand accepted a write with the header of a NoOp")
	}
}

// listExtendedEncodings returns one copy of the value data for each of its arrays, in which that array has a further field.
func listExtendedEncodings(data []byte) (variants [][]byte) {
	for rest := data; len(rest) > 0; {
		afterValue, _ := msgp.Skip(rest)
		count, afterHeader, err := msgp.ReadArrayHeaderBytes(rest)
		if err != nil {
			rest = afterValue
			continue
		}
		before, elements := data[:len(data)-len(rest)], afterHeader[:len(afterHeader)-len(afterValue)]
		variants = append(variants, slices.Concat(before, msgp.AppendArrayHeader(nil, count+1), elements, msgp.AppendFloat64(nil, 1), afterValue))
		rest = afterHeader
	}
	return variants
}

func TestUnknownFieldAtAnyDepthIsRefused(t *testing.T) {
	for _, command := range append(listSampleCommands(), newSample(new(Command)).(*Command)) {
		data := EncodeCommand(command)
		variants := listExtendedEncodings(data[commandHeaderSize:])
		if len(variants) < 3 {
			t.Fatalf("kind %d has %d arrays, expected at least the command, its fields and its body", command.GetKind(), len(variants))
		}
		for _, variant := range variants {
			if _, err := DecodeCommand(slices.Concat(data[:commandHeaderSize], variant)); err == nil {
				t.Errorf("kind %d was decoded with an unknown field: %x", command.GetKind(), variant)
			}
		}
	}
}

func BenchmarkDecodeWriteCommand(b *testing.B) {
	data := EncodeCommand(&Command{Body: &Write{Record: Record{Key: "articles/2024/election", Inline: make([]byte, 1024)}}})
	for b.Loop() {
		if _, err := DecodeCommand(data); err != nil {
			b.Fatal(err)
		}
	}
}
