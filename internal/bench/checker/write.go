package checker

import (
	"context"
	"math"
	"slices"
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
	shardHeads := make([]uint64, len(keys))
	for index, key := range keys {
		shard := c.routeKey(w.Keys[index])
		w.rows[index], shardHeads[index], keyCount = writtenRow{key: key, shard: shard}, c.shardHeads[shard].Load(), max(keyCount, key+1)
	}
	sampleCount := c.sampler.count.Load()
	w.updateRows(func(p *partition, row *writtenRow, index int) {
		p.endStableVersion(row.key, sampleCount)
		row.versionIndex = p.addVersion(versionID{row.key, w.firstSequence + uint64(index)}, isDelete, shardHeads[index])
	})
	storeMaximum(&c.keyCount, keyCount)
	return w
}

// updateRows calls update for each row with the mutex of its partition held, at the latest before the next read
// of that partition. It never waits.
func (w *Write) updateRows(update func(p *partition, row *writtenRow, index int)) {
	for start := 0; start < len(w.rows); {
		p, end := w.checker.getPartition(w.rows[start].key), start+1
		for end < len(w.rows) && w.checker.getPartition(w.rows[end].key) == p {
			end++
		}
		w.updateRange(p, start, end, update)
		start = end
	}
}

func (w *Write) updateRange(p *partition, start, end int, update func(*partition, *writtenRow, int)) {
	if !p.mutex.TryLock() {
		p.mutex.queueUpdate(func() { w.updateRangeLocked(p, start, end, update) })
		return
	}
	defer p.mutex.Unlock()
	w.updateRangeLocked(p, start, end, update)
}

func (w *Write) updateRangeLocked(p *partition, start, end int, update func(*partition, *writtenRow, int)) {
	for index := start; index < end; index++ {
		update(p, &w.rows[index], index)
	}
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

// GetSequence returns a number above 0 that is higher for each row that is begun later.
func (w *Write) GetSequence(rowIndex int) uint64 { return w.firstSequence + uint64(rowIndex) }

// GetAttributes returns the attributes, or nil, of the row at rowIndex, which has the given vector.
func (w *Write) GetAttributes(rowIndex int, vector []float32) map[string]any {
	return w.checker.getAttributes(versionID{w.rows[rowIndex].key, w.firstSequence + uint64(rowIndex)}, vector)
}

func (c *Checker) getAttributes(id versionID, vector []float32) map[string]any {
	switch {
	case c.config.HasAttributes:
		return c.computeAttributes(id, vector)
	case c.config.MinRank > 0:
		return map[string]any{rankAttribute: c.computeRank(id)}
	default:
		return nil
	}
}

// End records the outcome. It is called once.
func (w *Write) End(outcome Outcome) {
	c := w.checker
	w.endedAt = c.config.Clock()
	results, lastSequence := w.listRowResults(outcome), c.lastSequence.Load()
	w.updateRows(func(p *partition, row *writtenRow, index int) {
		switch v, result := p.getVersion(row.versionIndex), results[index]; {
		case result.isUnknown:
			row.versionIndex = 0
		case result.isRefused:
			c.refuseVersion(p, v)
			p.getState(row.key).firstSample = c.sampler.count.Load()
			row.versionIndex = 0
		default:
			if result.hasPosition {
				c.assignPosition(v, row.shard, result.position)
			}
			p.acknowledgeVersion(v, w.endedAt, lastSequence)
		}
	})
	if !slices.ContainsFunc(results, func(result rowResult) bool { return !result.isUnknown && !result.isRefused }) {
		return
	}
	if !c.requestMutex.TryLock() {
		c.requestMutex.queueUpdate(func() { c.addEndedWrite(w) })
		return
	}
	defer c.requestMutex.Unlock()
	c.addEndedWrite(w)
}

// rowResult is the part of an Outcome that concerns one row.
type rowResult struct {
	position                          uint64
	hasPosition, isUnknown, isRefused bool
}

func (w *Write) listRowResults(outcome Outcome) []rowResult {
	results := make([]rowResult, len(w.rows))
	if outcome.GetPosition != nil {
		for index := range results {
			results[index] = rowResult{position: outcome.GetPosition(w.rows[index].shard), hasPosition: true}
		}
	}
	for _, index := range outcome.UnknownRows {
		results[index].isUnknown = true
	}
	for _, index := range outcome.RefusedRows {
		results[index].isRefused = true
	}
	return results
}

func (c *Checker) refuseVersion(p *partition, v *version) {
	if v.committedBy != math.MaxUint64 {
		c.ReportViolation(RefusedRow, "%s: version %v was returned by a read and then refused", c.describeKey(v.key), *v)
	}
	p.removeVersion(v)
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

// addEndedWrite requires requestMutex.
func (c *Checker) addEndedWrite(ended *Write) {
	c.endedWrites = append(c.endedWrites, ended)
	c.settleWrites(ended.endedAt)
}

// SettleAllWrites waits FreshnessBound and settles every acknowledged write, so that the next sampled searches
// are compared with all of them. No request may be in progress.
func (c *Checker) SettleAllWrites(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(FreshnessBound + time.Millisecond):
	}
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	for range c.endedWrites {
		c.settleWrites(c.config.Clock())
	}
	return nil
}

// settleWrites settles the oldest writes that every present and future read must see. It requires requestMutex.
func (c *Checker) settleWrites(now time.Duration) {
	earliestStart := now
	if oldest := c.activeReads.Front(); oldest != nil {
		earliestStart = oldest.Value.(*Read).startedAt
	}
	for count := 0; count < maxSettledWritesPerEnd && len(c.endedWrites) > 0 && c.endedWrites[0].endedAt < earliestStart-FreshnessBound; count++ {
		c.endedWrites[0].updateRows(func(p *partition, row *writtenRow, _ int) {
			if row.versionIndex != 0 {
				p.settleVersion(p.getVersion(row.versionIndex))
				p.getState(row.key).firstSample = c.sampler.count.Load()
			}
		})
		c.endedWrites[0] = nil
		c.endedWrites = c.endedWrites[1:]
	}
}
