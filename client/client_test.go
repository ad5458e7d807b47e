package client

import (
	"bufio"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestOperationsAgainstTheServer(t *testing.T) {
	expectError := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("expected error %v, got %v", expected, err)
		}
	}
	server, err := httpapi.Start(httpapi.Config{Backend: fakebackend.New(), PublicListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0"})
	expectError(err, nil)
	defer func() { expectError(server.Shutdown(context.Background()), nil) }()
	client, err := New(Config{Endpoints: []string{"http://" + server.GetPublicAddress() + "/"}, Token: fakebackend.AdminSecret})
	expectError(err, nil)
	defer client.Close()
	ctx := t.Context()

	for key, value := range map[string]string{"https://a//../b?c=d&e#f%+ é": "", "\xff\x00\r\n": strings.Repeat("x", MaxValueSize), "..": "v"} {
		_, err := client.Head(ctx, key)
		expectError(err, ErrNotFound)
		written, err := client.Put(ctx, key, []byte(value), IfAbsent())
		expectError(err, nil)
		item, err := client.Get(ctx, key)
		expectError(err, nil)
		metadata, err := client.Head(ctx, key)
		expectError(err, nil)
		resolved, err := client.Resolve(ctx, key, written.WriteID)
		expectError(err, nil)
		if string(item.Value) != value || item.Version != written.Version || metadata != (Metadata{written.Version, len(value)}) || resolved != written {
			t.Errorf("key %q: wrote %+v, read version %d, metadata %+v, resolved %+v", key, written, item.Version, metadata, resolved)
		}
		_, err = client.GetIfChanged(ctx, key, written.Version)
		expectError(err, ErrNotModified)
		_, err = client.Put(ctx, key, nil, IfAbsent())
		expectError(err, ErrConflict)
		_, err = client.Delete(ctx, key, IfVersion(0))
		expectError(err, ErrConflict)
		_, err = client.Delete(ctx, key, IfVersion(written.Version))
		expectError(err, nil)
		_, err = client.Get(ctx, key)
		expectError(err, ErrNotFound)
	}
	// These keys exceed both limits of one batch. Every second one is absent, and the last repeats the first.
	var keys []string
	for index := range 80 {
		if keys = append(keys, strings.Repeat("\xff", 1+index*index/8)+strconv.Itoa(index)); index%2 == 0 {
			_, err = client.Put(ctx, keys[index], []byte(keys[index]))
			expectError(err, nil)
		}
	}
	keys = append(keys, keys[0])
	for index, result := range client.GetMany(ctx, keys) {
		item, err := client.Get(ctx, keys[index])
		if expectError(result.Err, err); result.Version != item.Version || string(result.Value) != string(item.Value) {
			t.Errorf("key %d: GetMany returned %+v, and Get %+v", index, result, item)
		}
	}
	first, _ := client.Get(ctx, keys[0])
	if results := client.GetManyIfChanged(ctx, []string{keys[0], keys[2], "absent"}, map[string]uint64{keys[0]: first.Version, keys[2]: first.Version, "absent": 1}); !errors.Is(results[0].Err, ErrNotModified) ||
		results[0].Version != first.Version || string(results[1].Value) != keys[2] || !errors.Is(results[2].Err, ErrNotFound) {
		t.Errorf("GetManyIfChanged returned %+v", results)
	}
	_, err = client.Put(ctx, "key", make([]byte, MaxValueSize+1))
	expectError(err, ErrValueTooLarge)
	_, err = client.Get(ctx, "")
	expectError(err, ErrInvalidKey)

	expectError(client.RefreshEndpoints(ctx), nil)
	if endpoints := client.GetEndpoints(); len(endpoints) != 3 || !slices.Contains(endpoints, "http://127.0.0.1:7004") {
		t.Errorf("unexpected endpoints %v", endpoints)
	}
}

func TestNewRejectsInvalidConfigurations(t *testing.T) {
	for _, config := range []Config{
		{},
		{Endpoints: []string{"127.0.0.1:7000"}},
		{Endpoints: []string{"http://user:secret@127.0.0.1"}},
		{Endpoints: []string{"http://node.invalid"}, Token: "secret"},
		{Endpoints: []string{"http://127.0.0.1"}, Token: "secret\r\nX: y"},
	} {
		if _, err := New(config); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("endpoints %v: got error %v", config.Endpoints, err)
		}
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 33\r\n\r\n" + `{"outcome":"saved","version":"1"}`)
	f.Add("HTTP/1.1 503 X\r\nRetry-After: 99999999999\r\nShiftkv-Problem: x\r\nContent-Length: 4\r\n\r\nnull")
	f.Fuzz(func(t *testing.T, text string) {
		var response fasthttp.Response
		if response.ReadLimitBody(bufio.NewReader(strings.NewReader(text)), maxResponseSize) != nil {
			return
		}
		var decoded reply
		decodeResponse(&response, &decoded)
		result, isFinal := decoded.getWriteResult("")
		if decoded.retryAfter < 0 || decoded.retryAfter > maxRetryAfter || (isFinal && result.Outcome == OutcomeSaved && decoded.status != 200) {
			t.Errorf("status %d gave Retry-After %s and result %+v", decoded.status, decoded.retryAfter, result)
		}
	})
}
