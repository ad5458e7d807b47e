package safety

import (
	"errors"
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

// CheckGrowth returns an error if a cluster with activeCount active nodes cannot take a new node. The files of a
// cluster of one name no peer, so a node that returned with them after the growth would serve old values alone.
// CheckShrinking keeps every larger cluster from getting there.
func CheckGrowth(activeCount int) error {
	if activeCount == 1 {
		return errors.New(`a cluster of one node cannot grow or replace its node, because that node could later serve old values alone: ` +
			`run "shiftkv backup create", create a new cluster with all the nodes, and run "shiftkv backup restore" there`)
	}
	return nil
}
