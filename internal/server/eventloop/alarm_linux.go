package eventloop

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorAlarm is a timerfd in the runtime's network poller. A timer of the Go runtime also wakes the sysmon
// thread twice, even if it is stopped before its deadline. None of the raw system calls can block. See journal/wakeups.md.
type descriptorAlarm struct {
	file       *os.File
	descriptor uintptr
}

func newSystemAlarm(onExpiry func()) (alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	go func() {
		// Read returns only when the file is closed.
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			var expiryCount uint64
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount)); errno == 0 {
				onExpiry()
			}
			return false
		})
	}()
	return descriptorAlarm{file, uintptr(descriptor)}, nil
}

func (a descriptorAlarm) arm(delay time.Duration) { a.setDelay(max(delay, time.Nanosecond)) }
func (a descriptorAlarm) disarm()                 { a.setDelay(0) }
func (a descriptorAlarm) close()                  { _ = a.file.Close() }

func (a descriptorAlarm) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	// The call fails only for an invalid descriptor or a negative delay.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno))
	}
}
