package placement

import "testing"

func TestSampleQuorumIsHalfOfASampleOfAllNodes(t *testing.T) {
	for nodeCount := range 129 {
		if quorum := GetSampleQuorum(nodeCount, nodeCount); quorum != (nodeCount+1)/2 {
			t.Errorf("GetSampleQuorum(%d, %d) = %d", nodeCount, nodeCount, quorum)
		}
	}
}

// The quorum is the binomial one in the limit: 128 fair coins give at least 98 heads with odds of 6e-10, and 97 with 2e-9.
func TestSampleQuorumGrowsToThreeQuartersOfASmallSample(t *testing.T) {
	previous := 0
	for _, nodeCount := range []int{128, 160, 256, 1024, 4096, 65536} {
		quorum := GetSampleQuorum(nodeCount, 128)
		if t.Logf("%d nodes: %d", nodeCount, quorum); quorum < previous {
			t.Errorf("the quorum for %d nodes is %d, below the %d of a smaller cluster", nodeCount, quorum, previous)
		}
		previous = quorum
	}
	if previous != 98 {
		t.Errorf("the quorum of the largest cluster is %d, expected 98", previous)
	}
}
