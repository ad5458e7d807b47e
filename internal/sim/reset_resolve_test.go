package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestResetGroupFailsNoWriteThatTheLostGroupCanSave(t *testing.T) {
	s, _ := startDisjointGroups(t, 1)
	lost := s.getMembers()
	s.separateNodes(lost)
	s.updateCatalog(api.CatalogUpdate{DeleteNodes: lost})
	generation, err := s.reset(dataShard)
	s.require(err == nil, "ResetShard: %v", err)
	s.RunFor(3 * time.Second)
	write := s.saveVia(lost[0], s.NewPut(0, inlineSize))
	result, err := s.Resolve(s.via, write)
	s.require(err != nil, "a resolve during the restore returned %+v, expected an error", result)

	s.openShardAndWrite(generation, "new")
	result, err = s.Resolve(s.via, s.NewPut(1, inlineSize))
	s.require(err == nil && result.Outcome == api.OutcomeFailed, "a resolve after the restore returned %+v and %v", result, err)
}
