//go:build !linux

package node

import "time"

// Other systems have no generation counter here, and cannot tell a jump of the clock from a sleep.
func newMachineStateReader() func() machineState {
	return func() machineState { return machineState{} }
}

func getSuspendedTime() time.Duration { return 0 }
