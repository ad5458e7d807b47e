package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// tokenRecordMap is a page.RecordStore without a size limit.
type tokenRecordMap map[string]*wire.Record

func (m tokenRecordMap) FindRecord(key string) *wire.Record { return m[key] }
func (m tokenRecordMap) DeleteRecord(record *wire.Record)   { delete(m, record.Key) }
func (m tokenRecordMap) GetSize() int                       { return 0 }

func (m tokenRecordMap) StoreRecord(record *wire.Record) *wire.Record {
	previous := m[record.Key]
	m[record.Key] = record
	return previous
}

func (m tokenRecordMap) VisitRecords(start, end string, visit func(*wire.Record)) {
	for key, record := range m {
		if key >= start && (end == "" || key < end) {
			visit(record)
		}
	}
}

func TestListedRevocationCoversTheChildOfAConcurrentlyReplacedFirstToken(t *testing.T) {
	operator := issueToken(t, rootToken, "operator", wire.AllRoles)
	catalog := api.Catalog{Tokens: slices.Values([]wire.Token{rootToken, operator})}
	_, update, err := planRevocation(catalog, operator, adminapi.RevokeTokensRequest{ListedRoles: []string{"admin"}}, testTime, GetTokenID(rootToken.Hash))
	if err != nil {
		t.Fatal(err)
	}
	records := tokenRecordMap{}
	table := catalogtable.New(records, 1)
	revocation := wire.CatalogChange{
		PlannedVersion:  table.GetVersion(),
		RevokedLineages: wire.TokenIDList(strings.Join(update.RevokedLineages, " ")),
		SparedLineages:  wire.TokenIDList(strings.Join(update.SparedLineages, " ")),
	}
	replacement := replaceOwnToken(t, rootToken, adminapi.RevokeTokensRequest{})
	child := issueToken(t, replacement, "deploy-bot", wire.RoleAdmin)
	for _, token := range []wire.Token{replacement, child} {
		table.Apply(&wire.CatalogChange{Records: []wire.Record{{Key: catalogtable.GetTokenKey(token.Hash), Inline: wire.AppendValue(nil, &token)}}})
	}
	if status := table.Apply(&revocation); status != wire.StatusApplied || !records[catalogtable.GetTokenKey(replacement.Hash)].IsTombstone {
		t.Fatalf("the revocation has the status %d, expected it to delete the replacement", status)
	}
	var violation error
	if !records[catalogtable.GetTokenKey(child.Hash)].IsTombstone {
		violation = errors.New("the admin token that the replacement created remains")
	}
	knownbug.ExpectFailure(t, "bug-tokens-escape-running-offboarding", violation)
}
