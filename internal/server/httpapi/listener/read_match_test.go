package listener

import (
	"testing"
)

func TestOnlyOneCompleteReadWithoutABodyMatches(t *testing.T) {
	const start = "GET /v1/kv/a HTTP/1.1\r\nHost: test\r\n"
	for input, isExpected := range map[string]bool{
		start + "\r\n":                           true,
		start + "Connection: Keep-Alive\r\n\r\n": true,
		"":                                       false,
		start:                                    false,
		start + "\r":                             false,
		start + "\r\nG":                          false,
		start + "\n" + start + "\r\n":            false,
		start + "\r\n" + start + "\r\n":          false,
		start + "content-length: 1\r\n\r\n":      false,
		start + "Transfer-Encoding: chunked\r\n\r\n": false,
		start + "Connection: upgrade, close\r\n\r\n": false,
		"GET /v1/kv/a HTTP/1.0\r\n\r\n":              false,
		"HEAD /v1/kv/a HTTP/1.1\r\n\r\n":             false,
		"GET /v1/endpoints HTTP/1.1\r\n\r\n":         false,
	} {
		if isMatch, _ := matchSingleRead([]byte(input)); isMatch != isExpected {
			t.Errorf("matchSingleRead(%q) is %t, expected %t", input, isMatch, isExpected)
		}
	}
}
