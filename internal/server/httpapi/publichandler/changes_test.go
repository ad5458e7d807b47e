package publichandler

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestChangesRefuseAMalformedRequest(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for _, body := range []string{
		`cursor=a`, `[]`, `{"Cursor": "a"}`, `{"cursor": "", "cursor": ""}`, `{"max_bytes": -1}`, `{"max_bytes": 4194305}`,
		`{"prefix": "a", "prefix_base64": "YQ=="}`, fmt.Sprintf(`{"prefix": %q}`, strings.Repeat("k", wire.MaxKeySize+1)),
	} {
		f.Send("POST", publicapi.ChangesPath, body, apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	for _, shards := range [][]wire.ShardCursor{nil, {{Shard: 0}}, {{Shard: 1}, {Shard: 1}}, {{Shard: 9999, Position: wire.ChangePosition{Generation: 1}}}} {
		cursor := wire.FeedCursor{ClusterID: f.Backend.Status.ClusterID, PrefixHash: wire.HashKey(string(wire.NewPrefixList([]string{""}))), Shards: shards}
		f.Send("POST", publicapi.ChangesPath, fmt.Sprintf(`{"cursor": %q}`, publicapi.EncodeCursor(&cursor)), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInvalidCursor, "")
	}
}

func TestChangesReportTheFailureOfOneShard(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	request := ""
	sendWithErrors := func(errors ...error) apitest.Response {
		f.ConfigureBackend(func() {
			f.Backend.OnReadChanges = func(_ api.ChangesRequest, cursor wire.ShardCursor) api.ShardChanges {
				if err := errors[min(int(cursor.Shard), len(errors))-1]; err != nil {
					return api.ShardChanges{Cursor: cursor, Err: err}
				}
				cursor.Position.Generation, cursor.CompleteUntil = 1, wire.Timestamp(len(request))
				return api.ShardChanges{Cursor: cursor, IsCaughtUp: true, Changes: []api.Change{{Key: "a", Version: 1}}}
			}
		})
		return f.Send("POST", publicapi.ChangesPath, request, apitest.AdminAuthorization)
	}
	// A new cursor needs every shard.
	sendWithErrors(api.ErrUnavailable, nil).ExpectProblem(publicapi.ErrUnavailable, "")
	var response publicapi.ChangesResponse
	apitest.RequireNoError(t, json.Unmarshal([]byte(sendWithErrors(nil).ExpectStatus(http.StatusOK).Body), &response))
	request = fmt.Sprintf(`{"cursor": %q}`, response.Cursor)

	sendWithErrors(nil, api.ErrCursorReset).ExpectProblem(publicapi.ErrCursorExpired, "")
	sendWithErrors(api.ErrUnavailable).ExpectProblem(publicapi.ErrUnavailable, "")
	apitest.RequireNoError(t, json.Unmarshal([]byte(sendWithErrors(api.ErrUnavailable, nil).ExpectStatus(http.StatusOK).Body), &response))
	if response.IsCaughtUp || !response.CompleteUntil.IsZero() || len(response.Changes) == 0 || !slices.Equal(response.UnavailableShards, []int{1}) {
		t.Errorf("the response is %+v, expected the changes of all shards but the first", response)
	}
}

func TestChangesReportABackwardStepOfTheClock(t *testing.T) {
	const expected = wire.Timestamp(1_800_000_000_000)
	f := startFixture(t, fixtureConfig{})
	f.ConfigureBackend(func() {
		f.Backend.OnReadChanges = func(_ api.ChangesRequest, cursor wire.ShardCursor) api.ShardChanges {
			return api.ShardChanges{Cursor: cursor, ClockSteppedBackAt: expected}
		}
	})
	var response publicapi.ChangesResponse
	apitest.RequireNoError(t, json.Unmarshal([]byte(f.Send("POST", publicapi.ChangesPath, "", apitest.AdminAuthorization).ExpectStatus(http.StatusOK).Body), &response))
	if !response.ClockSteppedBackAt.Equal(expected.ToTime()) {
		t.Errorf("got %v, expected %v", response.ClockSteppedBackAt, expected.ToTime())
	}
}

func TestCursorWithoutThePositionOfAShardHasExpired(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	cursor := wire.FeedCursor{ClusterID: f.Backend.Status.ClusterID, PrefixHash: wire.HashKey(string(wire.NewPrefixList([]string{""}))), Shards: []wire.ShardCursor{{Shard: 1}}}
	f.Send("POST", publicapi.ChangesPath, fmt.Sprintf(`{"cursor": %q}`, publicapi.EncodeCursor(&cursor)), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrCursorExpired, "")
}

func TestLargestCursorFitsInARequest(t *testing.T) {
	const shardCount = 16384
	var cursor wire.FeedCursor
	for shard := range wire.ShardID(shardCount) {
		cursor.Shards = append(cursor.Shards, wire.ShardCursor{
			Shard: shard + 1, Position: wire.ChangePosition{Generation: math.MaxUint64, Sequence: math.MaxUint64}, IsScanning: true,
			NextKey: strings.Repeat("k", wire.MaxKeySize), StartVersion: math.MaxUint64, CompleteVersion: math.MaxUint64, CompleteUntil: math.MaxInt64,
		})
	}
	if size, limit := len(publicapi.EncodeCursor(&cursor)), publicapi.GetMaxChangesRequestSize(shardCount); size+8*wire.MaxKeySize > limit {
		t.Errorf("the cursor has %d bytes, and a request at most %d", size, limit)
	}
}
