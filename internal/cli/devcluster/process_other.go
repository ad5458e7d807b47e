//go:build !linux

package devcluster

import "syscall"

// setParentDeathSignal has no effect outside Linux, so there the children survive a SIGKILL of their parent.
func setParentDeathSignal(*syscall.SysProcAttr) {}
