package apitest

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

type Response struct {
	testing.TB
	Status  int
	Header  http.Header
	Body    string
	Problem publicapi.Problem
	// sentWriteID is the Idempotency-Key of the request.
	sentWriteID string
}

func DecodeResponse(t testing.TB, response *http.Response) Response {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	RequireNoError(t, err)
	result := Response{TB: t, Status: response.StatusCode, Header: response.Header, Body: string(body)}
	if len(body) > 0 && response.Header.Get("Content-Type") == publicapi.ProblemContentType {
		RequireNoError(t, json.Unmarshal(body, &result.Problem))
	}
	return result
}

func (r Response) ExpectStatus(status int) Response {
	r.Helper()
	if r.Status != status {
		r.Errorf("expected status %d, got %d with body %.200q", status, r.Status, r.Body)
	}
	return r
}

func (r Response) ExpectBody(body string) Response {
	r.Helper()
	if r.Body != body {
		r.Errorf("expected body %.200q, got %.200q", body, r.Body)
	}
	return r
}

func (r Response) ExpectHeader(name, value string) Response {
	r.Helper()
	if r.Header.Get(name) != value {
		r.Errorf("expected header %s: %q, got %q", name, value, r.Header.Get(name))
	}
	return r
}

func (r Response) ExpectProblem(problem *publicapi.Problem, outcome api.Outcome) Response {
	r.Helper()
	lacksWriteID := outcome != "" && r.sentWriteID != "" && r.Problem.WriteID == ""
	if r.Problem.Type != problem.Type || r.Problem.Outcome != string(outcome) || lacksWriteID {
		r.Errorf("expected problem %s with outcome %q, got %.300q", problem.Type, outcome, r.Body)
	}
	r.ExpectHeader("Cache-Control", "private, no-store")
	return r.ExpectStatus(problem.Status).ExpectHeader("Access-Control-Allow-Origin", "*").ExpectHeader(publicapi.ProblemHeader, problem.Type)
}
