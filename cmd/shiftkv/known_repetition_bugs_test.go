package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startResponseDroppingProxy forwards every request, and replaces the response to each change with status 418.
func (c *testCluster) startResponseDroppingProxy() string {
	return c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		if request.isChange() {
			return http.StatusTeapot, nil
		}
		return status, body
	})
}

func TestRepeatedTokenFileWithoutOutputCreatesEachTokenOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	command := "token create --role write --file " + c.writeFile("tokens.csv", "holder,prefix\nherald,a/\n")
	c.startCommandAt(c.startResponseDroppingProxy(), c.token, command).requireExit(t, 1, "418")
	c.runCommand(command)
	list := c.runCommand("token list")
	requireContains(t, list, "herald")
	var violation error
	if tokenCount := strings.Count(list, "herald"); tokenCount > 1 {
		violation = fmt.Errorf("herald has %d tokens, expected 1", tokenCount)
	}
	knownbug.ExpectFailure(t, "bug-token-file-without-output-duplicates", violation)
}
