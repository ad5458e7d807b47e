//go:build !nextformat

package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// playbookNodeCount lets one node restart while another is down.
const playbookNodeCount = 9

// restartScript stands for "systemctl restart". It takes the directory of a node, and appends to its file of starts.
const restartScript = `#!/bin/sh
cd "$1"
pid=$(cat pid 2>/dev/null) && kill "$pid" 2>/dev/null
while [ -e "/proc/$pid/exe" ]; do sleep 0.05; done
setsid -f sh -c 'echo $$ >pid; echo $$ >>starts; exec ./shiftkv serve --config config.yaml' >>log 2>&1 </dev/null
`

// playbookCluster has nodes that outlive their starter, and a program file for each.
type playbookCluster struct {
	*testCluster
	// unreachableSlot, unless negative, has an SSH client that fails to connect.
	unreachableSlot int
}

func (c *playbookCluster) writeScript(name, content string) string {
	requireNoError(c.t, os.WriteFile(c.getPath(name), []byte(content), 0o700))
	return c.getPath(name)
}

func startPlaybookCluster(t *testing.T, program string) *playbookCluster {
	c := &playbookCluster{testCluster: createCluster(t, playbookNodeCount), unreachableSlot: -1}
	restartPath := c.writeScript("restart", restartScript)
	c.writeScript("unreachable-ssh", "#!/bin/sh\nexit 255\n")
	for slot := range playbookNodeCount {
		requireNoError(t, os.Link(program, c.getNodePath(slot, "shiftkv")))
		requireNoError(t, exec.Command("sh", restartPath, c.getNodePath(slot, "")).Run())
		t.Cleanup(func() { c.signalNode(slot, syscall.SIGKILL) })
	}
	for slot := range playbookNodeCount {
		c.waitUntilReady(slot)
	}
	return c
}

func (c *playbookCluster) signalNode(slot int, signal syscall.Signal) {
	pid, err := strconv.Atoi(strings.TrimSpace(c.readFile(c.getNodePath(slot, "pid"))))
	requireNoError(c.t, err)
	// The ID of a process that has ended may belong to another by now.
	if directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); directory == c.getNodePath(slot, "") {
		requireNoError(c.t, syscall.Kill(pid, signal))
	}
}

func (c *playbookCluster) countRestarts() (count int) {
	for slot := range playbookNodeCount {
		count += strings.Count(c.readFile(c.getNodePath(slot, "starts")), "\n") - 1
	}
	return count
}

func (c *playbookCluster) getEnvironment() []string {
	adminURLs := strings.Join([]string{c.getAdminURL(0), c.getAdminURL(1), c.getAdminURL(2)}, ",")
	return append(os.Environ(), runMainVariable+"=1", "SHIFTKV_ADMIN_URL="+adminURLs, "SHIFTKV_TOKEN="+c.token,
		"LC_ALL=C.UTF-8", "ANSIBLE_HOME="+c.getPath("ansible"), "ANSIBLE_REMOTE_TMP="+c.getPath("ansible"))
}

// startPlaybook starts the playbook in a process group of its own.
func (c *playbookCluster) startPlaybook(name string, variables ...string) *process {
	executable, err := os.Executable()
	requireNoError(c.t, err)
	inventory := fmt.Sprintf("[all:vars]\nshiftkv_command=%s\nshiftkv_become=false\n[shiftkv]\n", executable)
	for slot := range playbookNodeCount {
		connection := "ansible_connection=local ansible_python_interpreter=/usr/bin/python3"
		if slot == c.unreachableSlot {
			connection = "ansible_ssh_executable=" + c.getPath("unreachable-ssh")
		}
		inventory += fmt.Sprintf("host-%d %s shiftkv_installed_program=%[3]s/shiftkv shiftkv_data_directory=%[3]s/data "+
			"shiftkv_pid_command='cat %[3]s/pid' shiftkv_restart_command='%s %[3]s'\n", slot, connection, c.getNodePath(slot, ""), c.getPath("restart"))
	}
	arguments := []string{name, "--inventory", c.writeFile("inventory.ini", inventory), "--extra-vars", strings.Join(append(variables, "shiftkv_reserve=10s"), " ")}
	return startConfiguredProcess(c.t, func(command *exec.Cmd) {
		command.Path, _ = exec.LookPath("ansible-playbook")
		command.Dir, command.Env, command.SysProcAttr = "../../deploy/ansible", c.getEnvironment(), &syscall.SysProcAttr{Setpgid: true}
		command.Stderr = command.Stdout
	}, arguments...)
}

// runPlaybook requires the given count of restarts, unless that is negative, and returns the output.
func (c *playbookCluster) runPlaybook(exitCode, restartCount int, name string, variables ...string) string {
	c.t.Helper()
	startedAt, earlierCount := time.Now(), c.countRestarts()
	playbook := c.startPlaybook(name, variables...)
	<-playbook.exited
	count := c.countRestarts() - earlierCount
	if playbook.command.ProcessState.ExitCode() != exitCode || restartCount >= 0 && count != restartCount {
		c.t.Fatalf("%s %v: got %v after %d restarts, expected exit code %d after %d:\n%s", name, variables, playbook.command.ProcessState, count, exitCode, restartCount, &playbook.stdout)
	}
	c.t.Logf("%s %v: %d restarts in %v", name, variables, count, time.Since(startedAt).Round(time.Second))
	return playbook.stdout.String()
}

// requirePrograms takes the count of the serving nodes that run expected, which is also their newest format.
func (c *playbookCluster) requirePrograms(activeFormat, expected wire.Format, expectedCount int) {
	c.t.Helper()
	var status adminapi.UpgradeStatus
	command := startConfiguredProcess(c.t, func(command *exec.Cmd) { command.Env = c.getEnvironment() }, "upgrade", "status", "--json")
	requireNoError(c.t, json.Unmarshal([]byte(command.requireExit(c.t, 0, "")), &status))
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node adminapi.UpgradeNode) bool { return !node.IsReachable || node.ProgramFormat != expected })
	if status.ActiveFormat != activeFormat || len(nodes) != expectedCount {
		c.t.Fatalf("got %+v, expected the active format %d, and %d nodes with format %d", status, activeFormat, expectedCount, expected)
	}
}

func TestPlaybookUpgradesRollsBackAndFinalizes(t *testing.T) {
	if _, err := exec.LookPath("ansible-playbook"); err != nil || testing.Short() {
		t.Skip("needs ansible-playbook, and takes minutes")
	}
	t.Parallel()
	const blockedSlot = playbookNodeCount - 1
	oldPath, newPath := buildProgram(t, ""), buildProgram(t, "nextformat")
	useOld, useNew, c := "shiftkv_program="+oldPath, "shiftkv_program="+newPath, startPlaybookCluster(t, oldPath)
	stopLoad := c.startLoad(c.token)

	broken := c.writeScript("broken", fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] && exec %s \"$@\"\n", newPath))
	requireContains(t, c.runPlaybook(2, 1, "upgrade.yaml", "shiftkv_program="+broken, "shiftkv_ready_attempts=2"), "are not ready after their restart")

	killed := c.startPlaybook("upgrade.yaml", useNew)
	for c.countRestarts() < 3 && !killed.hasExited() {
		time.Sleep(20 * time.Millisecond)
	}
	requireNoError(t, syscall.Kill(-killed.command.Process.Pid, syscall.SIGKILL))
	c.runPlaybook(0, 2, "upgrade.yaml", useOld)
	c.requirePrograms(oldFormat, oldFormat, playbookNodeCount)

	c.unreachableSlot = blockedSlot
	c.signalNode(blockedSlot, syscall.SIGSTOP)
	output := c.runPlaybook(0, playbookNodeCount-1, "upgrade.yaml", useNew)
	requireContains(t, strings.Join(strings.Fields(output), ""), fmt.Sprintf(`"remaining_hosts":["host-%d"]`, blockedSlot))
	c.runPlaybook(0, 0, "finalize.yaml")
	c.requirePrograms(newFormat, newFormat, playbookNodeCount-1)
	requireContains(t, c.runPlaybook(2, 0, "upgrade.yaml", useOld), needsNewFormat)

	c.unreachableSlot = -1
	c.signalNode(blockedSlot, syscall.SIGCONT)
	c.runPlaybook(0, 1, "upgrade.yaml", useNew)
	c.waitUntilReady(blockedSlot)
	c.requirePrograms(newFormat, newFormat, playbookNodeCount)
	requireContains(t, c.runPlaybook(0, 0, "upgrade.yaml", useNew), `"remaining_hosts": []`)
	// The variable selects a restart without another program.
	c.runPlaybook(0, 1, "upgrade.yaml", useNew, "shiftkv_restart_before={{'now'if(inventory_hostname=='host-3')else'@0'}}")
	stopLoad()
}
