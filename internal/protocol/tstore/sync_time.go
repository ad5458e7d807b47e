package tstore

import "time"

// GetMeanSyncTime returns the recent duration of a sync of this node's logs, or zero if it has had none.
func (s *Store) GetMeanSyncTime() time.Duration { return s.syncLatency.GetMean() }
