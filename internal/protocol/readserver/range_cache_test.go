package readserver

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestNarrowedRangeHasTheCommonPrefix(t *testing.T) {
	for _, test := range []struct {
		span           keySpan
		keys, expected wire.KeyRange
	}{
		{keySpan{"ab1", "ab7"}, wire.KeyRange{}, wire.KeyRange{Start: "ab", End: "ac"}},
		{keySpan{"ab", "ab"}, wire.KeyRange{Start: "a", End: "b"}, wire.KeyRange{Start: "ab", End: "ac"}},
		{keySpan{"ab2", "ab3"}, wire.KeyRange{Start: "ab1", End: "ab5"}, wire.KeyRange{Start: "ab1", End: "ab5"}},
		{keySpan{"b", "c"}, wire.KeyRange{Start: "a"}, wire.KeyRange{Start: "a"}},
		{keySpan{"a\xff1", "a\xff2"}, wire.KeyRange{}, wire.KeyRange{Start: "a\xff", End: "b"}},
		{keySpan{"\xff1", "\xff2"}, wire.KeyRange{}, wire.KeyRange{Start: "\xff"}},
	} {
		if narrowed := test.span.narrowRange(test.keys); narrowed != test.expected {
			t.Errorf("%q in %q gives %q, expected %q", test.span, test.keys, narrowed, test.expected)
		}
	}
}

func TestQueryFetchesOnlyWhatTheCacheLacks(t *testing.T) {
	const shard, version = 1, 7
	cache, keys := newRangeCache(), wire.KeyRange{Start: "a", End: "z"}
	for _, step := range []struct {
		span     keySpan
		expected wire.RangeRequest
	}{
		{keySpan{"m1", "m5"}, wire.RangeRequest{Keys: wire.KeyRange{Start: "m", End: "n"}, CachedEnd: "n"}},
		{keySpan{"c1", "c5"}, wire.RangeRequest{Keys: wire.KeyRange{Start: "c", End: "d"}, CachedEnd: "d"}},
		{keySpan{"m2", "m9"}, wire.RangeRequest{Keys: wire.KeyRange{Start: "m", End: "n"}, CachedVersion: version, CachedEnd: "n"}},
		{keySpan{"m2", "p"}, wire.RangeRequest{Keys: wire.KeyRange{Start: "m", End: "z"}, CachedVersion: version, CachedEnd: "n"}},
		{keySpan{"b", "p"}, wire.RangeRequest{Keys: keys, CachedEnd: "z"}},
		{keySpan{"c1", "x"}, wire.RangeRequest{Keys: keys, CachedVersion: version, CachedEnd: "z"}},
	} {
		query := cache.startQuery(0, shard, keys, step.span, true)
		if query.request != step.expected {
			t.Fatalf("the request for %q is %+v, expected %+v", step.span, query.request, step.expected)
		}
		if isFetching := cache.isFetching(shard, step.span); isFetching != query.isExtension {
			t.Fatalf("isFetching(%q) = %t, expected %t", step.span, isFetching, query.isExtension)
		}
		cache.finishQuery(query, &wire.RangeUpdate{End: query.request.Keys.End, Version: version})
	}
}
