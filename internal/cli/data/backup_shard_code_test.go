package data

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestAcceptanceCodeOfAWholeShardAcceptsNoGreaterLoss(t *testing.T) {
	command := new(cobra.Command)
	command.SetErr(io.Discard)
	predictLosses := func(page adminapi.SurvivorPage, restore adminapi.ShardRestore) (backup.ResetLosses, string) {
		losses, err := startShardRestore(t.Context(), command, startResetServer(t, page, new(atomic.Int32)), &restore, "")
		return losses, getAcceptanceCode(t, err)
	}
	restore, noState := adminapi.ShardRestore{Shard: 1, BackupVersion: 7}, adminapi.SurvivorPage{LostRanges: []publicapi.KeyRange{{}}}
	earlierLosses, earlierCode := predictLosses(adminapi.SurvivorPage{Version: 9, IsOfEarlierGroup: true}, restore)
	_, noStateCode := predictLosses(noState, restore)
	if earlierCode == noStateCode || checkResetResult(restore, publicapi.Salvage{}, earlierLosses, earlierCode) == nil {
		t.Error("the code for an earlier group accepts the loss of every state")
	}
	if _, code := predictLosses(noState, adminapi.ShardRestore{Shard: 1, BackupVersion: 3}); code == noStateCode {
		t.Error("the code accepts an older backup")
	}
	if err := checkResetResult(restore, publicapi.Salvage{}, backup.ResetLosses{}, noStateCode); err != nil {
		t.Errorf("the repetition with the code was refused: %v", err)
	}
}
