package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestSuccessorThatAwaitsTheRetirementRestoresALostShard(t *testing.T) {
	s, others := startDisjointGroups(t, 1)
	s.via = others[0]
	s.updateCatalog(api.CatalogUpdate{
		Succession: &wire.Succession{Predecessors: []string{"a"}, AwaitsRetirement: true}, Restore: &wire.Restore{SourceChangeCount: 7},
	})
	lost := s.getMembers()[:3]
	s.backupVersion = s.getStatus().Version + 1
	s.Crash(lost...)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
	s.RunFor(5 * time.Second)
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	s.RunFor(5 * time.Second)
	err = s.importKey([]byte("value"), generation)
	s.require(err == nil, "the import of the restore returned %v", err)
	s.finishRestore(generation)
	s.requireValue("restored", []byte("value"))
	s.require(errors.Is(s.importKey(nil, 0), api.ErrFrozen), "an ordinary import was not refused")
	s.require(errors.Is(s.importKey(nil, generation), api.ErrRestoreEnded), "an import after the end of the restore was not refused")
	catalog, err := callNode(s.fixture, s.via, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	s.require(err == nil && catalog.Restore.SourceChangeCount == 0, "SourceChangeCount is %d with error %v, expected 0", catalog.Restore.SourceChangeCount, err)
}
