package termindex

const positionBitCount = 48

// RowID names a row of a collection. IDs order by shard, and then by position.
type RowID uint64

// NewRowID returns the ID of the row at position of a shard.
func NewRowID(shardIndex uint32, position uint64) RowID {
	return RowID(uint64(shardIndex)<<positionBitCount | position)
}

// GetShardIndex returns the shard of the row.
func (r RowID) GetShardIndex() uint32 { return uint32(r >> positionBitCount) }

// GetPosition returns the log position of the row.
func (r RowID) GetPosition() uint64 { return uint64(r) & (1<<positionBitCount - 1) }

// Range is the positions in (Start, End] of a shard.
type Range struct {
	ShardIndex uint32
	Start, End uint64
}

// MaxRowID is at least the ID of every row.
const MaxRowID = ^RowID(0)
