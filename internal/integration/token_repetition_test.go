package integration

import (
	"net/http"
	"strings"
	"testing"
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
	c.startCommand(c.token, command).requireExit(t, 1, "1 of 1 rows already have a token")
	list := c.runCommand("token list")
	requireContains(t, list, "herald")
	if tokenCount := strings.Count(list, "herald"); tokenCount > 1 {
		t.Errorf("herald has %d tokens, expected 1", tokenCount)
	}
	requireContains(t, c.runCommand(command+" --allow-duplicates"), "herald")
}
