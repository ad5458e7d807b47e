//go:build !cgo

package node

// estimateCHeapSize returns zero, because Pebble allocates on Go's heap without cgo.
func estimateCHeapSize(int64) int64 { return 0 }
