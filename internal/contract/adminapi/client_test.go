package adminapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestErrorOfAWrongConnectionFlagNamesTheFix(t *testing.T) {
	for expected, server := range map[string]*httptest.Server{
		"--ca-file": httptest.NewTLSServer(http.NotFoundHandler()),
		// A node's TLS listener closes a plaintext connection without a response.
		"use an https URL": httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })),
		"port of admin_listen": httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusNotFound)
			if err := json.NewEncoder(response).Encode(publicapi.ErrUnknownPath); err != nil {
				t.Error(err)
			}
		})),
	} {
		if _, err := NewClient(server.URL, "token").GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error that contains %q", err, expected)
		}
		server.Close()
	}
}
