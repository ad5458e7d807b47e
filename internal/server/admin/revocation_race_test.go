package admin

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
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
	synctest.Test(t, func(t *testing.T) {
		operator := issueToken(t, rootToken, "operator", wire.AllRoles)
		backend := newTableBackend(rootToken, operator)
		replacement := replaceOwnToken(t, rootToken, adminapi.RevokeTokensRequest{})
		backend.beforeCommit = sync.OnceFunc(func() {
			stored := []wire.Token{replacement, issueToken(t, replacement, "deploy-bot", wire.RoleAdmin)}
			backend.UpdateCatalog(api.CatalogUpdate{PutTokens: stored, DeleteTokens: []wire.Digest{rootToken.Hash}}, func(wire.Version, error) {})
		})
		_, err := (&Service{Backend: backend}).RevokeTokens(t.Context(), operator, adminapi.RevokeTokensRequest{ListedRoles: []string{"admin"}})
		if tokens := backend.listTokens(); err != nil || !slices.Equal(tokens, []wire.Token{operator}) {
			t.Errorf("%+v remain with the error %v, expected only the operator's token", describeTokens(tokens), err)
		}
	})
}

func TestFullCatalogOfASuccessorDelaysNoOffboarding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := newTableBackend(rootToken, issueToken(t, rootToken, "contractor", wire.AllRoles))
		backend.isFull = true
		_, err := (&Service{Backend: backend}).RevokeTokens(t.Context(), rootToken, adminapi.RevokeTokensRequest{Holders: []string{"contractor"}, IsOffboarding: true})
		if tokens := backend.listTokens(); err != nil || len(tokens) != 1 || backend.history.FindLatestSubject(offboardingSubjectPrefix) == "" {
			t.Errorf("%d tokens and the subjects %v remain with the error %v, expected 1 token and an offboarding", len(tokens), backend.history.subjects, err)
		}
	})
}
