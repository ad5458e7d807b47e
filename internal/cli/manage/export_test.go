package manage

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestExportFromUnavailableClusterNamesTheAlternative(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	t.Setenv("SHIFTKV_TOKEN", "skv_"+strings.Repeat("A", 43))
	command := newClusterExportCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"--admin-url", server.URL, "--timeout", "50ms"})
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "copy the cluster file") {
		t.Errorf("got %v, expected the advice to copy a cluster file", err)
	}
}
