//go:build !linux

package node

// getGenerationReader returns a reader of zero, because only Linux has a generation counter here.
func getGenerationReader() func() uint64 {
	return func() uint64 { return 0 }
}
