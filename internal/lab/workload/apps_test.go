package workload

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestPooledAppsKeepTheirConnections(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.RequestIDHeader, request.Header.Get(publicapi.RequestIDHeader))
		writer.Header().Set("ETag", `"5"`)
		writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(len(request.RemoteAddr)))
		_, _ = writer.Write([]byte(request.RemoteAddr))
	}))
	defer server.Close()
	generator, _ := createGenerator(t, "{}", server.URL)
	sourceAddresses := map[string]bool{}
	apps := generator.readers[0].pooled
	for _, app := range slices.Concat(apps, apps, apps) {
		item, err := app.Get(t.Context(), "key")
		if err != nil {
			t.Fatal(err)
		}
		sourceAddresses[string(item.Value)] = true
	}
	if limit := len(apps) + generator.GetCounts()["client hedges"]; len(sourceAddresses) < len(apps) || len(sourceAddresses) > limit {
		t.Errorf("three reads of each app used %d connections, expected %d to %d", len(sourceAddresses), len(apps), limit)
	}
}
