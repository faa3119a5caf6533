package checker

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Write is one insert or delete request.
type Write struct {
	// Keys holds the primary key of each row.
	Keys []string

	checker       *Checker
	rows          []writtenRow
	firstSequence uint64
	endedAt       time.Duration
}

type writtenRow struct {
	key   uint64
	shard uint32
	// versionIndex is 0 once the row is known to be unacknowledged.
	versionIndex uint32
}

// Outcome is the final result of a write, after all of its attempts. Rows in neither list are acknowledged.
type Outcome struct {
	// GetPosition returns the acknowledged position in a shard, or 0 if the response lacks it.
	// It is nil after an error, which reports no positions.
	GetPosition func(shard uint32) uint64
	// RefusedRows lists the rows that no attempt wrote.
	RefusedRows []int
	// UnknownRows lists the rows that may commit at any later time.
	UnknownRows []int
}

// BeginWrite records a request before it is sent. Memory use is proportional to the highest key index.
func (c *Checker) BeginWrite(keys []uint64, isDelete bool) *Write {
	w := &Write{checker: c, Keys: c.FormatKeys(keys), rows: make([]writtenRow, len(keys))}
	w.firstSequence = c.lastSequence.Add(uint64(len(keys))) - uint64(len(keys)) + 1
	var keyCount uint64
	for index, key := range keys {
		shard := c.routeKey(w.Keys[index])
		p := c.lockPartition(key)
		versionIndex := p.addVersion(versionID{key, w.firstSequence + uint64(index)}, isDelete, c.shardHeads[shard].Load())
		p.mutex.Unlock()
		w.rows[index], keyCount = writtenRow{key, shard, versionIndex}, max(keyCount, key+1)
	}
	storeMaximum(&c.keyCount, keyCount)
	return w
}

// FormatKeys returns the primary keys with the given indexes. The strings share one allocation.
func (d *Dataset) FormatKeys(keys []uint64) []string {
	buffer := make([]byte, 0, 2048)
	ends := make([]int, 0, 128)
	for _, key := range keys {
		buffer = d.appendKey(buffer, key)
		ends = append(ends, len(buffer))
	}
	names, text, start := make([]string, len(keys)), string(buffer), 0
	for index, end := range ends {
		names[index], start = text[start:end], end
	}
	return names
}

func (c *Checker) routeKey(name string) uint32 {
	return uint32(xxhash.Sum64String(name) % uint64(c.config.ShardCount))
}

// FillVector writes the vector of the row at rowIndex to output.
func (w *Write) FillVector(output []float32, rowIndex int) {
	w.checker.FillVector(output, w.rows[rowIndex].key, w.firstSequence+uint64(rowIndex))
}

// GetAttributes returns the attributes of the row at rowIndex, which are nil unless searches are filtered.
func (w *Write) GetAttributes(rowIndex int) map[string]any {
	if w.checker.config.MinRank == 0 {
		return nil
	}
	return map[string]any{"rank": w.checker.computeRank(w.rows[rowIndex].key, w.firstSequence+uint64(rowIndex))}
}

// End records the outcome. It is called once.
func (w *Write) End(outcome Outcome) {
	c := w.checker
	w.endedAt = c.config.Clock()
	for _, index := range outcome.UnknownRows {
		w.rows[index].versionIndex = 0
	}
	for _, index := range outcome.RefusedRows {
		c.refuseRow(&w.rows[index])
	}
	for _, row := range w.rows {
		if row.versionIndex != 0 {
			w.acknowledgeRow(row, outcome)
		}
	}
	var buffer [maxSettledWritesPerEnd]*Write
	for _, old := range c.exchangeEndedWrites(w, buffer[:0]) {
		old.settleRows()
	}
}

func (w *Write) acknowledgeRow(row writtenRow, outcome Outcome) {
	c := w.checker
	p := c.lockPartition(row.key)
	defer p.mutex.Unlock()
	v := p.getVersion(row.versionIndex)
	if outcome.GetPosition != nil {
		c.assignPosition(v, row.shard, outcome.GetPosition(row.shard))
	}
	p.acknowledgeVersion(v, w.endedAt, c.lastSequence.Load())
}

func (c *Checker) refuseRow(row *writtenRow) {
	if row.versionIndex == 0 {
		return
	}
	p := c.lockPartition(row.key)
	defer p.mutex.Unlock()
	v := p.getVersion(row.versionIndex)
	if v.committedBy != math.MaxUint64 {
		c.ReportViolation(RefusedRow, "%s: version %v was returned by a read and then refused", c.describeKey(v.key), *v)
	}
	p.removeVersion(v)
	row.versionIndex = 0
}

func (c *Checker) assignPosition(v *version, shard uint32, position uint64) {
	if position < v.position {
		c.ReportViolation(WrongPosition, "%s: acknowledged at position %d, but position %d was acknowledged before it was sent",
			c.describeKey(v.key), position, v.position-1)
		return
	}
	v.position, v.hasPosition = position, true
	storeMaximum(&c.shardHeads[shard], position)
}

// maxSettledWritesPerEnd keeps the end of a slow read from causing a long pause in one write.
const maxSettledWritesPerEnd = 8

// exchangeEndedWrites queues ended, and moves to buffer the oldest writes that every present and future read must see.
func (c *Checker) exchangeEndedWrites(ended *Write, buffer []*Write) []*Write {
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	c.endedWrites = append(c.endedWrites, ended)
	earliestStart := ended.endedAt
	if oldest := c.activeReads.Front(); oldest != nil {
		earliestStart = oldest.Value.(*Read).startedAt
	}
	for len(buffer) < cap(buffer) && len(c.endedWrites) > 0 && c.endedWrites[0].endedAt < earliestStart-FreshnessBound {
		buffer = append(buffer, c.endedWrites[0])
		c.endedWrites[0] = nil
		c.endedWrites = c.endedWrites[1:]
	}
	return buffer
}

func (w *Write) settleRows() {
	for _, row := range w.rows {
		if row.versionIndex != 0 {
			p := w.checker.lockPartition(row.key)
			p.settleVersion(p.getVersion(row.versionIndex))
			p.mutex.Unlock()
		}
	}
}
