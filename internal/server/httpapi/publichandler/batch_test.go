package publichandler

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

func TestBatchHasAResultForEachKey(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		for _, entry := range [][2]string{{"a&b c", "<text>\n"}, {"\xff", "\x00"}, {"empty", ""}} {
			f.Send("PUT", "/v1/kv?key="+url.QueryEscape(entry[0]), entry[1], apitest.AdminAuthorization).ExpectStatus(200)
		}
		f.ConfigureBackend(func() {
			f.Backend.OnRead = func(request api.ReadRequest, done func(api.ReadResult, error)) {
				if request.Key == "down" {
					done(api.ReadResult{}, api.ErrUnavailable)
				} else {
					done(f.Backend.ReadNow(request), nil)
				}
			}
		})
		f.Send("GET", "/v1/batch?key=a%26b+c&if_none_match=9&key=%FF&key=empty&key=empty&if_none_match=3&key=absent&key=down", "").
			ExpectStatus(200).ExpectHeader("Cache-Control", "private, no-store").ExpectBody(`{"results":[` +
			`{"key":"a&b c","status":200,"version":"1","value":"<text>\n"},` +
			`{"key_base64":"/w==","status":200,"version":"2","value_base64":"AA=="},` +
			`{"key":"empty","status":200,"version":"3","value":""},` +
			`{"key":"empty","status":304,"version":"3"},` +
			`{"key":"absent","status":404,"problem":"urn:shiftkv:problem:not-found"},` +
			`{"key":"down","status":503,"problem":"urn:shiftkv:problem:unavailable"}]}` + "\n")
		if count := f.metrics.RequestCount.Load(); count != 3+6 {
			f.Errorf("expected 3 writes and 6 reads, counted %d requests", count)
		}
	})
}

func TestBatchRefusesAMalformedQuery(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for _, query := range []string{
		"", "?", "?key=a&b", "?key=a&", "?keys=a", "?if_none_match=1&key=a", "?key=a&if_none_match=x",
		"?key=a&if_none_match=1&if_none_match=2", "?key=a" + strings.Repeat("&key=a", publicapi.MaxBatchKeys),
	} {
		f.Send("GET", publicapi.BatchPath+query, "").ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	for _, key := range []string{"", "%zz", strings.Repeat("a", wire.MaxKeySize+1)} {
		f.Send("GET", "/v1/batch?key=a&key="+key, "").ExpectProblem(publicapi.ErrInvalidKey, "")
	}
	f.Send("POST", "/v1/batch?key=a", "").ExpectProblem(publicapi.ErrMethodNotAllowed, "")
}

func TestBatchMayExceedTheMemoryForValues(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		memory, client := f.handler.reader.largeValues.memory, listener.NewClientAddress(netip.MustParseAddr("127.0.0.1"))
		memory.TryAcquire(client, newMemoryLimits(0).largeValueBytes-encodedCopyCount*wire.MaxValueSize)
		sizes := []int{wire.MaxValueSize, 1, api.MaxAttachedValueSize, api.MaxAttachedValueSize + 1, 100_000, 0, 5000, 9000}
		query, values := url.Values{}, make([]string, publicapi.MaxBatchKeys)
		for index := range values {
			values[index] = strings.Repeat(string([]byte{byte(8 * index)}), sizes[index%len(sizes)])
			query.Add("key", fmt.Sprint(index))
			f.Send("PUT", fmt.Sprint("/v1/kv/", index), values[index], apitest.AdminAuthorization).ExpectStatus(200)
		}
		var batch publicapi.BatchResponse
		apitest.RequireNoError(f, json.Unmarshal([]byte(f.Send("GET", "/v1/batch?"+query.Encode(), "").ExpectStatus(200).Body), &batch))
		for index, value := range values {
			if result := batch.Results[index]; result.Status != 200 || string(result.GetValue()) != value {
				f.Errorf("key %d: status %d with %d bytes, expected %d bytes", index, result.Status, len(result.GetValue()), len(value))
			}
		}
	})
}
