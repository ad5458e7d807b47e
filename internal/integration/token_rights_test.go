package integration

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// startDataCommand runs a command with token against the public URL of the first node. It splits commandLine at spaces.
func (c *testCluster) startDataCommand(token, commandLine string) *process {
	return startProcess(c.t, append(strings.Fields(commandLine), "--endpoints", c.getURL(0), "--token-file", c.writeFile(token+".token", token))...)
}

func (c *testCluster) newClientAt(token string, slots ...int) *client.Client {
	config := client.Config{Token: token}
	for _, slot := range slots {
		config.Endpoints = append(config.Endpoints, c.getURL(slot))
	}
	store, err := client.New(config)
	requireNoError(c.t, err)
	c.t.Cleanup(store.Close)
	return store
}

func TestTokenWithSeveralPrefixesCoversExactlyThose(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	token := c.runCommand("token create --role write,admin --holder group --prefix c.example --prefix a.example/ --prefix a.example/sub/")
	requireContains(t, c.runCommand("token list"), `["a.example/" "c.example/"]`)
	for key, isCovered := range map[string]bool{"a.example/1": true, "b.example/1": false, "c.example/1": true, "c.example.uk/1": false, "d/1": false} {
		requirePut(t, c.getURL(0), c.token, key, "v")
		if status, body := sendRequest(http.MethodPut, c.getURL(0)+"/v1/kv/"+key, token, "w"); (status == http.StatusOK) != isCovered {
			t.Errorf("PUT %s returned %d: %s", key, status, body)
		}
	}
	for commandLine, expected := range map[string]string{"list": "a.example/1\nc.example/1\n", "list c": "c.example/1\n"} {
		if listed := c.startDataCommand(token, commandLine).requireExit(t, 0, ""); listed != expected {
			t.Errorf("%s printed %q, expected %q", commandLine, listed, expected)
		}
	}
	c.startDataCommand(token, "list b").requireExit(t, 1, "prefix")
	exported := c.startDataCommand(token, "export").requireExit(t, 0, "")
	if requireContains(t, exported, "a.example/1", "c.example/1"); strings.Count(exported, "\n") != 2 {
		t.Errorf("expected two keys in the export:\n%s", exported)
	}
	c.startDataCommand(token, "import "+c.writeFile("inside.jsonl", strings.ReplaceAll(exported, `"w"`, `"x"`))).requireExit(t, 0, "")
	requireValue(t, c.getURL(0), "c.example/1", "x")
	c.startDataCommand(token, "import "+c.writeFile("outside.jsonl", `{"key": "b.example/1", "value": "x"}`)).requireExit(t, 1, "outside the token's prefixes")
	c.startDataCommand(token, "backup create "+c.getPath("partial.backup")).requireExit(t, 1, "limited to the prefix")

	c.startCommand(token, "token create --role write --prefix a.example/x/ --prefix c.example/y/").requireExit(t, 0, "")
	c.startCommand(token, "token create --role write --prefix a.example/x/ --prefix b.example/").requireExit(t, 1, "each prefix must start")
	c.startCommand(c.token, "token create --role write --prefix a.example/ --prefix=").requireExit(t, 1, "one of several prefixes is empty")
	c.runCommand("token create --role write --file " + c.writeFile("tokens.csv", "holder,prefix,prefix\nwider,a.example/,z.example/\n"))
	if list := c.startCommand(token, "token list").requireExit(t, 0, ""); strings.Contains(list, "wider") {
		t.Errorf("the token lists one that it covers only in part:\n%s", list)
	}
	c.startCommand(token, "token revoke --holder wider").requireExit(t, 1, "outside the prefix")
}

func TestCreateOnlyTokenChangesNoExistingKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	token := c.runCommand("token create --role write,admin --holder cms --create-only")
	requirePut(t, c.getURL(0), c.token, "existing", "original")
	for method, expected := range map[string]int{http.MethodPut: http.StatusPreconditionFailed, http.MethodDelete: http.StatusForbidden} {
		if status, body := sendRequest(method, c.getURL(1)+"/v1/kv/existing", token, "forged"); status != expected || !strings.Contains(body, "create-only") {
			t.Errorf("%s returned %d, expected %d: %s", method, status, expected, body)
		}
	}
	input := c.writeFile("keys.jsonl", `{"key": "existing", "value": "forged"}`+"\n"+`{"key": "imported", "value": "new"}`)
	c.startDataCommand(token, "import "+input).requireExit(t, 1, "--if-absent")
	c.startDataCommand(token, "import --if-absent "+input).requireExit(t, 0, "")
	requireValue(t, c.getURL(0), "imported", "new")
	backup := c.getPath("cluster.backup")
	c.startDataCommand(c.token, "backup create "+backup).requireExit(t, 0, "")
	requirePut(t, c.getURL(0), c.token, "existing", "corrected")
	c.startDataCommand(token, "backup restore --overwrite "+backup).requireExit(t, 1, "restriction to new keys")
	requireValue(t, c.getURL(0), "existing", "corrected")
	c.startCommand(token, "token create --role write").requireExit(t, 1, "must be create-only")
	c.startCommand(token, "token create --role write --create-only").requireExit(t, 0, "")

	// Writes and imports race for each key, and exactly one of them may store it.
	stores := []*client.Client{c.newClientAt(token, 0), c.newClientAt(token, 1), c.newClientAt(token, 2)}
	for round := range 10 {
		key, winners := fmt.Sprint("raced/", round), make(chan string, 12)
		var writers sync.WaitGroup
		for writer := range cap(winners) {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
				defer cancel()
				if isStored, err := createKey(ctx, stores[writer%3], key, fmt.Sprint(writer), round%2 == 0 && writer%2 == 0); err != nil {
					t.Errorf("writer %d of %s: %v", writer, key, err)
				} else if isStored {
					winners <- fmt.Sprint(writer)
				}
			})
		}
		if writers.Wait(); len(winners) != 1 {
			t.Fatalf("%d writers stored %s, expected 1", len(winners), key)
		}
		requireValue(t, c.getURL(0), key, <-winners)
	}
}

func TestCreateOnlyTokenCannotReviveADeletedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	token := c.runCommand("token create --role write --holder cms --prefix a/ --prefix news/ --create-only")
	requirePut(t, c.getURL(0), token, "news/article", "genuine")
	backup := c.getPath("cluster.backup")
	c.runDataCommand("backup create " + backup)
	c.runDataCommand("backup restore --overwrite " + backup)
	c.nodes[0].stop(t)
	c.startNode(0)
	c.waitUntilReady(0)
	tokenID := wire.GetTokenID(sha256.Sum256([]byte(token)))
	c.startDataCommand(c.token, "delete news/article").requireExit(t, 5, "create-only token "+tokenID)
	if status, body := sendRequest(http.MethodPut, c.getURL(0)+"/v1/kv/news/article", token, "forged"); status != http.StatusPreconditionFailed {
		t.Errorf("PUT returned %d, expected 412: %s", status, body)
	}
	c.startDataCommand(token, "delete --allow-recreation news/article").requireExit(t, 5, "cannot delete")
	c.runDataCommand("delete newsletter")

	for _, commandLine := range []string{
		"delete --allow-recreation news/added",
		"backup restore --delete-extra-keys " + backup,
		"backup restore --delete-extra-keys --prefix news/ " + backup,
	} {
		requirePut(t, c.getURL(0), token, "news/added", commandLine)
		c.runDataCommand(commandLine)
		c.waitForStatus(c.getURL(0)+"/v1/kv/news/added", http.StatusNotFound)
	}
	requireValue(t, c.getURL(0), "news/article", "genuine")
	c.runCommand("token revoke --holder cms")
	c.runDataCommand("delete news/article")
}

func createKey(ctx context.Context, store *client.Client, key, value string, usesImport bool) (isStored bool, _ error) {
	if usesImport {
		result, err := store.Import(ctx, []client.Entry{{Key: key, Value: []byte(value)}}, client.ImportOptions{IfAbsent: true})
		return result.StoredCount == 1, err
	}
	_, err := store.Put(ctx, key, []byte(value))
	if errors.Is(err, client.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}
