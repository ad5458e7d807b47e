package integration

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestRevocationOfAnOwnEarlierIDReachesWhatItCreated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	stolen := c.createToken(c.token, "operator")
	child := c.createToken(stolen, "monitoring")
	writer := strings.TrimSpace(c.startCommand(stolen, "token create --role write --prefix news --holder example.org").requireExit(t, 0, ""))
	c.token = c.replaceToken(stolen)
	ownChild := c.createToken(c.token, "colleague")
	c.requireListed(true, getTokenID(writer))
	c.runCommand("token revoke", getTokenID(stolen))
	c.requireValidity(false, child)
	c.requireWriteStatus(writer, http.StatusUnauthorized)
	c.requireValidity(true, c.token, ownChild)
}

func TestSlipsInTheInputOfTokensAreRefusedOrHarmless(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for prefix, expected := range map[string]string{"": "is empty", "c.example/*": "no pattern", "e.example/, f.example/": "no pattern", " a/": "no pattern"} {
		c.startCommand(c.token, "token create --role write --prefix", prefix).requireExit(t, 1, expected)
	}
	c.runCommand("token create --role write --literal-prefix --prefix a*")
	c.startCommand(c.token, "token create --role write --file", c.writeFile("rows.csv", "holder,prefix\nc,c.example/*\n")).requireExit(t, 1, "rows.csv:2")
	utf16 := "\xff\xfe" + strings.Join(strings.Split(c.token+"\r\n", ""), "\x00") + "\x00"
	for index, content := range []string{"\ufeff" + c.token + "\r\n", utf16} {
		c.runCommand("token list --token-file", c.writeFile(fmt.Sprint("token-", index), content))
	}
	requireContains(t, c.runCommand("audit"), "127.0.0.1:")
}

func TestZonesThatDifferOnlyInCaseAreRefused(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, directory: t.TempDir(), basePort: findFreePorts(t, 6)}
	roster := c.writeFile("roster.yaml", c.initializeNode(0)+"  zone: bergen\n"+c.initializeNode(1)+"  zone: \"Bergen \"\n")
	startProcess(t, "cluster", "init", "--roster", roster, "--output", c.getPath("cluster.yaml")).requireExit(t, 1, "only in case or spaces")
}

func TestSuccessorIssuesItsOwnTokensAndResumesNoCreation(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	operator := old.createToken(old.token, "operator")
	create := "token create --role write --file " + old.writeFile("rows.csv", "holder,prefix\na,a/\n") + " --output " + old.getPath("tokens.jsonl")
	urls := old.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(old, 0)
		if request.isChange() {
			return http.StatusTeapot, nil
		}
		return status, body
	})
	old.startCommandAt(urls, old.token, create).requireExit(t, 1, "418")
	old.runCommand("token revoke --holder a")
	successor := old.moveToSuccessor()
	successor.startCommand(successor.token, create).requireExit(t, 1, "are not from cluster")

	created := successor.createToken(operator, "colleague")
	for _, token := range []string{created, successor.replaceToken(operator)} {
		if id := publicapi.GetTokenClusterID(token); id != successor.getClusterID() {
			t.Errorf("a new token names the cluster %s, expected %s", id, successor.getClusterID())
		}
	}
}

// moveToSuccessor retires c, whose one node keeps running.
func (c *testCluster) moveToSuccessor() *testCluster {
	successor, snapshot := c.retireWithoutImport()
	successor.runCommand("token import " + snapshot)
	return successor
}

func TestRetiredClusterKeepsItsRosterAndAcceptsARevocationForItself(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	contractor := old.createToken(old.token, "contractor")
	successor := old.moveToSuccessor()
	successor.startCommand(successor.token, "token revoke --holder contractor").requireExit(t, 0, "--retired")
	old.startCommand(contractor, "node rekey 0").requireExit(t, 1, "retired")
	old.startCommand(old.token, "token revoke --holder contractor").requireExit(t, 1, "add --retired")
	old.runCommand("token revoke --retired --holder contractor")
	old.requireValidity(false, contractor)
	old.startCommand(old.token, "token create --role admin").requireExit(t, 1, "retired")
}

func TestRepeatedTokenImportRevokesWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	kept, revoked := old.runCommand("token create --role write --holder kept"), old.runCommand("token create --role write --holder revoked")
	old.runDataCommand("token export " + old.getPath("tokens.json"))
	successor := old.startRestoredCluster()
	old.nodes[0].stop(t)
	successor.succeed(old)
	command := "token import --accept-later-revocations " + old.getPath("tokens.json")
	successor.runCommand(command)
	successor.requireWriteStatus(revoked, http.StatusOK)
	successor.runCommand(command, "--revoked", getTokenID(revoked))
	successor.runCommand(command)
	successor.requireWriteStatus(revoked, http.StatusUnauthorized)
	successor.requireWriteStatus(kept, http.StatusOK)
}

func TestAuditFileHasEveryRevokedIDAndParameter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	rows := c.writeFile("rows.csv", "holder,prefix\n"+strings.Repeat("herald,a/\n", 60))
	lines := c.runCommand("token create --role write --rate-limit 98765 --expires 90d --allow-duplicates --file", rows)
	c.runCommand("token revoke --holder herald")
	c.runCommand("cluster feed-retention 77s")
	requireContains(t, c.runCommand("audit"), "feed_retention=77s", "lifetime=2160h0m0s rate_limit=98765")
	var revocations string
	for line := range strings.Lines(c.readFile(c.getNodePath(0, "audit.log"))) {
		if strings.Contains(line, "token.revoke") {
			revocations += line
		}
	}
	for line := range strings.Lines(lines) {
		requireContains(t, revocations, getTokenID(strings.Split(line, `"`)[3]))
	}
}
