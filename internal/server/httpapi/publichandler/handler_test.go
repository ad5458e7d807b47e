package publichandler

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
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestPutGetHeadDelete(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send("GET", "/v1/kv/a", "").ExpectProblem(publicapi.ErrKeyNotFound, "")
		f.Send("HEAD", "/v1/kv/a", "").ExpectStatus(404).ExpectHeader(publicapi.ProblemHeader, publicapi.ErrKeyNotFound.Type)
		f.Send("PUT", "/v1/kv/a", "<html>", apitest.AdminAuthorization, "Content-Type: multipart/form-data; boundary=x").ExpectStatus(200).ExpectHeader("ETag", `"1"`)
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(200).ExpectBody("<html>").ExpectHeader("ETag", `"1"`).
			ExpectHeader("Content-Type", "application/octet-stream").ExpectHeader("Cache-Control", "private, no-store").ExpectHeader("X-Content-Type-Options", "nosniff")
		f.Send("HEAD", "/v1/kv/a", "").ExpectStatus(200).ExpectHeader("Content-Length", "6").ExpectHeader("ETag", `"1"`)
		f.Send("PUT", "/v1/kv/a", "", apitest.AdminAuthorization).ExpectStatus(200)
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(200).ExpectBody("")
		f.Send("DELETE", "/v1/kv/a", "", apitest.AdminAuthorization).ExpectStatus(200).ExpectHeader("ETag", `"3"`)
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)
		if count := f.metrics.RequestCount.Load(); count != 9 {
			f.Errorf("expected 9 requests, counted %d", count)
		}
	})
}

func TestResponseRepeatsTheRequestID(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		const name = publicapi.RequestIDHeader
		f.Send("GET", "/v1/kv/a", "", name+": first").ExpectStatus(404).ExpectHeader(name, "first")
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, name+": second").ExpectStatus(200).ExpectHeader(name, "second")
		f.Send("GET", "/v1/kv/a", "", name+": third").ExpectBody("v").ExpectHeader(name, "third")
		f.Send("GET", "/v1/kv/a", "").ExpectBody("v").ExpectHeader(name, "")
	})
}

func TestKeysRoundTrip(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		keys := []string{"https://a.example//b/../c?d=e&f#g", "100%", "a+b c", ".", "..", "/", "新闻", "\x00\xff\r\n", strings.Repeat("\xfe", 1024)}
		for _, key := range keys {
			f.Send("PUT", "/v1/kv/"+url.PathEscape(key), key, apitest.AdminAuthorization).ExpectStatus(200)
		}
		// Reading after all writes also shows that no stored key or value aliases a reused buffer.
		for _, key := range keys {
			f.Send("GET", "/v1/kv?key="+url.QueryEscape(key), "").ExpectBody(key)
		}
		for _, key := range []string{"https://a.example//b/../c", "a+b", "/x/", "./y"} {
			f.Send("PUT", "/v1/kv/"+key, key, apitest.AdminAuthorization).ExpectStatus(200)
			f.Send("GET", "/v1/kv?key="+url.QueryEscape(key), "").ExpectBody(key)
		}
		for _, target := range []string{"/v1/kv", "/v1/kv/", "/v1/kv?key=", "/v1/kv?key=%zz", "/v1/kv?key=a&b", "/v1/kv/a?b", "/v1/kv/a?", "/v1/kv/" + strings.Repeat("a", 1025)} {
			f.Send("GET", target, "").ExpectProblem(publicapi.ErrInvalidKey, "")
			f.Send("PUT", target, "v", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInvalidKey, api.OutcomeFailed)
		}
	})
}

func TestConditionalRequests(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "If-Match: *").ExpectProblem(publicapi.ErrPreconditionFailed, api.OutcomeFailed)
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "If-None-Match: *").ExpectStatus(200)
		for _, condition := range []string{"If-None-Match: *", `If-Match: "2"`, `If-Match: W/"1"`, `If-Match: "01"`, `If-Match: "x"`} {
			f.Send("DELETE", "/v1/kv/a", "", apitest.AdminAuthorization, condition, apitest.NewWriteIDHeader()).ExpectProblem(publicapi.ErrPreconditionFailed, api.OutcomeFailed)
		}
		for _, condition := range []string{"If-Match: 1", "If-Match: ", `If-Match: "1" "2"`, `If-Match: *, "1"`, "If-Match: " + strings.Repeat(`"1",`, 17)} {
			f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, condition).ExpectProblem(publicapi.ErrInvalidCondition, api.OutcomeFailed)
		}
		for _, tags := range []string{`"1"`, `W/"1"`, `"a,b", "1", "9"`, "*"} {
			f.Send("GET", "/v1/kv/a", "", "If-None-Match: "+tags).ExpectStatus(304).ExpectHeader("ETag", `"1"`).ExpectBody("")
		}
		f.Send("GET", "/v1/kv/a", "", `If-None-Match: "9"`).ExpectStatus(200).ExpectBody("v")
		f.Send("GET", "/v1/kv/a", "", `If-Match: "9"`).ExpectProblem(publicapi.ErrPreconditionFailed, "")
		f.Send("GET", "/v1/kv/b", "", "If-None-Match: *").ExpectStatus(404)
		f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, `If-Match: "7"`, `If-Match: "1"`).ExpectStatus(200)
	})
}

func TestValueSizeLimit(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		largest := strings.Repeat("0123456789abcdef", wire.MaxValueSize/16)
		hideLength := func(value string) io.Reader { return io.MultiReader(strings.NewReader(value)) }
		f.Send("PUT", "/v1/kv/a", largest, apitest.AdminAuthorization).ExpectStatus(200)
		f.SendStream("PUT", "/v1/kv/b", hideLength(largest), apitest.AdminAuthorization, "Shiftkv-Size: 1048576").ExpectStatus(200)
		f.Send("PUT", "/v1/kv/a", largest+"x", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
		f.SendStream("PUT", "/v1/kv/b", hideLength(largest+"x"), apitest.AdminAuthorization, "Shiftkv-Size: 1048577").ExpectProblem(publicapi.ErrBodyTooLarge, api.OutcomeFailed)
		// More reads than responseAdmission holds at once show that each one releases its bytes.
		for range 8 {
			f.Send("GET", "/v1/kv/a", "").ExpectBody(largest)
			f.Send("GET", "/v1/kv/b", "").ExpectBody(largest)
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
			{[]string{apitest.AdminAuthorization, "Content-Encoding: gzip"}, publicapi.ErrUnsupportedCoding},
			{[]string{apitest.AdminAuthorization, "Content-Range: bytes 0-0/2"}, publicapi.ErrMalformedRequest},
		} {
			withoutID := f.Send("PUT", "/v1/kv/a", "v", test.headers...)
			withID := f.Send("PUT", "/v1/kv/a", "v", append(test.headers, apitest.NewWriteIDHeader())...).ExpectProblem(test.problem, api.OutcomeNotAttempted)
			if test.problem == publicapi.ErrUnsupportedCoding {
				withoutID.ExpectProblem(test.problem, api.OutcomeFailed)
			} else if withoutID.ExpectProblem(test.problem, api.OutcomeNotAttempted); withoutID.Problem.WriteID != "" || withID.Problem.WriteID == "" {
				f.Errorf("expected a write_id only in the second of %s and %s", withoutID.Body, withID.Body)
			}
		}
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "Idempotency-Key: 6ba7b810-9dad-41d1-80b4-00c04fd430c8").
			ExpectProblem(publicapi.ErrInvalidWriteID, api.OutcomeFailed)
		f.Send("GET", "/v1/kv/a", "").ExpectStatus(404)

		response := f.Send("PUT", "/v1/kv/newsroom/a", "v", newsroomAuthorization).ExpectStatus(200)
		for count := 0; count < 100 && response.Status == 200; count++ {
			response = f.Send("PUT", "/v1/kv/newsroom/a", "v", newsroomAuthorization)
		}
		response.ExpectProblem(publicapi.ErrRateLimited, api.OutcomeNotAttempted).ExpectHeader("Retry-After", "1")
	})
}

func TestBackendErrorsKeepTheirOutcomeAndLoseTheirText(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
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
		f.ConfigureBackend(func() {
			f.Backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
				done(api.WriteResult{Outcome: test.outcome}, fmt.Errorf("member 17: %w", test.err))
			}
		})
		if withoutID := f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectProblem(test.problem, test.outcome); strings.Contains(withoutID.Body, "write_id") {
			t.Errorf("a request without a write ID got one: %s", withoutID.Body)
		}
		if body := f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, apitest.NewWriteIDHeader()).ExpectProblem(test.problem, test.outcome).Body; strings.Contains(body, "member") {
			t.Errorf("response reveals placement: %s", body)
		}
	}
	f.ConfigureBackend(func() {
		f.Backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
			done(api.ReadResult{}, errors.New("unexpected"))
		}
	})
	if body := f.Send("GET", "/v1/kv/a", "").ExpectProblem(publicapi.ErrUnavailable, "").Body; !strings.Contains(body, `"shard":1`) {
		t.Errorf("the error does not name the key's shard: %s", body)
	}
}

func TestWriteIDsAndResolve(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		saved, cancelled := publicapi.NewWriteID().String(), publicapi.NewWriteID().String()
		resolve := func(keyField, id string, headers ...string) apitest.Response {
			return f.Send("POST", "/v1/resolve", fmt.Sprintf(`{%s, "write_id": %q}`, keyField, id), headers...)
		}
		savedBody := `{"outcome":"saved","version":"1","write_id":"` + saved + "\"}\n"
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "Idempotency-Key: "+saved).ExpectBody(savedBody)
		f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization, "Idempotency-Key: "+saved).ExpectBody(savedBody)
		f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, "Idempotency-Key: "+saved).ExpectProblem(publicapi.ErrWriteIDReused, api.OutcomeNotAttempted)
		resolve(`"key_base64": "YQ=="`, saved, apitest.AdminAuthorization).ExpectBody(savedBody)
		resolve(`"key": "a"`, cancelled, apitest.AdminAuthorization).ExpectBody(`{"outcome":"failed","write_id":"` + cancelled + "\"}\n")
		f.Send("PUT", "/v1/kv/a", "w", apitest.AdminAuthorization, "Idempotency-Key: "+cancelled).ExpectProblem(publicapi.ErrWriteCancelled, api.OutcomeFailed)
		resolve(`"key": "a"`, saved).ExpectProblem(publicapi.ErrUnauthenticated, "")
		resolve(`"key": "a"`, saved, "Authorization: Bearer "+fakebackend.NewsroomSecret).ExpectProblem(publicapi.ErrForbidden, api.OutcomeUnknown)
		resolve("\"key\": \"\xff\"", saved, apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
		resolve(`"key": "a"`, "1", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInvalidWriteID, "")
	})
}

func TestOtherRoutes(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send("GET", "/livez", "").ExpectStatus(200)
		f.Send("GET", "/readyz?verbose", "").ExpectStatus(200)
		f.Send("GET", "/metrics", "", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrUnknownPath, "")
		f.Send("GET", "/v1/kvx", "").ExpectProblem(publicapi.ErrUnknownPath, "")
		f.Send("POST", "/v1/kv/a", "").ExpectProblem(publicapi.ErrMethodNotAllowed, "").ExpectHeader("Allow", "GET, HEAD, PUT, DELETE, OPTIONS")
		preflight := f.Send("OPTIONS", "/v1/kv/a", "").ExpectStatus(204).ExpectHeader("Access-Control-Allow-Origin", "*")
		if allowed := preflight.Header.Get("Access-Control-Allow-Headers"); !strings.Contains(allowed, "Authorization") || !strings.Contains(allowed, "Idempotency-Key") ||
			!strings.Contains(allowed, publicapi.AttemptHeader) {
			f.Errorf("preflight allows only %q", allowed)
		}
		orders := make(map[string]bool)
		for range 30 {
			var list publicapi.EndpointsResponse
			body := f.Send("GET", "/v1/endpoints", "").ExpectStatus(200).Body
			apitest.RequireNoError(f, json.Unmarshal([]byte(body), &list))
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
	f := startFixture(t, fixtureConfig{})
	f.ConfigureBackend(func() { f.Backend.Status.IsReady = false })
	f.Send("GET", "/readyz", "").ExpectProblem(publicapi.ErrNotReady, "")
	f.Send("GET", "/livez", "").ExpectStatus(200)
}

func TestUnpairedSurrogateNamesNoKey(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for key, status := range map[string]int{`s\udcff`: 400, `s\ud800x`: 400, `s\ud83d\ude00`: 200, `s\ufffd`: 200} {
		f.Send("POST", publicapi.ResolvePath, `{"key":"`+key+`","write_id":"`+publicapi.NewWriteID().String()+`"}`, apitest.AdminAuthorization).ExpectStatus(status)
	}
}

func TestFullShardAsksForADelay(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.ConfigureBackend(func() {
		f.Backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrShardFull)
		}
	})
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrShardFull, api.OutcomeUnknown).ExpectHeader("Retry-After", "1")
}
