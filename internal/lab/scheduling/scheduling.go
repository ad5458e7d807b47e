// Package scheduling sets the priority and the cores of this process. Linux keeps both for each thread.
package scheduling

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores that this process may use.
func ListCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// SetCores restricts this process to cores, unless that is empty.
func SetCores(cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return updateThreads(func(threadID int) error { return unix.SchedSetaffinity(threadID, &set) })
}

// LowerPriority sets the niceness of this process, unless that needs a privilege because it is greater already.
func LowerPriority(niceness int) error {
	err := updateThreads(func(threadID int) error { return unix.Setpriority(unix.PRIO_PROCESS, threadID, niceness) })
	if errors.Is(err, unix.EACCES) {
		return nil
	}
	return err
}

// updateThreads repeats until it finds no new thread, because one may have inherited the previous setting.
func updateThreads(update func(threadID int) error) error {
	isUpdated := map[int]bool{}
	for previousCount := -1; previousCount < len(isUpdated); {
		previousCount = len(isUpdated)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := update(thread.PID); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			isUpdated[thread.PID] = true
		}
	}
	return nil
}
