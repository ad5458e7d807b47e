package integration

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestReplacementFailsIfItsNewNodeIsRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	replace := c.startCommand(c.token, "node replace 3 --roster", c.writeFile("new.yaml", c.initializeNode(4)), "--output", c.getPath("cluster.yaml"))
	waitUntil(t, "node 4 is in the roster", func() bool { return strings.Contains(c.runCommand("node list"), "joining") })
	c.runCommand("node remove 4")
	waitUntil(t, "the replacement has ended", replace.hasExited)
	if list := c.runCommand("node list"); replace.command.ProcessState.Success() || strings.Count(list, "active") != 4 {
		t.Fatalf("node replace ended with %v, and the roster is:\n%s", replace.command.ProcessState, list)
	}
}

func TestNodeIsRemovedWhileShardsAreRestoring(t *testing.T) {
	t.Parallel()
	_, _, path := startBackedUpCluster(t)
	target := startBulkCluster(t, 4)
	target.interruptCommand("backup", "restore", path)
	target.requireRun(0, "restoring", "status")
	target.requireRun(0, "", "node", "remove", "3", "--wait-timeout", "50s")
}

func TestConcurrentReplacementsKeepTheLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	var rosters []string
	for slot := 2; slot < 5; slot++ {
		// The running node keeps its directory, and the entry of its replacement differs only in the key.
		keyPattern := regexp.MustCompile(`public_key: \S+`)
		entry := keyPattern.ReplaceAllString(c.readFile(c.getNodePath(slot, "roster-entry.yaml")), "public_key: "+hex.EncodeToString(drawPublicKey(t)))
		rosters = append(rosters, c.writeFile(fmt.Sprintf("new-%d.yaml", slot), entry))
	}
	c.runCommand("node ok-to-stop --wait --reserve 0 0")
	c.runCommand("node ok-to-stop --wait --reserve 0 2")
	var commands []*process
	for index, roster := range rosters {
		commands = append(commands, c.startCommand(c.token, fmt.Sprintf("node replace %d --wait-timeout 5s --roster", index+2), roster, "--output", roster+".cluster"))
	}
	for _, command := range commands {
		waitUntil(t, "node replace has ended", command.hasExited)
	}
	if list := c.runCommand("node list --json"); strings.Count(list, `"join"`) != 1 {
		t.Fatalf("expected one replacement, got %s", list)
	}
}

func drawPublicKey(t *testing.T) ed25519.PublicKey {
	publicKey, _, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	return publicKey
}
