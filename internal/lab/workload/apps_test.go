package workload

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestPooledAppsReturnTheirConnectionAfterEachRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(publicapi.RequestIDHeader, request.Header.Get(publicapi.RequestIDHeader))
		writer.Header().Set("ETag", `"5"`)
		writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(len(request.RemoteAddr)))
		_, _ = writer.Write([]byte(request.RemoteAddr))
	}))
	defer server.Close()
	generator, _ := createGenerator(t, "{}", server.URL)
	sourceAddresses := map[string]bool{}
	for _, app := range generator.readers[0].pooled {
		item, err := app.Get(t.Context(), "key")
		if err != nil {
			t.Fatal(err)
		}
		sourceAddresses[string(item.Value)] = true
	}
	if limit := 1 + generator.GetCounts()["client hedges"]; len(sourceAddresses) > limit {
		t.Errorf("consecutive reads used %d connections, expected at most %d", len(sourceAddresses), limit)
	}
}
