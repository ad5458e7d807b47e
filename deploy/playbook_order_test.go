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

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

// stubProgram is both the command line and the program to install. STOP_OBSTACLE, unless empty, refuses every stop.
const stubProgram = `#!/bin/sh
case "$1 $2" in
"status --json") echo '{"cluster_id": "cluster", "active_format": 1}' ;;
"version --json") echo '{"oldest_format": 1, "newest_format": 1}' ;;
"node list") echo "$ROSTER" ;;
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

// runUpgradeUntilFirstEvent runs upgrade.yaml on hosts, whose nodes have health. It returns "refused" if stopObstacle
// ended it, and otherwise the hosts among which the playbook chose its first restart.
func runUpgradeUntilFirstEvent(t *testing.T, health []adminapi.NodeHealth, hosts, stopObstacle string) string {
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
	requireNoError(t, os.WriteFile(filepath.Join(directory, "shiftkv"), []byte(stubProgram), 0o700))
	inventoryPath, eventsPath := filepath.Join(directory, "inventory.ini"), filepath.Join(directory, "events")
	requireNoError(t, os.WriteFile(inventoryPath, []byte(stubInventory), 0o600))

	command := exec.Command("ansible-playbook", "upgrade.yaml", "-i", inventoryPath, "--limit", "localhost,"+hosts, "-e", "shiftkv_program="+directory+"/shiftkv", "-e", "shiftkv_command="+directory+"/shiftkv")
	command.Dir = "ansible"
	command.Env = append(os.Environ(), "LC_ALL=C.UTF-8", "ANSIBLE_HOME="+directory, "ANSIBLE_REMOTE_TMP="+directory,
		"ROSTER="+string(roster), "STOP_OBSTACLE="+stopObstacle, "EVENTS_FILE="+eventsPath)
	output, runErr := command.CombinedOutput()
	events, err := os.ReadFile(eventsPath)
	if err != nil {
		t.Fatalf("ansible-playbook ended before a refusal or restart: %v\n%s", runErr, output)
	}
	event, _, _ := strings.Cut(string(events), "\n")
	return event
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
