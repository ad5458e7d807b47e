package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestRecreatedClusterHasItsOwnTokenAndGreaterVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 1_000_000_000
		time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 58, 0, time.UTC)))
		var previous wire.Genesis
		for range 4 {
			genesis, token, err := NewGenesis(make([]config.RosterEntry, 1), GenesisOptions{})
			if err != nil || publicapi.GetTokenClusterID(token) != fmt.Sprintf("%x", genesis.ClusterID) {
				t.Fatalf("the token does not name cluster %x: %v", genesis.ClusterID, err)
			}
			if genesis.FirstVersion < previous.FirstVersion+writeCount {
				t.Errorf("FirstVersion is %d, one second after %d", genesis.FirstVersion, previous.FirstVersion)
			}
			if first, second := previous.GetGenerationStart(9), genesis.GetGenerationStart(9); max(first, second)-min(first, second) < writeCount {
				t.Errorf("restores of two clusters start generation 9 at %d and %d", first, second)
			}
			previous = genesis
			time.Sleep(time.Second)
		}
	})
}
