package legacy

import (
	"cmp"
	"reflect"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire/sample"
)

func TestGoldenCommandsAndHeadersKeepTheirMeaning(t *testing.T) {
	for version := 1; version <= lastFormatVersion; version++ {
		decodedCount := 0
		requireDecoded := func(decoded any, err error) {
			if decodedCount++; err != nil {
				t.Fatalf("%T of format %d: %v", decoded, version, err)
			}
			sample.RequireDecoded(t, reflect.ValueOf(decoded))
		}
		sample.VisitGoldenLines(t, "../wire/testdata", version, func(line string, data []byte) {
			if strings.HasPrefix(line, "command ") && IsCommand(data) {
				command, err := DecodeCommand(data)
				requireDecoded(&cmp.Or(command, new(Command)).stored, err)
			}
			if strings.HasPrefix(line, "record *wire.State ") && IsDiskRecord(data) {
				old := new(snapshotHeader)
				requireDecoded(old, wire.DecodeDiskRecord(data, old))
				header, err := DecodeSnapshotHeader(data)
				if err == nil {
					// No earlier format has fields of these names.
					header.LegacyImports, header.LegacyTombstones = nil, nil
				}
				requireDecoded(header, err)
			}
		})
		if decodedCount != 8 {
			t.Errorf("decoded %d values of format %d, expected 6 commands, and one header twice", decodedCount, version)
		}
	}
}
