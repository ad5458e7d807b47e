package placement

// MaxSampleErrorOdds is small enough that a caller who draws one sample after another gains nothing.
const MaxSampleErrorOdds = 1e-9

// GetSampleQuorum returns how many of sampleSize uniformly drawn nodes must answer to show that at least half of nodeCount
// would. Fewer than half reach it with odds of at most MaxSampleErrorOdds. For a sample of all nodes, it is half of them.
func GetSampleQuorum(nodeCount, sampleSize int) int {
	quorum := (sampleSize + 1) / 2
	for quorum < sampleSize && GetHypergeometricTail(nodeCount, (nodeCount-1)/2, sampleSize, quorum) > MaxSampleErrorOdds {
		quorum++
	}
	return quorum
}
