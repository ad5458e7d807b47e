package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRestoreWithASlowClockSendsIDsAboveTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		floor, importTimes := wire.NewTimestamp(time.Now().Add(4*time.Minute)), make(chan wire.Timestamp, 1)
		network := startFakeNetwork(t, 1, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == publicapi.ImportPath {
					id, _ := publicapi.ParseWriteID(request.URL.Query().Get("id"))
					importTimes <- wire.WriteID(id).GetTimestamp()
					fmt.Fprint(writer, `{"processed_count":1}`)
				} else {
					_ = json.NewEncoder(writer).Encode(publicapi.GenerationResponse{Generation: new(uint64(1)), IsRestoring: true, WriteIDFloor: floor})
				}
			}
		})
		if err := network.client.StartRestore(t.Context(), 1, 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		entries, _ := newEqualSizeEntries(1, 10)
		if _, err := network.client.Import(t.Context(), entries, ImportOptions{RestoreGeneration: 1}); err != nil {
			t.Fatal(err)
		}
		if actual, expected := <-importTimes, floor.Add(time.Minute); actual != expected {
			t.Errorf("the ID has the time %d, expected %d", actual, expected)
		}
	})
}
