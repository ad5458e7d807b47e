//go:build !linux

package eventloop

func newSystemAlarm(onExpiry func()) (alarm, error) { return newRuntimeAlarm(onExpiry), nil }
