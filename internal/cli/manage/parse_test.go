package manage

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

var writeDefaults = adminapi.TokenSpecification{Roles: []string{"write"}, RateLimit: 7}

func TestTokenFileIsTheSameInEveryTextForm(t *testing.T) {
	expected := []adminapi.TokenSpecification{{Roles: []string{"write"}, Holder: "Å, B", Prefix: "a/", LifetimeMilliseconds: 86_400_000, RateLimit: 7}}
	for _, content := range []string{
		"holder,prefix,expires\n\"Å, B\",a/,1d",
		"holder,prefix,expires\r\"Å, B\",a/,1d\r",
		"\ufeffHolder;Prefix;Expires;Rate Limit\r\n\r\n;;;\r\nÅ, B; a/ ;24h;\r\n",
		"prefix\tholder\trole\texpires\t\na/\tÅ, B\tWrite\t1d\t\n",
	} {
		if actual, err := parseTokenFile("file", []byte(content), writeDefaults); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: got %+v and error %v", content, actual, err)
		}
	}
}

func TestTokenFileErrorsNameTheirLine(t *testing.T) {
	for content, message := range map[string]string{
		"holder,prefx\na,b":                                    `file:1: unknown or repeated column "prefx"`,
		"holder,prefix\n\na,\n":                                "file:3: the prefix is empty",
		"holder,prefix\na,b,c\n":                               "file:2: field 3",
		"holder,prefix\n\xc5,b\n":                              "save the file as UTF-8",
		"holder,prefix\na,b\nholder,prefix\n":                  "file:3: the header is repeated",
		"holder,prefix,expires\na,b,90\n":                      "file:2: invalid expiry",
		"holder,prefix,roles\na,b,read\n":                      "file:2: invalid role",
		"\xff\xfeh\x00o\x00l\x00d\x00e\x00r\x00\n\x00\xff\xdc": "save the file as UTF-8",
		"holder,prefix\n":                                      "no tokens",
	} {
		if _, err := parseTokenFile("file", []byte(content), writeDefaults); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("%q: got %v, expected %q", content, err, message)
		}
	}
}

func FuzzParseTokenFile(f *testing.F) {
	f.Add([]byte("holder,prefix,roles,expires,rate_limit\na,b/,\"write,admin\",65535d,10\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		tokens, _ := parseTokenFile("file", content, writeDefaults)
		for _, token := range tokens {
			if token.Holder == "" || token.Prefix == "" && slices.Contains(token.Roles, "write") || token.LifetimeMilliseconds < 0 {
				t.Fatalf("accepted %+v", token)
			}
		}
	})
}

func FuzzParseNodeIDs(f *testing.F) {
	f.Add("7,3-5,4")
	f.Add("65534-65535")
	f.Fuzz(func(t *testing.T, text string) {
		if ids, err := adminapi.ParseNodeIDs([]string{text}); err == nil {
			if again, err := adminapi.ParseNodeIDs([]string{adminapi.FormatNodeIDs(ids)}); err != nil || !slices.Equal(ids, again) {
				t.Fatalf("%v became %v, with error %v", ids, again, err)
			}
		}
	})
}

func TestSummaryTruncatesNoNodeID(t *testing.T) {
	ids, err := adminapi.ParseNodeIDs([]string{"1000-1019"})
	expected := "1000,1001,1002,1003,1004,1005,1006,1007,1008,1009 and 10 more"
	if summary := summarizeNodeIDs(ids); err != nil || summary != expected {
		t.Errorf("got %q and %v, expected %q", summary, err, expected)
	}
}
