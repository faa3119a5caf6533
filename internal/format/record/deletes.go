package record

// AreRowsDeletes reports whether every row with an index in [start, end) is a delete.
func (r Record) AreRowsDeletes(start, end int) bool {
	headers := r.data[r.rowHeadersStart():r.keysStart]
	for index := start; index < end; index++ {
		if headers[index*rowHeaderSize+4]&^versionFlag != operationDelete {
			return false
		}
	}
	return true
}
