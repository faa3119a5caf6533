package replica

import "bytes"

// FindLastDelete returns the position of the last stored delete of key, or 0. It reads every batch and chunk that has a delete.
func (v View) FindLastDelete(key []byte) (lastPosition uint64) {
	for _, s := range v.layout.segments {
		for _, batch := range s.batches {
			if batch.GetVectorCount() == batch.RowCount() {
				continue
			}
			for row, position := range batch.Positions {
				if batch.IsDeleted(row) && bytes.Equal(batch.GetKey(row), key) {
					lastPosition = position
				}
			}
		}
	}
	for _, c := range v.layout.chunks {
		if c.deleteCount.Load() == 0 {
			continue
		}
		for position, write := range c.iterateWrites(min(v.applied, c.getLastPosition())) {
			if write.Deleted && bytes.Equal(write.Key, key) {
				lastPosition = position
			}
		}
	}
	return lastPosition
}
