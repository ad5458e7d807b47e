package workload

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

func TestMissedReadIsCountedWithItsCauseAndItsDial(t *testing.T) {
	for cause, handleRequest := range map[string]http.HandlerFunc{
		"silent": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"error":  func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) },
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(handleRequest)
			defer server.Close()
			defer server.CloseClientConnections()
			generator, _ := createGenerator(t, "{}", server.URL)
			if generator.readKey(t.Context(), generator.readers[0].pooled[0], 0, history.PhaseLoad, time.Now()) == nil {
				t.Fatal("the read succeeded")
			}
			counts, notes := generator.TakeStep()
			for _, name := range []string{"read.warm", "read.missed_warm", "attempt.first", "dial.new_node", "first_machine.0"} {
				if counts[name] != 1 {
					t.Errorf("%s is not 1 in %v", name, counts)
				}
			}
			if counts["result."+cause] == 0 || len(notes) != 1 || !strings.Contains(notes[0], "0 first "+cause) {
				t.Errorf("the counts are %v and the notes %q, expected the result %s", counts, notes, cause)
			}
		})
	}
}
