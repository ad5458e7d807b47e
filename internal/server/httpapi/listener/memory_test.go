package listener_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestHeaderWithTooManyFieldsIsRefused(t *testing.T) {
	const start, maxFieldCount = "GET /v1/kv/a HTTP/1.1\r\nHost: test\r\n", 100
	f := startFixture(t, fixtureConfig{})
	f.DialRaw().Write(start+strings.Repeat("a:\r\n", maxFieldCount-1)+"\r\n").ReadResponse().ExpectProblem(publicapi.ErrKeyNotFound, "")
	trailers := "Trailer: a"
	for index := range maxFieldCount {
		trailers += fmt.Sprint(",a", index)
	}
	for _, fields := range []string{strings.Repeat("a:\r\n", maxFieldCount), trailers + "\r\n"} {
		f.DialRaw().Write(start+"Content-Length: 1\r\n"+fields+"\r\nx").ReadResponse().ExpectProblem(publicapi.ErrHeaderTooLarge, "")
	}
}
