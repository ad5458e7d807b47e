package tstore

import "time"

// GetMeanSyncTime returns the recent duration of a sync of this node's logs, or zero if it has had none.
func (c *Client) GetMeanSyncTime() time.Duration { return c.store.syncLatency.GetMean() }
