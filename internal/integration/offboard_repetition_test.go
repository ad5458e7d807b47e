package integration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func getAdminDocument[Document any](c *testCluster, token, target string) (document Document) {
	waitUntil(c.t, target+" answers", func() bool {
		status, body := sendRequest(http.MethodGet, c.getAdminURL(0)+target, token, "")
		return status == http.StatusOK && json.Unmarshal([]byte(body), &document) == nil
	})
	return document
}

// insiderKnowledge is what a person can copy before their offboarding, other than tokens.
type insiderKnowledge struct {
	roster adminapi.Roster
	status adminapi.ClusterStatus
	layout adminapi.Layout
}

func (c *testCluster) readInsiderKnowledge(token string) insiderKnowledge {
	return insiderKnowledge{
		getAdminDocument[adminapi.Roster](c, token, adminapi.RosterPath), getAdminDocument[adminapi.ClusterStatus](c, token, adminapi.StatusPath),
		getAdminDocument[adminapi.Layout](c, token, adminapi.LayoutPath+"?shard=1"),
	}
}

func (before insiderKnowledge) requireOutdated(t *testing.T, after insiderKnowledge) {
	t.Helper()
	for index, node := range after.roster.Nodes {
		if len(node.PublicKeys) != 1 || slices.Contains(before.roster.Nodes[index].PublicKeys, node.PublicKeys[0]) {
			t.Errorf("node %d still has an old key", node.ID)
		}
	}
	for index, shard := range after.status.Shards {
		if shard.Epoch <= before.status.Shards[index].Epoch {
			t.Errorf("shard %d is still in epoch %d", index, shard.Epoch)
		}
	}
	if placedAt := after.layout.Entries[0].PlacedAt; !placedAt.After(before.layout.Entries[0].PlacedAt) {
		t.Errorf("the value still has its placement of %v", placedAt)
	}
}

// killOffboardingAfter kills "offboard" before it gets the response to its action number step, or to its first poll of
// the status if it has fewer actions. Every action is served twice, and beforeAction runs first.
func (c *testCluster) killOffboardingAfter(step int32, token, flags string, beforeAction func(number int32)) {
	var actionCount atomic.Int32
	reached, killed := make(chan struct{}), make(chan struct{})
	defer close(killed)
	offboard := c.startCommandAt(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.isChange() {
			beforeAction(actionCount.Load() + 1)
		}
		status, body := request.sendTo(c, 0)
		// The command repeats an attempt that fails, as one can while the blocked node leads the system shard.
		isCompletedAction := request.isChange() && status == http.StatusOK
		if isCompletedAction {
			request.sendTo(c, 1)
		}
		if isCompletedAction && actionCount.Add(1) == step || request.target == adminapi.StatusPath {
			close(reached)
			<-killed
		}
		return status, body
	}), token, "offboard "+flags)
	select {
	case <-reached:
		requireNoError(c.t, offboard.command.Process.Kill())
		<-offboard.exited
	case <-offboard.exited:
		c.t.Fatalf("offboard exited before step %d:\n%s", step, offboard.stderr.String())
	}
}

// A blocked node holds the key replacement for a minute, which TestOffboardingSurvivesAnInterruptionAtEveryStep
// covers. So for the later steps, the block starts after it.
func TestRepetitionCompletesEachInterruptedOffboarding(t *testing.T) {
	t.Parallel()
	const nodeCount, rekeyStep, lastStep = 10, 4, 6
	c := createCluster(t, nodeCount, "--shards", "1")
	var blockedNode *process
	for slot := range nodeCount {
		blockedNode = startProcess(t, "serve", "--config", c.getNodePath(slot, "config.yaml"))
	}
	defer func() { _ = blockedNode.command.Process.Signal(syscall.SIGCONT) }()
	for slot := range nodeCount {
		c.waitUntilReady(slot)
	}
	createToken := func(issuer, holder string) string {
		return strings.TrimSpace(c.startCommandAt(c.getAdminURL(0), issuer, "token create --role admin,write --holder", holder).requireExit(t, 0, ""))
	}
	token, value := c.token, strings.Repeat("v", 8000)
	requirePut(t, c.getURL(0), token, "key", value)
	for step := int32(1); step <= lastStep; step++ {
		contractor := createToken(token, "contractor")
		child, knowledge, path := createToken(contractor, "deploy-bot"), c.readInsiderKnowledge(contractor), c.getPath(fmt.Sprintf("new-%d.token", step))
		c.killOffboardingAfter(step, token, "--holder contractor --new-token-file "+path, func(number int32) {
			if step <= rekeyStep || number > rekeyStep {
				_ = blockedNode.command.Process.Signal(syscall.SIGSTOP) // SIGCONT below reports a process that has exited.
			}
		})
		c.requireValidity(false, token, contractor, child)
		token = strings.TrimSpace(c.readFile(path))
		c.requireValidity(true, token)
		requireNoError(t, blockedNode.command.Process.Signal(syscall.SIGCONT))
		c.startCommandAt(c.startLossyAdminProxy(), token, "offboard --keep-own-token --holder contractor").requireExit(t, 0, "")
		c.requireValidity(false, contractor, child)
		knowledge.requireOutdated(t, c.readInsiderKnowledge(token))
		requireValue(t, c.getURL(0), "key", value)
	}
}
