package integration

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
)

// interruptOffboarding kills "offboard" at its action number step, before or after the node has served it. Every
// earlier action is served twice. It returns the operator's valid token, and whether the command had that many actions.
func (c *testCluster) interruptOffboarding(token, flags string, step int32, isServed bool) (_ string, isInterrupted bool) {
	var actionCount atomic.Int32
	reached, killed := make(chan struct{}), make(chan struct{})
	defer close(killed)
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.isChange() && actionCount.Add(1) == step {
			if isServed {
				request.sendTo(c, 0)
			}
			close(reached)
			<-killed
			return 0, nil
		}
		if request.isChange() {
			defer request.sendTo(c, 1)
		}
		return request.sendTo(c, 0)
	})
	path := c.getPath(fmt.Sprintf("new-%d-%t.token", step, isServed))
	if step <= 2 {
		flags += " --new-token-file " + path
	} else {
		flags += " --keep-own-token"
	}
	offboard := c.startCommandAt(urls, token, "offboard "+flags)
	select {
	case <-reached:
		requireNoError(c.t, offboard.command.Process.Kill())
		isInterrupted = true
	case <-offboard.exited:
	}
	<-offboard.exited
	if !c.isTokenValid(token) {
		token = strings.TrimSpace(c.readFile(path))
		c.requireValidity(true, token)
	}
	return token, isInterrupted
}

// startLossyAdminProxy loses the first request of each action, and then the first response.
func (c *testCluster) startLossyAdminProxy() string {
	var attemptCount atomic.Int32
	return c.startAdminProxy(func(request adminRequest) (int, []byte) {
		if request.isChange() {
			switch attemptCount.Add(1) % 3 {
			case 1:
				return 0, nil
			case 2:
				request.sendTo(c, 0)
				return 0, nil
			}
		}
		return request.sendTo(c, 0)
	})
}

func TestOffboardingSurvivesAnInterruptionAtEveryStep(t *testing.T) {
	t.Parallel()
	// The actions are the revocation, the first relayout, the review, the key replacement and the second relayout.
	const nodeCount, actionCount = 10, 5
	c := createCluster(t, nodeCount, "--shards", "2")
	var blockedNode *os.Process
	for slot := range nodeCount {
		blockedNode = startProcess(t, "serve", "--config", c.getNodePath(slot, "config.yaml")).command.Process
	}
	for slot := range nodeCount {
		c.waitUntilReady(slot)
	}
	createToken := func(issuer, holder string) string {
		return strings.TrimSpace(c.startCommandAt(c.getAdminURL(0), issuer, "token create --role admin,write --holder", holder).requireExit(t, 0, ""))
	}
	contractor := createToken(c.token, "contractor")
	child, value := createToken(contractor, "deploy-bot"), strings.Repeat("v", 8000)
	requirePut(t, c.getURL(0), c.token, "key", value)
	requireNoError(t, blockedNode.Signal(syscall.SIGSTOP))
	defer func() { _ = blockedNode.Signal(syscall.SIGCONT) }()

	token := c.token
	interruptAt := func(step int32) {
		for _, isServed := range []bool{false, true} {
			var isInterrupted bool
			if token, isInterrupted = c.interruptOffboarding(token, "--holder contractor", step, isServed); !isInterrupted {
				t.Fatalf("offboard exited before action %d", step)
			}
		}
	}
	for step := range int32(actionCount - 1) {
		interruptAt(step + 1)
	}
	offboard := c.startCommandAt(c.startLossyAdminProxy(), token, "offboard --keep-own-token --holder contractor --wait-timeout 4m")
	<-offboard.exited
	offboard.requireExit(t, 2, "peers still accept the old keys of nodes 9")
	requireContains(t, offboard.stderr.String(), "Step 4 of 4", "3 of 3 shards are hidden")
	c.requireValidity(false, c.token, contractor, child)

	requireNoError(t, blockedNode.Signal(syscall.SIGCONT))
	interruptAt(actionCount)
	requireContains(t, c.startCommandAt(c.getAdminURL(0), token, "offboard --keep-own-token --holder contractor").requireExit(t, 0, ""), "Nothing is where it was")
	requireValue(t, c.getURL(0), "key", value)
}

func TestRevocationSurvivesALostResponse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	contractor := c.runCommand("token create --role admin --holder contractor")
	output := c.startCommandAt(c.startLossyAdminProxy(), c.token, "token revoke --holder contractor").requireExit(t, 0, "")
	requireContains(t, output, getTokenID(contractor))
	c.startCommand(c.token, "token revoke --holder misspelled --new-token-file", c.getPath("new.token")).requireExit(t, 1, "no token was held")
	c.startCommand(c.token, "token revoke --holder", contractor).requireExit(t, 1, "no token was held")
	if log := c.readFile(c.getNodePath(0, "audit.log")); strings.Contains(log, contractor) {
		t.Errorf("the audit log has the secret that was passed as --holder:\n%s", log)
	}
}

func TestTokenReplacementSurvivesALostResponse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var isResponseLost atomic.Bool
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		status, body := request.sendTo(c, 0)
		if request.isChange() && !isResponseLost.Swap(true) {
			return 0, nil
		}
		return status, body
	})
	c.startCommandAt(urls, c.token, "token revoke --new-token-file", c.getPath("new.token")).requireExit(t, 0, "")
	c.requireValidity(true, strings.TrimSpace(c.readFile(c.getPath("new.token"))))
	c.requireValidity(false, c.token)
}

func TestPrefixDoesNotCancelTheRelocationOfAllData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requirePut(t, c.getURL(0), c.token, "manifests/a", strings.Repeat("v", 8000))
	c.runCommand("relocation pause")
	cutoff := c.recordCutoff()
	c.runCommand("relocation start --prefix keys/")
	c.runCommand("relocation resume")
	c.runCommand("exposure --wait --cutoff", cutoff)
}
