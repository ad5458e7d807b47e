package deploy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// stubProgram is both the command line and the program to install. STOP_OBSTACLE, unless empty, refuses every stop.
// The status fails if the file "unavailable" is beside the program, and the roster if "no-system-shard" is.
const stubProgram = `#!/bin/sh
case "$1 $2" in
"status --json") [ ! -e "$(dirname "$0")/unavailable" ] && echo "$STATUS" ;;
"version --json") echo '{"oldest_format": 1, "newest_format": 1}' ;;
"node list") [ ! -e "$(dirname "$0")/no-system-shard" ] && echo "$ROSTER" ;;
"node ok-to-stop")
	if [ -n "$STOP_OBSTACLE" ]; then echo refused >>"$EVENTS_FILE"; exit 2; fi
	for ids; do :; done
	echo "$ids" | tr , '\n' ;;
*) exit 1 ;;
esac
`

// stubInventory has one host for each node. The first restart records the hosts of its play, and ends the playbook.
const stubInventory = `[shiftkv]
node[0:4]

[shiftkv:vars]
ansible_connection=local
ansible_python_interpreter={{ ansible_playbook_python }}
shiftkv_become=false
shiftkv_command={{ inventory_dir }}/shiftkv
shiftkv_program={{ inventory_dir }}/shiftkv
shiftkv_data_directory={{ inventory_dir }}/{{ inventory_hostname }}
shiftkv_installed_program={{ shiftkv_data_directory }}/shiftkv
shiftkv_pid_command=echo 0
shiftkv_restart_command=echo {{ ansible_play_hosts_all | sort | join(',') }} >>"$EVENTS_FILE"; exit 1
`

// runUpgradeUntilFirstEvent returns "refused" if stopObstacle ended the playbook, and otherwise the hosts among which
// it chose its first restart.
func runUpgradeUntilFirstEvent(t *testing.T, health []adminapi.NodeHealth, hosts, stopObstacle string) string {
	event, output := runStubUpgrade(t, health, "localhost,"+hosts, stopObstacle, func(string) {})
	if event == "" {
		t.Fatalf("ansible-playbook ended before a refusal or restart:\n%s", output)
	}
	return event
}

// runStubUpgrade runs upgrade.yaml on hosts, whose nodes have health, after prepareFiles has changed the stub's
// directory. event is the first line of EVENTS_FILE, or empty.
func runStubUpgrade(t *testing.T, health []adminapi.NodeHealth, hosts, stopObstacle string, prepareFiles func(directory string)) (event string, output []byte) {
	if _, err := exec.LookPath("ansible-playbook"); err != nil {
		t.Skip("needs ansible-playbook")
	}
	directory := t.TempDir()
	var nodes []map[string]any
	for _, node := range health {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if !node.IsReady {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer server.Close()
		nodes = append(nodes, map[string]any{"id": node.ID, "public_url": server.URL, "is_ready": node.IsReady, "health": node})
		dataDirectory := filepath.Join(directory, fmt.Sprint("node", node.ID))
		requireNoError(t, os.Mkdir(dataDirectory, 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(dataDirectory, "IDENTITY"), fmt.Appendf(nil, `{"cluster_id": "cluster", "node_id": %d}`+"\n", node.ID), 0o600))
	}
	roster, err := json.Marshal(map[string]any{"nodes": nodes})
	requireNoError(t, err)
	status, err := json.Marshal(adminapi.ClusterStatus{ClusterID: "cluster", ActiveFormat: 1, NodeHealth: health})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "shiftkv"), []byte(stubProgram), 0o700))
	inventoryPath, eventsPath := filepath.Join(directory, "inventory.ini"), filepath.Join(directory, "events")
	requireNoError(t, os.WriteFile(inventoryPath, []byte(stubInventory), 0o600))

	command := exec.Command("ansible-playbook", "upgrade.yaml", "-i", inventoryPath, "--limit", hosts, "-e", "shiftkv_program="+directory+"/shiftkv", "-e", "shiftkv_command="+directory+"/shiftkv")
	command.Dir = "ansible"
	command.Env = append(os.Environ(), "LC_ALL=C.UTF-8", "ANSIBLE_HOME="+directory, "ANSIBLE_REMOTE_TMP="+directory,
		"STATUS="+string(status), "ROSTER="+string(roster), "STOP_OBSTACLE="+stopObstacle, "EVENTS_FILE="+eventsPath)
	requireNoError(t, os.WriteFile(eventsPath, nil, 0o600))
	prepareFiles(directory)
	output, _ = command.CombinedOutput() // Every event ends the playbook with an error.
	events, err := os.ReadFile(eventsPath)
	requireNoError(t, err)
	event, _, _ = strings.Cut(string(events), "\n")
	return event, output
}

func listHealthyNodes() (health []adminapi.NodeHealth) {
	for id := range wire.NodeID(5) {
		health = append(health, adminapi.NodeHealth{ID: id, IsReachable: true, IsReady: true})
	}
	return health
}

func TestPlaybookStartsStoppedNodesThatAGroupNeeds(t *testing.T) {
	t.Parallel()
	members, health := []wire.NodeID{0, 1, 2, 3, 4}, listHealthyNodes()
	health[3], health[4] = adminapi.NodeHealth{ID: 3}, adminapi.NodeHealth{ID: 4}
	shard := adminapi.ShardStatus{IsAvailable: true, Members: members, ActiveMembers: members[:3], RollbackLimit: 1}
	status := adminapi.ClusterStatus{NodeCount: len(health), NodeHealth: health, Shards: []adminapi.ShardStatus{shard}}
	verdict := safety.EvaluateStop(status, adminapi.StopCheck{IDs: members[3:], SelectsBatch: true})
	if runUpgradeUntilFirstEvent(t, health, "node3,node4", verdict.Obstacle) == "refused" {
		t.Error("the playbook started neither stopped node: " + verdict.Obstacle)
	}
}

// The stub's pid_command finds no process, as a wrong one would.
func TestPlaybookRestartsNoReachableNodeWithoutAnApproval(t *testing.T) {
	t.Parallel()
	health := listHealthyNodes()
	health[4].IsReady = false
	if event := runUpgradeUntilFirstEvent(t, health, "node4", "an obstacle"); event != "refused" {
		t.Errorf("the playbook restarted %s, expected a refusal", event)
	}
}

// The order within a play is random, so the unready node comes first only if its play has no healthy node.
func TestPlaybookRestartsAnUnreadyNodeFirst(t *testing.T) {
	t.Parallel()
	health := listHealthyNodes()
	health[4].IsReady = false
	if hosts := runUpgradeUntilFirstEvent(t, health, "node3,node4", ""); hosts != "node4" {
		t.Errorf("the playbook chose its first restart among %s, expected only the unready node4", hosts)
	}
}

// The stub's pid_command finds no process, so only the lock tells a serving node from a stopped one.
func TestPlaybookStartsOnlyUnlockedNodesWhileTheClusterDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for isLocked, expected := range map[bool]string{false: "node4", true: ""} {
		event, output := runStubUpgrade(t, listHealthyNodes(), "localhost,node4", "an obstacle", func(directory string) {
			requireNoError(t, os.WriteFile(filepath.Join(directory, "unavailable"), nil, 0o600))
			requireNoError(t, os.Mkdir(filepath.Join(directory, "node4", "pebble"), 0o700))
			lock, err := vfs.Default.Lock(filepath.Join(directory, "node4", "pebble", "LOCK"))
			requireNoError(t, err)
			if isLocked {
				t.Cleanup(func() { requireNoError(t, lock.Close()) })
			} else {
				requireNoError(t, lock.Close())
			}
		})
		if event != expected {
			t.Errorf("isLocked=%t: got the event %q, expected %q:\n%s", isLocked, event, expected, output)
		}
	}
}

func TestPlaybookStartsANodeWithoutAnIdentityOnlyIfOneIsUnreachable(t *testing.T) {
	t.Parallel()
	for isReachable, expected := range map[bool]string{false: "node4", true: ""} {
		health := listHealthyNodes()
		health[4].IsReachable = isReachable
		event, output := runStubUpgrade(t, health, "localhost,node4", "an obstacle", func(directory string) {
			requireNoError(t, os.Remove(filepath.Join(directory, "node4", "IDENTITY")))
			requireNoError(t, os.WriteFile(filepath.Join(directory, "no-system-shard"), nil, 0o600))
		})
		if event != expected {
			t.Errorf("isReachable=%t: got the event %q, expected %q:\n%s", isReachable, event, expected, output)
		}
	}
}

func TestPlaybookStartsNoNodeIfItsTokenIsRefused(t *testing.T) {
	t.Parallel()
	event, output := runStubUpgrade(t, listHealthyNodes(), "localhost,node4", "an obstacle", func(directory string) {
		refusingProgram := strings.Replace(stubProgram, `"status --json")`, `"status --json") echo "HTTP 401" >&2; exit 1;`, 1)
		requireNoError(t, os.WriteFile(filepath.Join(directory, "shiftkv"), []byte(refusingProgram), 0o700))
		requireNoError(t, os.Mkdir(filepath.Join(directory, "node4", "pebble"), 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, "node4", "pebble", "LOCK"), nil, 0o600))
	})
	if event != "" || !strings.Contains(string(output), "another reason than an outage") {
		t.Errorf("got the event %q, expected none, and a message on the failed request:\n%s", event, output)
	}
}

func TestPlaybookStartsNoNodeIfItsLimitSkipsTheRequestForTheStatus(t *testing.T) {
	t.Parallel()
	event, output := runStubUpgrade(t, listHealthyNodes(), "node4", "an obstacle", func(string) {})
	if event != "" || !strings.Contains(string(output), "Add localhost to --limit") {
		t.Errorf("got the event %q, expected none, and a message on --limit:\n%s", event, output)
	}
}
