package admin

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestOnlyARunningNodeWithoutACertificateReturnsToHTTP(t *testing.T) {
	backend := fakebackend.New()
	backend.UnreachableNodes = []wire.NodeID{0, 2}
	roster := []wire.Node{{ID: 0, Address: "a", PublicURL: "https://a"}, {ID: 1, Address: "b", PublicURL: "https://b"}, {ID: 2, Address: "c", PublicURL: "https://c"}}
	entries := []wire.Node{{Address: "a", PublicURL: "http://a"}, {Address: "b", PublicURL: "http://b"}, {Address: "c", PublicURL: "http://other"}}
	entries, err := (&Service{Backend: backend}).retainSecureURLs(t.Context(), rootToken, roster, entries)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"https://a", "http://b", "http://other"} {
		if entries[index].PublicURL != expected {
			t.Errorf("entry %d has the URL %s, expected %s", index, entries[index].PublicURL, expected)
		}
	}
}
