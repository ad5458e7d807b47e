package timing

import (
	"syscall"
	"time"
)

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() (time.Duration, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err
}
