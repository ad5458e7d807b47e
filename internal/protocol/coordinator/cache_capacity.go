package coordinator

// ResizeCache is pstore.Store.ResizeCache.
func (c *Coordinator) ResizeCache(computeCapacity func(usedSize int64) int64) {
	c.objects.ResizeCache(computeCapacity)
}
