package directory

import (
	"strings"
	"testing"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestSubjectVersionCoversHashedAndUnhashedHolders(t *testing.T) {
	subject := "holder/" + strings.Repeat("A", 200)
	history := catalogHistory{new(btree.Map[string, wire.Record])}
	hashed := EncodeUpdate(api.CatalogUpdate{Subjects: []string{subject}})[0]
	hashed.Version = 9
	for _, record := range []wire.Record{{Key: "subject/" + subject, Version: 7, IsTombstone: true}, hashed} {
		history.records.Set(record.Key, record)
		if version := history.GetSubjectVersion(subject); version != record.Version {
			t.Errorf("GetSubjectVersion = %d, expected %d", version, record.Version)
		}
	}
	if version := history.GetSubjectVersion(subject + "B"); version != 0 {
		t.Errorf("another holder has the version %d, expected 0", version)
	}
}
