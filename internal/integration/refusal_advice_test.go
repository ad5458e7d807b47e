package integration

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
)

func TestRefusedOffboardingSaysHowToContinue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runCommand("token revoke", getTokenID(c.runCommand("token create --role admin --holder contractor")))
	c.startCommand(c.token, "offboard --holder contractor").requireExit(t, 1, "--no-tokens instead of --holder")
}

func TestRefusedResumptionNamesTheSecretsAndNoRepetition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if bytes.Contains(request.body, []byte(`"resume":true`)) {
			// The node refuses this with the same problem type as a checkpoint from before dropped revocations.
			request.target, request.body = "/v1/tokens/revoke", []byte(`{"holders": ["nobody"]}`)
		} else if request.isChange() {
			return http.StatusTeapot, nil
		}
		return request.sendTo(c, 0)
	})
	command := "token create --role write --file " + c.writeFile("rows.csv", "holder,prefix\nfirst,first/\n") + " --output " + c.getPath("tokens")
	c.startCommandAt(urls, c.token, command).requireExit(t, 1, "Repeat the command")
	resumption := c.startCommandAt(urls, c.token, command)
	if resumption.requireExit(t, 1, "tokens.pending has the secret"); strings.Contains(resumption.stderr.String(), "Repeat the command") {
		t.Errorf("a refusal advises a repetition: %s", resumption.stderr.String())
	}
}
