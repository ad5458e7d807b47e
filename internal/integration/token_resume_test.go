package integration

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestRepeatedTokenFileKeepsItsOutputAndCompletesAfterRevocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	rows, outputPath := []byte("holder,prefix\n"), c.getPath("tokens.jsonl")
	for index := range adminapi.MaxTokensPerRequest {
		rows = fmt.Appendf(rows, "herald,%d/\n", index)
	}
	command := "token create --role write --output " + outputPath + " --file " + c.writeFile("tokens.csv", string(rows)+"gazette,b/\n")
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.isChange() && bytes.Contains(request.body, []byte("gazette")) {
			return http.StatusTeapot, nil
		}
		return request.sendTo(c, 0)
	})
	c.startCommandAt(urls, c.token, command).requireExit(t, 1, "418")
	partialOutput := c.readFile(outputPath)
	revokedLine, validLines, _ := strings.Cut(partialOutput, "\n")
	revokedSecret := strings.Split(revokedLine, `"`)[3]
	c.runCommand("token revoke", getTokenID(revokedSecret))
	c.runCommand("token revoke --new-token-file", c.getPath("new.token"))
	c.token = strings.TrimSpace(c.readFile(c.getPath("new.token")))

	c.startCommandAt(urls, c.token, command).requireExit(t, 1, "Repeat the command")
	if c.readFile(outputPath) != partialOutput {
		t.Fatal("a failed repetition changed the output")
	}
	c.startCommand(c.token, command).requireExit(t, 1, "1 of 1001 tokens were revoked")
	lastLine, hasValidLines := strings.CutPrefix(c.readFile(outputPath), validLines)
	if !hasValidLines {
		t.Fatal("the output does not start with the valid tokens of the first attempt")
	}
	requireContains(t, lastLine, "gazette")
	c.requireValidity(true, strings.Split(lastLine, `"`)[3])
	c.requireValidity(false, revokedSecret)
}
