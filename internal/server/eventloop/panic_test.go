package eventloop

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestPanicOfATaskInAnHTTPHandlerEndsTheProcess(t *testing.T) {
	const childVariable = "EVENTLOOP_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			New(Hooks{}).Run(func() { panic("the task has failed") })
		}))
		defer server.Close()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		if response, err := server.Client().Transport.RoundTrip(request); err == nil {
			_ = response.Body.Close()
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "panic: the task has failed") || !strings.Contains(string(output), "panic_test.go") {
		t.Errorf("the process ended with error %v, expected a panic with the task's stack:\n%s", err, output)
	}
}
