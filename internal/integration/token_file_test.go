package integration

import (
	"strings"
	"testing"
)

func TestRepeatedTokenFileCreatesEachTokenOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	command := "token create --role write --output " + c.getPath("tokens.jsonl") + " --file " + c.writeFile("tokens.csv", "holder,prefix\nherald,a/\n")
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		if request.isChange() {
			return 418, nil
		}
		return status, body
	})
	c.startCommandAt(urls, c.token, command).requireExit(t, 1, "418")
	c.runCommand(command)
	if list := c.runCommand("token list"); strings.Count(list, "herald") != 1 {
		t.Errorf("expected one token of herald in:\n%s", list)
	}
	c.requireValidity(true, strings.Split(c.readFile(c.getPath("tokens.jsonl")), `"`)[3])
}
