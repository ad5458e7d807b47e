// Package namespace runs the current program again in a private network namespace.
package namespace

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"github.com/vishvananda/netlink"
)

// parentVariable holds the process ID of the parent that created the namespace. A value that was
// inherited from an unrelated process does not match, so it cannot disable the isolation.
const parentVariable = "SHIFTKV_LAB_NAMESPACE_PARENT"

// IsInside reports whether this process was started by Reexecute.
func IsInside() bool { return os.Getenv(parentVariable) == strconv.Itoa(os.Getppid()) }

// Reexecute runs this program with arguments in a new network namespace, forwards the signals of channel
// signals to it, and returns its exit code. The child is killed if this process dies.
func Reexecute(arguments []string, signals <-chan os.Signal) (int, error) {
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), parentVariable+"="+strconv.Itoa(os.Getpid()))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = getProcessAttributes()
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("create a network namespace, which needs root or unprivileged user namespaces: %w", err)
	}
	exits := make(chan error, 1)
	go func() { exits <- command.Wait() }()
	for {
		select {
		case received := <-signals:
			if err := command.Process.Signal(received); err != nil && !errors.Is(err, os.ErrProcessDone) {
				return 0, fmt.Errorf("forward signal %v: %w", received, err)
			}
		case err := <-exits:
			if command.ProcessState != nil && command.ProcessState.Exited() {
				return command.ProcessState.ExitCode(), nil
			}
			return 0, fmt.Errorf("process in the network namespace: %w", err)
		}
	}
}

func getProcessAttributes() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		// Only user 0 of the new user namespace keeps its capabilities across execve.
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Getegid(), Size: 1}}
	}
	return attributes
}

// EnableLoopback brings up the loopback interface, which is down in a new namespace.
func EnableLoopback() error {
	link, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetUp(link)
	}
	// Loopback would otherwise deliver a sender's run of datagrams as one packet, which a firewall rule drops or passes whole.
	if err == nil {
		err = netlink.LinkSetGSOMaxSegs(link, 1)
	}
	if err != nil {
		return fmt.Errorf("enable the loopback interface, which needs CAP_NET_ADMIN in the namespace: %w", err)
	}
	return nil
}
