package integration

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// retireWithoutImport returns the successor of c, and the path of the final token file.
func (c *testCluster) retireWithoutImport() (successor *testCluster, tokenPath string) {
	c.runCommand("cluster freeze")
	successor, tokenPath = c.startRestoredCluster(), c.getPath("tokens.json")
	c.runCommand("cluster retire " + successor.succeed(c))
	c.runDataCommand("token export " + tokenPath)
	return successor, tokenPath
}

func TestImportAfterAnOffboardingStoresOnlyKeptTokens(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	copied, kept := old.createToken(old.token, "colleague"), old.createToken(old.token, "operator")
	keptChild := old.createToken(kept, "deploy-bot")
	successor, tokenPath := old.retireWithoutImport()
	successor.runCommand("offboard --no-tokens --keep-own-token --revoke-listed admin,write")
	successor.startCommand(successor.token, "token import", tokenPath).requireExit(t, 0, getTokenID(copied))
	successor.requireValidity(false, old.token, copied, kept)
	successor.token = successor.replaceToken(successor.token)
	successor.runCommand("token import --keep-token", getTokenID(kept), tokenPath)
	successor.requireValidity(true, kept, keptChild)
	successor.requireValidity(false, old.token, copied)
}

func TestRevocationOfAnImporterCoversItsImports(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	imported := old.createToken(old.token, "colleague")
	successor, tokenPath := old.retireWithoutImport()
	importer := successor.createToken(successor.token, "operator")
	successor.startCommand(importer, "token import", tokenPath).requireExit(t, 0, "")
	child := successor.createToken(imported, "deploy-bot")
	successor.runCommand("token revoke", getTokenID(importer))
	successor.requireValidity(false, old.token, imported, child)
}

func TestImportWithTheRevokedFirstIDNeedsADecisionOnItsChildren(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	child := old.createToken(old.token, "deploy-bot")
	successor, tokenPath := old.retireWithoutImport()
	successor.startCommand(successor.token, "token import --revoked", getTokenID(old.token), tokenPath).requireExit(t, 1, "such as "+getTokenID(child))
	successor.requireValidity(false, child)
	successor.runCommand("token import --keep-created --revoked", getTokenID(old.token), tokenPath)
	successor.requireValidity(true, child)
	successor.requireValidity(false, old.token)
}

func TestRevokeListedRefusesTheLastUnrestrictedTokenBeforeAnyChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := strings.TrimSpace(c.runCommand("token create --role admin,write,metrics,backup --holder operator --expires 90d"))
	commandLine := "offboard --no-tokens --revoke-listed admin --new-token-file " + c.getPath("new.token")
	for _, suffix := range []string{" --dry-run", ""} {
		c.startCommand(operator, commandLine+suffix).requireExit(t, 1, "run the command with that token")
	}
	c.requireValidity(true, c.token, operator)
	c.runCommand(commandLine)
	c.requireValidity(false, c.token, operator)
}

func TestCreateOnlyTokenCannotReviveAKeyDeletedBeforeItsCreation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "news/withdrawn", "article")
	c.runDataCommand("delete news/withdrawn")
	token := strings.TrimSpace(c.runCommand("token create --role write --prefix news/ --holder cms --create-only"))
	var violation error
	if status, _ := sendRequest(http.MethodPut, c.getURL(0)+"/v1/kv/news/withdrawn", token, "forged"); status == http.StatusOK {
		violation = errors.New("the create-only token created the deleted key")
	}
	knownbug.ExpectFailure(t, "bug-create-only-revives-deleted-key", violation)
}
