package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func newWriteIDHeader() string {
	return publicapi.WriteIDHeader + ": " + publicapi.NewWriteID().String()
}

func TestPutGetHeadDelete(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send("GET", "/v1/kv/a", "").expectProblem(publicapi.ErrKeyNotFound, "")
		f.send("HEAD", "/v1/kv/a", "").expectStatus(404).expectHeader(publicapi.ProblemHeader, publicapi.ErrKeyNotFound.Type)
		f.send("PUT", "/v1/kv/a", "<html>", adminAuthorization, "Content-Type: multipart/form-data; boundary=x").expectStatus(200).expectHeader("ETag", `"1"`)
		f.send("GET", "/v1/kv/a", "").expectStatus(200).expectBody("<html>").expectHeader("ETag", `"1"`).
			expectHeader("Content-Type", "application/octet-stream").expectHeader("Cache-Control", "private, no-cache").expectHeader("X-Content-Type-Options", "nosniff")
		f.send("HEAD", "/v1/kv/a", "").expectStatus(200).expectHeader("Content-Length", "6").expectHeader("ETag", `"1"`)
		f.send("PUT", "/v1/kv/a", "", adminAuthorization).expectStatus(200)
		f.send("GET", "/v1/kv/a", "").expectStatus(200).expectBody("")
		f.send("DELETE", "/v1/kv/a", "", adminAuthorization).expectStatus(200).expectHeader("ETag", `"3"`)
		f.send("GET", "/v1/kv/a", "").expectStatus(404)
		if count := f.server.GetClientRequestCount(); count != 9 {
			f.Errorf("expected 9 requests, counted %d", count)
		}
	})
}

func TestResponseRepeatsTheRequestID(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		const name = publicapi.RequestIDHeader
		f.send("GET", "/v1/kv/a", "", name+": first").expectStatus(404).expectHeader(name, "first")
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, name+": second").expectStatus(200).expectHeader(name, "second")
		f.send("GET", "/v1/kv/a", "", name+": third").expectBody("v").expectHeader(name, "third")
		f.send("GET", "/v1/kv/a", "").expectBody("v").expectHeader(name, "")
	})
}

func TestKeysRoundTrip(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		keys := []string{"https://a.example//b/../c?d=e&f#g", "100%", "a+b c", ".", "..", "/", "新闻", "\x00\xff\r\n", strings.Repeat("\xfe", 1024)}
		for _, key := range keys {
			f.send("PUT", "/v1/kv/"+url.PathEscape(key), key, adminAuthorization).expectStatus(200)
		}
		// Reading after all writes also shows that no stored key or value aliases a reused buffer.
		for _, key := range keys {
			f.send("GET", "/v1/kv?key="+url.QueryEscape(key), "").expectBody(key)
		}
		for _, key := range []string{"https://a.example//b/../c", "a+b", "/x/", "./y"} {
			f.send("PUT", "/v1/kv/"+key, key, adminAuthorization).expectStatus(200)
			f.send("GET", "/v1/kv?key="+url.QueryEscape(key), "").expectBody(key)
		}
		for _, target := range []string{"/v1/kv", "/v1/kv/", "/v1/kv?key=", "/v1/kv?key=%zz", "/v1/kv?key=a&b", "/v1/kv/a?b", "/v1/kv/a?", "/v1/kv/" + strings.Repeat("a", 1025)} {
			f.send("GET", target, "").expectProblem(publicapi.ErrInvalidKey, "")
			f.send("PUT", target, "v", adminAuthorization).expectProblem(publicapi.ErrInvalidKey, api.OutcomeFailed)
		}
	})
}

func TestConditionalRequests(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, "If-Match: *").expectProblem(publicapi.ErrPreconditionFailed, api.OutcomeFailed)
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, "If-None-Match: *").expectStatus(200)
		for _, condition := range []string{"If-None-Match: *", `If-Match: "2"`, `If-Match: W/"1"`, `If-Match: "01"`, `If-Match: "x"`} {
			f.send("DELETE", "/v1/kv/a", "", adminAuthorization, condition, newWriteIDHeader()).expectProblem(publicapi.ErrPreconditionFailed, api.OutcomeFailed)
		}
		for _, condition := range []string{"If-Match: 1", "If-Match: ", `If-Match: "1" "2"`, `If-Match: *, "1"`, "If-Match: " + strings.Repeat(`"1",`, 17)} {
			f.send("PUT", "/v1/kv/a", "w", adminAuthorization, condition).expectProblem(publicapi.ErrInvalidCondition, api.OutcomeFailed)
		}
		for _, tags := range []string{`"1"`, `W/"1"`, `"a,b", "1", "9"`, "*"} {
			f.send("GET", "/v1/kv/a", "", "If-None-Match: "+tags).expectStatus(304).expectHeader("ETag", `"1"`).expectBody("")
		}
		f.send("GET", "/v1/kv/a", "", `If-None-Match: "9"`).expectStatus(200).expectBody("v")
		f.send("GET", "/v1/kv/a", "", `If-Match: "9"`).expectProblem(publicapi.ErrPreconditionFailed, "")
		f.send("GET", "/v1/kv/b", "", "If-None-Match: *").expectStatus(404)
		f.send("PUT", "/v1/kv/a", "w", adminAuthorization, `If-Match: "7"`, `If-Match: "1"`).expectStatus(200)
	})
}

func TestValueSizeLimit(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		largest := strings.Repeat("0123456789abcdef", wire.MaxValueSize/16)
		hideLength := func(value string) io.Reader { return io.MultiReader(strings.NewReader(value)) }
		f.send("PUT", "/v1/kv/a", largest, adminAuthorization).expectStatus(200)
		f.sendStream("PUT", "/v1/kv/b", hideLength(largest), adminAuthorization, "Shiftkv-Size: 1048576").expectStatus(200)
		f.send("PUT", "/v1/kv/a", largest+"x", adminAuthorization).expectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
		f.sendStream("PUT", "/v1/kv/b", hideLength(largest+"x"), adminAuthorization, "Shiftkv-Size: 1048577").expectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
		// More reads than responseAdmission holds at once show that each one releases its bytes.
		for range 8 {
			f.send("GET", "/v1/kv/a", "").expectBody(largest)
			f.send("GET", "/v1/kv/b", "").expectBody(largest)
		}
	})
}

func TestRefusalsBeforeTheShard(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		newsroomAuthorization := "Authorization: Bearer " + fakebackend.NewsroomSecret
		for _, test := range []struct {
			headers []string
			problem *publicapi.Problem
		}{
			{nil, publicapi.ErrUnauthenticated},
			{[]string{"Authorization: Bearer wrong"}, publicapi.ErrUnauthenticated},
			{[]string{"Authorization: Bearer " + fakebackend.MetricsSecret}, publicapi.ErrForbidden},
			{[]string{newsroomAuthorization}, publicapi.ErrForbidden},
			{[]string{adminAuthorization, "Content-Encoding: gzip"}, publicapi.ErrUnsupportedCoding},
			{[]string{adminAuthorization, "Content-Range: bytes 0-0/2"}, publicapi.ErrMalformedRequest},
		} {
			withoutID := f.send("PUT", "/v1/kv/a", "v", test.headers...)
			withID := f.send("PUT", "/v1/kv/a", "v", append(test.headers, newWriteIDHeader())...).expectProblem(test.problem, api.OutcomeNotAttempted)
			if test.problem == publicapi.ErrUnsupportedCoding {
				withoutID.expectProblem(test.problem, api.OutcomeFailed)
			} else if withoutID.expectProblem(test.problem, api.OutcomeNotAttempted); withoutID.problem.WriteID != "" || withID.problem.WriteID == "" {
				f.Errorf("expected a write_id only in the second of %s and %s", withoutID.body, withID.body)
			}
		}
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, "Idempotency-Key: 6ba7b810-9dad-41d1-80b4-00c04fd430c8").
			expectProblem(publicapi.ErrInvalidWriteID, api.OutcomeFailed)
		f.send("GET", "/v1/kv/a", "").expectStatus(404)

		response := f.send("PUT", "/v1/kv/newsroom/a", "v", newsroomAuthorization).expectStatus(200)
		for count := 0; count < 100 && response.status == 200; count++ {
			response = f.send("PUT", "/v1/kv/newsroom/a", "v", newsroomAuthorization)
		}
		response.expectProblem(publicapi.ErrRateLimited, api.OutcomeNotAttempted).expectHeader("Retry-After", "1")
	})
}

func TestBackendErrorsKeepTheirOutcomeAndLoseTheirText(t *testing.T) {
	f := startFixture(t, Config{})
	for _, test := range []struct {
		outcome api.Outcome
		err     error
		problem *publicapi.Problem
	}{
		{api.OutcomeUnknown, api.ErrUnavailable, publicapi.ErrOutcomeUnknown},
		{api.OutcomeUnknown, api.ErrUnauthenticated, publicapi.ErrOutcomeUnknown},
		{api.OutcomeNotAttempted, api.ErrUnavailable, publicapi.ErrUnavailable},
		{api.OutcomeNotAttempted, api.ErrShardFull, publicapi.ErrShardFull},
		{api.OutcomeNotAttempted, api.ErrDiskFull, publicapi.ErrDiskFull},
		{api.OutcomeNotAttempted, api.ErrWriteIDInFuture, publicapi.ErrInvalidWriteID},
		{api.OutcomeExpired, api.ErrWriteIDExpired, publicapi.ErrWriteIDExpired},
	} {
		f.configureBackend(func() {
			f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
				done(api.WriteResult{Outcome: test.outcome}, fmt.Errorf("member 17: %w", test.err))
			}
		})
		withoutID := f.send("PUT", "/v1/kv/a", "v", adminAuthorization)
		withoutID.needsWriteID = true // The backend is called after the body was read.
		withoutID.expectProblem(test.problem, test.outcome)
		if body := f.send("PUT", "/v1/kv/a", "v", adminAuthorization, newWriteIDHeader()).expectProblem(test.problem, test.outcome).body; strings.Contains(body, "member") {
			t.Errorf("response reveals placement: %s", body)
		}
	}
	f.configureBackend(func() {
		f.backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
			done(api.ReadResult{}, errors.New("unexpected"))
		}
	})
	f.send("GET", "/v1/kv/a", "").expectProblem(publicapi.ErrUnavailable, "")
}

func TestWriteIDsAndResolve(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		saved, cancelled := publicapi.NewWriteID().String(), publicapi.NewWriteID().String()
		resolve := func(keyField, id string, headers ...string) testResponse {
			return f.send("POST", "/v1/resolve", fmt.Sprintf(`{%s, "write_id": %q}`, keyField, id), headers...)
		}
		savedBody := `{"outcome":"saved","version":"1","write_id":"` + saved + "\"}\n"
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, "Idempotency-Key: "+saved).expectBody(savedBody)
		f.send("PUT", "/v1/kv/a", "v", adminAuthorization, "Idempotency-Key: "+saved).expectBody(savedBody)
		f.send("PUT", "/v1/kv/a", "w", adminAuthorization, "Idempotency-Key: "+saved).expectProblem(publicapi.ErrWriteIDReused, api.OutcomeNotAttempted)
		resolve(`"key_base64": "YQ=="`, saved, adminAuthorization).expectBody(savedBody)
		resolve(`"key": "a"`, cancelled, adminAuthorization).expectBody(`{"outcome":"failed","write_id":"` + cancelled + "\"}\n")
		f.send("PUT", "/v1/kv/a", "w", adminAuthorization, "Idempotency-Key: "+cancelled).expectProblem(publicapi.ErrWriteCancelled, api.OutcomeFailed)
		resolve(`"key": "a"`, saved).expectProblem(publicapi.ErrUnauthenticated, "")
		resolve(`"key": "a"`, saved, "Authorization: Bearer "+fakebackend.NewsroomSecret).expectProblem(publicapi.ErrForbidden, api.OutcomeUnknown)
		resolve("\"key\": \"\xff\"", saved, adminAuthorization).expectProblem(publicapi.ErrMalformedRequest, "")
		resolve(`"key": "a"`, "1", adminAuthorization).expectProblem(publicapi.ErrInvalidWriteID, "")
	})
}

func TestOtherRoutes(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send("GET", "/livez", "").expectStatus(200)
		f.send("GET", "/readyz?verbose", "").expectStatus(200)
		f.send("GET", "/metrics", "", adminAuthorization).expectProblem(publicapi.ErrUnknownPath, "")
		f.send("GET", "/v1/kvx", "").expectProblem(publicapi.ErrUnknownPath, "")
		f.send("POST", "/v1/kv/a", "").expectProblem(publicapi.ErrMethodNotAllowed, "").expectHeader("Allow", "GET, HEAD, PUT, DELETE, OPTIONS")
		preflight := f.send("OPTIONS", "/v1/kv/a", "").expectStatus(204).expectHeader("Access-Control-Allow-Origin", "*")
		if allowed := preflight.header.Get("Access-Control-Allow-Headers"); !strings.Contains(allowed, "Authorization") || !strings.Contains(allowed, "Idempotency-Key") {
			f.Errorf("preflight allows only %q", allowed)
		}
		orders := make(map[string]bool)
		for range 30 {
			var list publicapi.EndpointsResponse
			body := f.send("GET", "/v1/endpoints", "").expectStatus(200).body
			requireNoError(f, json.Unmarshal([]byte(body), &list))
			if orders[body] = true; len(slices.Compact(slices.Sorted(slices.Values(list.Endpoints)))) != 3 {
				f.Fatalf("expected 3 distinct endpoints, got %s", body)
			}
		}
		if len(orders) < 2 {
			f.Error("the order of endpoints is fixed")
		}
	})
}

func TestReadinessFollowsTheBackend(t *testing.T) {
	f := startFixture(t, Config{})
	f.configureBackend(func() { f.backend.Status.IsReady = false })
	f.send("GET", "/readyz", "").expectProblem(publicapi.ErrNotReady, "")
	f.send("GET", "/livez", "").expectStatus(200)
}

func TestUnpairedSurrogateNamesNoKey(t *testing.T) {
	f := startFixture(t, Config{})
	for key, status := range map[string]int{`s\udcff`: 400, `s\ud800x`: 400, `s\ud83d\ude00`: 200, `s\ufffd`: 200} {
		f.send("POST", publicapi.ResolvePath, `{"key":"`+key+`","write_id":"`+publicapi.NewWriteID().String()+`"}`, adminAuthorization).expectStatus(status)
		if _, problem := decodeAction[publicapi.JSONKey]([]byte(`{"key":"` + key + `"}`)); (problem == nil) != (status == 200) {
			t.Errorf("decodeAction of key %s returned %v", key, problem)
		}
	}
}

func TestFullShardAsksForADelay(t *testing.T) {
	f := startFixture(t, Config{})
	f.configureBackend(func() {
		f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrShardFull)
		}
	})
	f.send("PUT", "/v1/kv/a", "v", adminAuthorization).expectProblem(publicapi.ErrShardFull, api.OutcomeUnknown).expectHeader("Retry-After", "1")
}
