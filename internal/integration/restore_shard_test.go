package integration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// selectLostNodes returns a majority of a data shard's group that leaves every other shard its majority.
func selectLostNodes(t *testing.T, status adminapi.ClusterStatus) (wire.ShardID, []wire.NodeID) {
	for _, shard := range status.Shards[1:] {
		majority := len(shard.Members)/2 + 1
		for first := range len(shard.Members) - majority + 1 {
			lost := shard.Members[first : first+majority]
			if !slices.ContainsFunc(status.Shards, func(other adminapi.ShardStatus) bool {
				remaining := slices.DeleteFunc(slices.Clone(other.Members), func(id wire.NodeID) bool { return slices.Contains(lost, id) })
				return other.Shard != shard.Shard && len(remaining) < majority
			}) {
				return shard.Shard, lost
			}
		}
	}
	t.Fatal("no shard can be lost alone")
	return 0, nil
}

func TestLostShardIsRestoredAlone(t *testing.T) {
	t.Parallel()
	const nodeCount, keyCount = 26, 400
	basePort := 24000
	for !arePortsFree(basePort, 3*nodeCount) {
		basePort += 100
	}
	directory := t.TempDir()
	clusterPath, backupPath, inputPath := filepath.Join(directory, "dev", "cluster.json"), filepath.Join(directory, "backup"), filepath.Join(directory, "input")
	startProcess(t, "dev", "--nodes", fmt.Sprint(nodeCount), "--data-dir", filepath.Dir(clusterPath), "--base-port", fmt.Sprint(basePort), "--epoch", "1h")
	var cluster struct {
		Token string
		Nodes []struct {
			URL string
			PID int
		}
	}
	waitUntil(t, "the cluster serves", func() bool {
		content, err := os.ReadFile(clusterPath)
		return err == nil && json.Unmarshal(content, &cluster) == nil
	})
	start := func(format string, arguments ...any) *process {
		return startProcess(t, append(strings.Fields(fmt.Sprintf(format, arguments...)), "--cluster", clusterPath)...)
	}
	var input strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&input, `{"key":"k%d","value":"%0200d"}`+"\n", index, index)
	}
	requireNoError(t, os.WriteFile(inputPath, []byte(input.String()), 0o600))
	start("import %s", inputPath).requireExit(t, 0, "")
	importID := strings.TrimSpace(start("import start").requireExit(t, 0, ""))
	start("import %s --id %s --part 1/2", inputPath, importID).requireExit(t, 0, "")
	start("backup create %s", backupPath).requireExit(t, 0, "")
	var status adminapi.ClusterStatus
	requireNoError(t, json.Unmarshal([]byte(start("status --json").requireExit(t, 0, "")), &status))
	shard, lost := selectLostNodes(t, status)
	restore := fmt.Sprintf("backup restore %s --shard %d --accept-data-loss", backupPath, shard)
	start("%s", restore).requireExit(t, 1, "is not lost")
	start("backup restore %s --shard 0 --accept-data-loss", backupPath).requireExit(t, 1, "system shard")
	changedIndex := 0
	for wire.GetShard(fmt.Sprint("k", changedIndex), status.ShardCount) != shard {
		changedIndex++
	}
	start("delete k%d", changedIndex).requireExit(t, 0, "")
	expected := strings.Replace(input.String(), fmt.Sprintf(`{"key":"k%d","value":"%0200d"}`+"\n", changedIndex, changedIndex), "", 1)
	// The entry of this second command tells a majority that the deletion is committed. It changes no key, so none is undecided.
	start("delete k%d --if-version 1", changedIndex).requireExit(t, 4, "")
	for _, id := range lost {
		requireNoError(t, syscall.Kill(cluster.Nodes[id].PID, syscall.SIGKILL))
	}
	// A frozen cluster refuses the restore, so this must not wait for the lost shard.
	start("cluster unfreeze").requireExit(t, 0, "")
	start("backup restore %s --shard %d", backupPath, shard).requireExit(t, 1, "--accept-data-loss")
	start("%s", restore).requireExit(t, 1, "still in the roster")
	remove := fmt.Sprintf("node remove %s --lost-shard %d", strings.Trim(fmt.Sprint(lost), "[]"), shard)
	start("%s", remove).requireExit(t, 1, "--accept-data-loss")
	responder := startPublicResponder(t, cluster.Nodes[lost[0]].URL)
	start("%s --accept-data-loss", remove).requireExit(t, 2, fmt.Sprintf("nodes %d are running", lost[0]))
	responder.Close()
	start("%s --accept-data-loss", remove).requireExit(t, 0, "Removed nodes")

	// A node outside the lost group may have a newer state too.
	silent := wire.NodeID(0)
	for slices.Contains(status.Shards[shard].Members, silent) {
		silent++
	}
	requireNoError(t, syscall.Kill(cluster.Nodes[silent].PID, syscall.SIGSTOP))
	start("%s", restore).requireExit(t, 1, fmt.Sprint("--without-nodes ", silent))
	start("backup restore %s --without-nodes %d", backupPath, silent).requireExit(t, 1, "needs --shard")

	// An interrupted restore leaves the shard closed, and the same command completes it.
	interrupted := start("%s --rate 1 --without-nodes %d", restore, silent)
	waitUntil(t, "the shard is restoring", func() bool { return strings.Contains(start("status").requireExit(t, 0, ""), "restoring") })
	requireNoError(t, interrupted.command.Process.Kill())
	requireNoError(t, syscall.Kill(cluster.Nodes[silent].PID, syscall.SIGCONT))
	survivor, lastIndex := wire.NodeID(0), keyCount-1
	for slices.Contains(lost, survivor) {
		survivor++
	}
	for wire.GetShard(fmt.Sprint("k", lastIndex), status.ShardCount) != shard {
		lastIndex--
	}
	if code, body := sendRequest(http.MethodGet, fmt.Sprint(cluster.Nodes[survivor].URL, "/v1/kv/k", lastIndex), "", ""); code != http.StatusServiceUnavailable {
		t.Fatalf("a read during the restore returned %d: %s", code, body)
	}
	interruptedID := uuid.Must(uuid.NewV7())
	requireContains(t, start("%s", restore).requireExit(t, 0, ""), "Kept the newest committed state")
	// A request that the interrupted run left in the network must not take effect in the open shard.
	start("put k%d late --write-id %s", lastIndex, interruptedID).requireExit(t, 6, "HTTP 410")
	start("status --check").requireExit(t, 0, "")
	exported := start("export").requireExit(t, 0, "")
	if !slices.Equal(slices.Sorted(strings.Lines(exported)), slices.Sorted(strings.Lines(expected))) {
		t.Fatalf("the export has %d lines, and differs from the %d of the input", strings.Count(exported, "\n"), keyCount)
	}
	start("get k%d", lastIndex).requireExit(t, 0, "")
	if code, body := sendRequest(http.MethodPut, fmt.Sprint(cluster.Nodes[survivor].URL, "/v1/kv/k", lastIndex), cluster.Token, "plain"); code != http.StatusOK {
		t.Errorf("a write without an ID of an unchanged key returned %d: %s", code, body)
	}
	start("put k%d new", lastIndex).requireExit(t, 0, "")

	// The reset shard cannot tell these from requests that started before it lost its state.
	lastKey, survivorURL := fmt.Sprint("k", lastIndex), cluster.Nodes[survivor].URL
	if code, body := sendRequest(http.MethodPut, survivorURL+"/v1/kv/"+lastKey, cluster.Token, "copy"); code != http.StatusPreconditionRequired {
		t.Errorf("a write without an ID returned %d: %s", code, body)
	}
	start("import %s --id %s --part 2/2", inputPath, importID).requireExit(t, 1, "reset")
	start("import %s --id %s --part 1/2", inputPath, importID).requireExit(t, 1, "reset")
	start("import finish %s", importID).requireExit(t, 1, "reset")
	requireValue(t, survivorURL, lastKey, "new")
	importID = strings.TrimSpace(start("import start").requireExit(t, 0, ""))
	start("import %s --id %s --part 1/2", inputPath, importID).requireExit(t, 0, "")
	start("import %s --id %s --part 2/2", inputPath, importID).requireExit(t, 0, "")
	start("import finish %s", importID).requireExit(t, 0, "")
	requireValue(t, survivorURL, lastKey, fmt.Sprintf("%0200d", lastIndex))
}
