package safety

import (
	"fmt"
)

// minNodeCount is the smallest cluster that survives the loss of a node.
const minNodeCount = 3

// CheckShrinking returns an error if a drain would leave remainingCount active nodes, and that is too few.
func CheckShrinking(remainingCount int) error {
	if remainingCount < minNodeCount {
		return fmt.Errorf("the node count would be %d, and the minimum is %d: add nodes first", remainingCount, minNodeCount)
	}
	return nil
}
