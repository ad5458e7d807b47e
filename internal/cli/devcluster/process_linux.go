package devcluster

import "syscall"

// setParentDeathSignal ends a child when its parent is killed and cannot stop it. Only SIGKILL also ends a
// paused child, and a node loses no acknowledged write to it.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
