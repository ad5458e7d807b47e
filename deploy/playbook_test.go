package deploy_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// restartPlaybook runs the tasks of one restart with a stub program, and fails unless the node is ready.
const restartPlaybook = `
- hosts: localhost
  gather_facts: false
  vars:
    settings: {installed_program: "{{ playbook_dir }}/shiftkv", restart_command: "true", become: false, ready_attempts: 1}
    identity: {node_id: 0}
    awaits_readiness: true
  tasks:
    - ansible.builtin.include_tasks: "{{ tasks_file }}"
    - ansible.builtin.assert: {that: readiness.status == 200}
`

func TestPlaybookTrustsTheCAFileOfTheCommandLine(t *testing.T) {
	if _, err := exec.LookPath("ansible-playbook"); err != nil {
		t.Skip("needs ansible-playbook")
	}
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	directory := t.TempDir()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, content := range map[string][]byte{"ca.pem": certificate, "restart.yaml": []byte(restartPlaybook), "shiftkv.next": nil} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	tasksPath, err := filepath.Abs("ansible/tasks/restart_node.yaml")
	requireNoError(t, err)

	command := exec.Command("ansible-playbook", "restart.yaml", "-e", "tasks_file="+tasksPath, "-e", "shiftkv_public_url="+server.URL)
	command.Dir = directory
	command.Env = append(os.Environ(), "SHIFTKV_CA_FILE=ca.pem", "LC_ALL=C.UTF-8", "ANSIBLE_HOME="+directory, "ANSIBLE_REMOTE_TMP="+directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ansible-playbook: %v\n%s", err, output)
	}
}
