package metastore

// GetSyncReadCount returns the number of reads that Sync has started.
func (c *Catalog) GetSyncReadCount() uint64 { return c.syncReadCount.Load() }
