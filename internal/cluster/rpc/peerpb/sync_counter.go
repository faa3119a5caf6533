package peerpb

// ListStores returns the counter of each disk in a peer's record, newest first and without OtherStores. It accepts nil.
func (c *SyncCounter) ListStores() []*SyncCounter {
	if c == nil {
		return nil
	}
	return append([]*SyncCounter{{StoreId: c.StoreId, Value: c.Value}}, c.OtherStores...)
}
