package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A peer commits catalog records that no administrator's request would give. Every node stores them, so a
// panic would repeat at each start.
func TestMalformedCatalogRecordDoesNotPanic(t *testing.T) {
	wrongID := directory.EncodeUpdate(api.CatalogUpdate{PutNodes: []wire.Node{{ID: 9}}})
	wrongID[0].Key = directory.EncodeUpdate(api.CatalogUpdate{DeleteNodes: []wire.NodeID{4}})[0].Key
	for name, records := range map[string][]wire.Record{
		"node under the key of another ID": wrongID,
		"epoch of 100 years":               directory.EncodeUpdate(api.CatalogUpdate{Settings: &wire.Settings{EpochDuration: 100 * 365 * 24 * time.Hour, RelocationPeriod: 1}}),
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newConfig())
			leader := f.GetShardProgress(wire.SystemShard).Leader
			redirect := f.sendRequest(leader, &wire.ViewRequest{}).(*wire.Refusal)
			change := &wire.CatalogChange{ID: f.NewDelete(0).Request.ID, Records: records}
			reply := f.sendRequest(leader, &wire.ProposeRequest{Group: redirect.Descriptor.Group, Command: wire.Command{Nonce: 1, Body: change}})
			_, isCommitted := reply.(*wire.Result)
			f.require(isCommitted, "reply = %+v, expected a result", reply)
			f.SetLayoutFrozen(false)
			f.RunFor(20 * time.Second)
			f.putKeys(1, inlineSize)
		})
	}
}
