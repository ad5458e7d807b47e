package node

import (
	"encoding/binary"
	"os"
	"sync"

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

// getGenerationReader needs no system call after the first.
var getGenerationReader = sync.OnceValue(func() func() uint64 { return mapGenerationCounter(vmclockPath) })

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
