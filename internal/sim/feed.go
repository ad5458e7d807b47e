package sim

import (
	"math/rand/v2"
	"time"
)

// addFeed draws the settings of the change feed. A third of the seeds keep no superseded value, because the retention
// would hide a deletion that is too early.
func (s *scenario) addFeed(random *rand.Rand) {
	s.Config.Settings.FeedRetention = drawElement(random, time.Second, 4*time.Second, time.Hour, time.Hour)
	s.Config.Tuning.SegmentSize = drawElement(random, 256, 1<<10, 8<<10)
	s.Config.Tuning.SkipsValueRetention = random.IntN(3) == 0
}
