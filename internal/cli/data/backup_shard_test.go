package data

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startResetServer returns the settings for a node whose survivors have page, and which counts the resets.
func startResetServer(t *testing.T, page adminapi.SurvivorPage, resetCount *atomic.Int32) connection.Settings {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var document any = adminapi.Ticket{}
		switch request.URL.Path {
		case adminapi.SurvivorScanPath:
			document = page
		case adminapi.StartRestore.Path:
			var restore adminapi.ShardRestore
			if _ = json.NewDecoder(request.Body).Decode(&restore); !restore.IsDryRun {
				restore.Generation = wire.Generation(resetCount.Add(1))
			}
			document = restore
		}
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(document)
	}))
	t.Cleanup(server.Close)
	return connection.Settings{Timeout: time.Minute}.WithAdminClient(adminapi.NewClient(server.URL, "token"))
}

func getAcceptanceCode(t *testing.T, err error) string {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "--accept-stale-keys ") {
		t.Fatalf("got the error %v, expected one that names --accept-stale-keys", err)
	}
	return err.Error()[strings.LastIndex(err.Error(), " ")+1:]
}

func TestResetStartsOnlyOnceItsLossesAreAccepted(t *testing.T) {
	keys := publicapi.DescribeKeyRanges([]wire.KeyRange{wire.NewSingleKeyRange("key")})
	writes := []adminapi.UndecidedWrite{{Key: []byte("key"), Value: []byte("value")}}
	for name, page := range map[string]adminapi.SurvivorPage{
		"no state":      {LostRanges: []publicapi.KeyRange{{}}},
		"no copy":       {Version: 1, LostRanges: keys},
		"undecided":     {Version: 1, UndecidedRanges: keys, UndecidedWrites: writes},
		"earlier group": {Version: 1, IsOfEarlierGroup: true},
		"restoring":     {Version: 1, LacksRestoredKeys: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			var resetCount atomic.Int32
			settings, command := startResetServer(t, page, &resetCount), new(cobra.Command)
			command.SetErr(io.Discard)
			startReset := func(code string) error {
				_, err := startShardRestore(t.Context(), command, settings, &adminapi.ShardRestore{Shard: 1}, code)
				return err
			}
			code := getAcceptanceCode(t, startReset(""))
			if getAcceptanceCode(t, startReset("00000000")); resetCount.Load() != 0 {
				t.Fatal("the shard was reset without the code of its losses")
			}
			if err := startReset(code); err != nil || resetCount.Load() != 1 {
				t.Fatalf("got the error %v and %d resets, expected one reset", err, resetCount.Load())
			}
			paths, _ := filepath.Glob("shard-1.undecided-*.jsonl")
			if len(paths) != len(page.UndecidedWrites) {
				t.Fatalf("got the files %q, expected %d", paths, len(page.UndecidedWrites))
			}
			for _, path := range paths {
				if content, err := os.ReadFile(path); string(content) != `{"key":"key","value":"value","deleted":false}`+"\n" {
					t.Errorf("%s has %q, with the error %v", path, content, err)
				}
			}
		})
	}
}

func TestResetShardStaysClosedUntilLaterLossesAreAccepted(t *testing.T) {
	describeLoss := func(ranges ...wire.KeyRange) publicapi.Salvage {
		return publicapi.Salvage{KeepsRecords: true, LostRanges: publicapi.DescribeKeyRanges(ranges), SourceVersion: new(uint64(7))}
	}
	restore := adminapi.ShardRestore{Shard: 1, BackupEndVersion: 7}
	accepted := backup.ListResetLosses(1, describeLoss(wire.KeyRange{Start: "a", End: "c"}, wire.KeyRange{Start: "c", End: "e"}))
	if err := checkResetResult(restore, describeLoss(wire.KeyRange{Start: "b", End: "d"}), accepted, ""); err != nil {
		t.Errorf("a part of the accepted keys was refused: %v", err)
	}
	for _, salvage := range []publicapi.Salvage{describeLoss(wire.KeyRange{Start: "b", End: "f"}), {}} {
		code := getAcceptanceCode(t, checkResetResult(restore, salvage, accepted, ""))
		if err := checkResetResult(restore, salvage, backup.ResetLosses{}, code); err != nil {
			t.Errorf("the repetition with the code was refused: %v", err)
		}
	}
	restore.BackupEndVersion++
	if checkResetResult(restore, describeLoss(), accepted, "") == nil {
		t.Error("the repetition accepted a backup that is newer than the kept state")
	}
}
