package workload

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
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

func TestReadsOfAnIsolatedZoneAreNotLogged(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	server.Close()
	generator, _ := createGenerator(t, "{}", server.URL)
	countLoggedReads := func(scheduled time.Time) float64 {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_ = generator.readKey(ctx, generator.readers[0].pooled[0], 0, history.PhaseLoad, scheduled)
		counts, _ := generator.TakeStep()
		return counts["read.warm"]
	}
	generator.SetIsolatedZones([]int{0})
	during := countLoggedReads(time.Now())
	generator.SetIsolatedZones(nil)
	atReturn, later := countLoggedReads(time.Now().Add(-time.Second)), countLoggedReads(time.Now().Add(report.ReconnectionTime+time.Second))
	if during != 0 || atReturn != 0 || later != 1 {
		t.Errorf("%v, %v and %v reads were logged during the isolation, at its end and later, expected 0, 0 and 1", during, atReturn, later)
	}
}
