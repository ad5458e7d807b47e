package publicapi

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire/sample"
)

// A field that a record lacked could be a restriction that a successor drops.
func TestTokenRecordHasEveryField(t *testing.T) {
	var token wire.Token
	sample.Fill(&token, nil)
	token.SetPrefixes([]string{"a/", "b/"})
	token.IsCreateOnly, token.IsFromFirstToken, token.IsProvisional, token.HasLimitedCreator = true, true, false, false
	if decoded, err := NewTokenRecord(token).ToToken(); err != nil || decoded != token {
		t.Errorf("got %+v and the error %v, expected %+v", decoded, err, token)
	}
}
