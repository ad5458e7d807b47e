package manage

import (
	"encoding/json"
	"errors"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestTopPrintsNoControlCharacter(t *testing.T) {
	const name = "a\x1b[2J\r\n\t\x7f\u009b\u202e\U000e0041é"
	items := []adminapi.TrafficItem{{Name: name, Holder: name}, {NameBase64: []byte("\xff\x9b"), IsTruncated: true}}
	traffic := adminapi.Traffic{Nodes: []adminapi.NodeTraffic{{Zone: name, PublicURL: name}}, Keys: items, Prefixes: items, Tokens: items, Clients: items}
	var text, encoded strings.Builder
	var decoded adminapi.Traffic
	if err := errors.Join(printTraffic(&text, traffic, 10), printASCIIJSON(&encoded, traffic), json.Unmarshal([]byte(encoded.String()), &decoded)); err != nil {
		t.Fatal(err)
	}
	for _, output := range []string{text.String(), encoded.String()} {
		if strings.ContainsFunc(output, func(character rune) bool { return character != '\n' && !strconv.IsPrint(character) }) {
			t.Errorf("the output has a control character: %q", output)
		}
	}
	if !strings.Contains(text.String(), strconv.Quote(name)) || !strings.Contains(text.String(), `"\xff\x9b"...`) {
		t.Errorf("the output lacks an escaped key: %s", text.String())
	}
	if !reflect.DeepEqual(decoded, traffic) {
		t.Errorf("the JSON decodes to %+v, expected %+v", decoded, traffic)
	}
}
