package node

import (
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The layout of struct vmclock_abi, from Linux's include/uapi/linux/vmclock-abi.h.
const (
	vmclockPath             = "/dev/vmclock0"
	vmclockMagic            = 0x4b4c4356
	vmclockFlagsOffset      = 24
	vmclockGenerationOffset = 104
	vmclockHasGeneration    = 1 << 8
)

// getMachineGeneration needs no system call after the first.
var getMachineGeneration = sync.OnceValue(func() func() uint64 { return mapGenerationCounter(vmclockPath) })

// mapGenerationCounter returns a reader of the counter in the VMClock device at path. It returns zero if the machine has none.
// The mapping lasts as long as the process.
func mapGenerationCounter(path string) func() uint64 {
	getZero := func() uint64 { return 0 }
	device, err := os.Open(path)
	if err != nil {
		return getZero
	}
	defer func() { _ = device.Close() }()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil || binary.LittleEndian.Uint32(page) != vmclockMagic || binary.LittleEndian.Uint64(page[vmclockFlagsOffset:])&vmclockHasGeneration == 0 {
		return getZero
	}
	// The hypervisor writes it while the machine is stopped, and a torn read would differ from the old value too.
	return func() uint64 { return binary.LittleEndian.Uint64(page[vmclockGenerationOffset:]) }
}

func newMachineStateReader() func() machineState {
	origin, getGeneration := time.Now(), getMachineGeneration()
	return func() machineState {
		now := time.Now()
		// Round removes the monotonic reading.
		return machineState{generation: getGeneration(), wallClockOffset: now.Round(0).Sub(origin.Round(0)) - now.Sub(origin)}
	}
}

func getSuspendedTime() time.Duration {
	var boot, monotonic unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil {
		return 0
	}
	return time.Duration(boot.Nano() - monotonic.Nano())
}
