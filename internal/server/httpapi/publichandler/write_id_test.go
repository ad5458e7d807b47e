package publichandler

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestWriteWithoutAnIDGetsNoWriteID(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectBody(`{"outcome":"saved","version":"1"}` + "\n")
	for problem, header := range map[*publicapi.Problem]string{publicapi.ErrPreconditionFailed: "If-None-Match: *", publicapi.ErrUnsupportedCoding: "Content-Encoding: br"} {
		if body := f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, header).ExpectProblem(problem, api.OutcomeFailed).Body; strings.Contains(body, "write_id") {
			t.Errorf("the response has a write_id: %s", body)
		}
	}
}

func TestDerivedIDIsRefusedFromAClient(t *testing.T) {
	f, derivedID := startFixture(t, fixtureConfig{}), formatWriteID(wire.DeriveWriteID(wire.WriteID(publicapi.NewWriteID()), "a", 1))
	f.Send("POST", publicapi.ResolvePath, `{"key":"a","write_id":"`+derivedID+`"}`, apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInvalidWriteID, "")
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "Idempotency-Key: "+derivedID).ExpectProblem(publicapi.ErrInvalidWriteID, api.OutcomeFailed)
}

func TestQuotedWriteIDEqualsTheUnquotedOne(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		id := publicapi.NewWriteID().String()
		for _, header := range []string{`Idempotency-Key: "` + id + `"`, "Idempotency-Key: " + id, `Shiftkv-Write-Id: "` + id + `"`} {
			f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, header).ExpectBody(`{"outcome":"saved","version":"1","write_id":"` + id + "\"}\n")
		}
		for _, malformed := range []string{`"` + id, id + `"`, `""` + id + `""`, `""`, `"`} {
			f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, "Idempotency-Key: "+malformed).ExpectStatus(400)
		}
		f.Send("GET", "/v1/kv/a", "").ExpectBody("v")
	})
}

func TestRefusalsHaveAShellCommandForACurrentWriteID(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	version4 := f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "Idempotency-Key: 6ba7b810-9dad-41d1-80b4-00c04fd430c8").ExpectStatus(400)
	f.ConfigureBackend(func() {
		f.Backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrWriteIDRequired)
		}
	})
	repeated := f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectStatus(428)
	var previousID wire.WriteID
	for _, response := range []apitest.Response{version4, repeated} {
		// The raw body is what a user of curl sees.
		_, rest, _ := strings.Cut(response.Body, "curl: -H ")
		argument, _, _ := strings.Cut(rest, `"`)
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "printf %s "+argument).Output()
		apitest.RequireNoError(t, err)
		id, problem := parseWriteID(strings.TrimPrefix(string(output), publicapi.WriteIDHeader+":"))
		if problem != nil || id == previousID || time.Since(id.GetTimestamp().ToTime()).Abs() > time.Minute {
			t.Errorf("the argument %q expands to %q, expected a header with a new, current UUIDv7", argument, output)
		}
		previousID = id
	}
}
