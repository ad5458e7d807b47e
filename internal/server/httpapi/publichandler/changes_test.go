package publichandler

import (
	"encoding/json"
	"fmt"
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
	for _, shards := range [][]wire.ShardCursor{nil, {{Shard: 0}}, {{Shard: 1}, {Shard: 1}}, {{Shard: 9999}}} {
		cursor := wire.FeedCursor{ClusterID: f.Backend.Status.ClusterID, PrefixHash: wire.HashKey(string(wire.NewPrefixList([]string{""}))), Shards: shards}
		f.Send("POST", publicapi.ChangesPath, fmt.Sprintf(`{"cursor": %q}`, publicapi.EncodeCursor(&cursor)), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInvalidCursor, "")
	}
}

func TestChangesReportTheFailureOfOneShard(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	sendWithErrors := func(errors ...error) apitest.Response {
		f.ConfigureBackend(func() {
			f.Backend.OnReadChanges = func(_ api.ChangesRequest, cursor wire.ShardCursor) api.ShardChanges {
				if err := errors[min(int(cursor.Shard), len(errors))-1]; err != nil {
					return api.ShardChanges{Cursor: cursor, Err: err}
				}
				return api.ShardChanges{Cursor: wire.ShardCursor{Shard: cursor.Shard, CompleteUntil: 1}, IsCaughtUp: true, Changes: []api.Change{{Key: "a", Version: 1}}}
			}
		})
		return f.Send("POST", publicapi.ChangesPath, "", apitest.AdminAuthorization)
	}
	sendWithErrors(nil, api.ErrCursorReset).ExpectProblem(publicapi.ErrCursorExpired, "")
	sendWithErrors(api.ErrUnavailable).ExpectProblem(publicapi.ErrUnavailable, "")
	var response publicapi.ChangesResponse
	apitest.RequireNoError(t, json.Unmarshal([]byte(sendWithErrors(api.ErrUnavailable, nil).ExpectStatus(http.StatusOK).Body), &response))
	if response.IsCaughtUp || !response.CompleteUntil.IsZero() || len(response.Changes) == 0 || !slices.Equal(response.UnavailableShards, []int{1}) {
		t.Errorf("the response is %+v, expected the changes of all shards but the first", response)
	}
}
