package integration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

func TestImportRefusesAnEditedTokenFile(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	publisher, forged := strings.TrimSpace(old.runCommand("token create --role write --holder publisher")), auth.NewSecret(old.getClusterID())
	path := old.getPath("tokens.json")
	old.runDataCommand("token export " + path)
	successor := old.startRestoredCluster()
	successor.succeed(old)
	const commandLine = "token import --accept-later-revocations"
	writeVariant := func(content string, removedFields ...string) string {
		var fields map[string]json.RawMessage
		requireNoError(t, json.Unmarshal([]byte(content), &fields))
		for _, name := range removedFields {
			delete(fields, name)
		}
		indented, err := json.MarshalIndent(fields, "", "  ")
		requireNoError(t, err)
		return old.writeFile("variant.json", "\ufeff"+string(indented))
	}
	edited := strings.Replace(old.readFile(path), fmt.Sprintf("%x", auth.HashSecret(publisher)), fmt.Sprintf("%x", auth.HashSecret(forged)), 1)
	successor.startCommand(successor.token, commandLine, writeVariant(edited, "checksum")).requireExit(t, 1, "signature does not match")
	successor.startCommand(successor.token, commandLine, writeVariant(edited, "checksum", "signature")).requireExit(t, 1, "has no signature")
	successor.runCommand(commandLine+" --skip-signature-check --dry-run", writeVariant(old.readFile(path), "signature"))
	successor.runCommand(commandLine, writeVariant(old.readFile(path)))
	successor.requireWriteStatus(publisher, http.StatusOK)
	successor.requireWriteStatus(forged, http.StatusUnauthorized)
}
