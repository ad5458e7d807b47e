package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	nodeTimerSlack   = 500 * time.Microsecond
)

// raiseTimerSlack lets the kernel end each sleep of the process up to nodeTimerSlack late, unless the process
// has inherited another slack than the kernel's default. After every fsync the runtime's sysmon thread polls
// 50 times with sleeps of 20 µs, which costs up to a fifth of a node's CPU time. See journal/speed.md.
func raiseTimerSlack() {
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && time.Duration(slack) == kernelTimerSlack {
		// A build with cgo returns ENOTSUP, and keeps the kernel's default.
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0)
	}
}
