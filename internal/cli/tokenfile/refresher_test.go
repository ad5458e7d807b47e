package tokenfile

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRefreshSavesARestoreAlthoughTheCatalogIsUnchanged(t *testing.T) {
	snapshot := client.TokenSnapshot{ClusterID: strings.Repeat("a", 32), ConfirmedAt: time.Unix(1, 0).UTC()}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.RequestIDHeader, request.Header.Get(publicapi.RequestIDHeader))
		writer.Header().Set(publicapi.ClusterIDHeader, snapshot.ClusterID)
		writer.Header().Set("Content-Type", "application/json")
		if err := json.NewEncoder(writer).Encode(snapshot); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	cluster, err := client.New(client.Config{ClusterID: snapshot.ClusterID, Endpoints: []string{server.URL}, Token: "skv_" + strings.Repeat("A", 43)})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	refresher := &Refresher{Path: filepath.Join(t.TempDir(), "tokens.json")}
	for _, restores := range [][]wire.ReplacedRestore{nil, {{RunID: "run", Job: "job"}}} {
		refresher.jobs.Store(&client.TokenSnapshot{ClusterID: snapshot.ClusterID, Restores: restores})
		if _, err := refresher.Refresh(t.Context(), cluster); err != nil {
			t.Fatal(err)
		}
		if saved, err := Load(refresher.Path, nil); err != nil || len(saved.Restores) != len(restores) {
			t.Fatalf("the file has %d restores and the error %v, expected %d", len(saved.Restores), err, len(restores))
		}
	}
}
