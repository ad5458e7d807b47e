package audit

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func readAllEntries(t *testing.T, log *Log) (entries []adminapi.AuditEntry, pageCount int) {
	for offset := int64(0); offset != 0 || pageCount == 0; pageCount++ {
		page, err := log.ReadPage(offset)
		if err != nil {
			t.Fatal(err)
		}
		entries, offset = append(entries, page.Entries...), page.NextOffset
	}
	return entries, pageCount
}

func TestPagesHaveEveryEntryOnce(t *testing.T) {
	log := NewLog(filepath.Join(t.TempDir(), "audit.log"))
	for index := range 5 {
		if err := log.Append(adminapi.AuditEntry{ID: strconv.Itoa(index), Detail: strings.Repeat("x", pageSize/2)}); err != nil {
			t.Fatal(err)
		}
	}
	if entries, pageCount := readAllEntries(t, log); len(entries) != 5 || pageCount != 3 || entries[4].ID != "4" {
		t.Fatalf("got %d entries in %d pages, expected 5 in 3", len(entries), pageCount)
	}
}

func FuzzAppendAfterAnyContent(f *testing.F) {
	f.Add([]byte(`{"id":"a"}` + "\n" + `{"id":"trunc`))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "audit.log")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		log, expected := NewLog(path), adminapi.AuditEntry{ID: "last", Holder: "line\nbreak"}
		if err := log.Append(expected); err != nil {
			t.Fatal(err)
		}
		if entries, _ := readAllEntries(t, log); len(entries) == 0 || entries[len(entries)-1] != expected {
			t.Fatalf("the log has %+v", entries)
		}
	})
}
