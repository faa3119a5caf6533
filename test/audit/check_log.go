package audit

import (
	"cmp"
	"slices"
	"sort"
)

// absent is the version of a key that has no live row.
const absent = 0

type rowID struct {
	key     string
	version int
}

type logEntry struct {
	position uint64
	version  int // absent for a delete
}

// replayedLog is the collection's log as its acknowledgements describe it.
type replayedLog struct {
	keys    [shardCount][]string
	entries map[string][]logEntry // by key, in position order
	// unknownVersions holds, by key, the effect of each write whose outcome no client learned.
	unknownVersions map[string][]int
	// gaps holds the ascending positions that no acknowledgement accounts for.
	gaps [shardCount][]uint64
}

// getVersions returns the versions that key can have in a view. There is exactly one, unless a write with
// an unknown outcome can fill a gap after the key's last acknowledged write.
func (l *replayedLog) getVersions(key string, view *positions) []int {
	shard, entries := getShard(key), l.entries[key]
	latest := logEntry{version: absent}
	if count := sort.Search(len(entries), func(i int) bool { return entries[i].position > view[shard] }); count > 0 {
		latest = entries[count-1]
	}
	versions := []int{latest.version}
	gaps := l.gaps[shard]
	if index, _ := slices.BinarySearch(gaps, latest.position); index < len(gaps) && gaps[index] <= view[shard] {
		versions = append(versions, l.unknownVersions[key]...)
	}
	return versions
}

func getWrittenVersion(request *Request) int {
	if request.Operation == Delete {
		return absent
	}
	return request.Version
}

// getRowPositions returns the position of each row that the call acknowledged, and 0 for its other rows.
// The rows of one shard commit together, in request order, and the token holds the position of the last.
func (c *call) getRowPositions() []uint64 {
	rowPositions, next, failure := make([]uint64, len(c.Request.Keys)), c.positions, c.Response.Failure
	for index, key := range slices.Backward(c.Request.Keys) {
		if failure != nil && (slices.Contains(failure.RefusedRows, index) || slices.Contains(failure.UnknownRows, index)) {
			continue
		}
		if shard := getShard(key); next[shard] > 0 {
			rowPositions[index] = next[shard]
			next[shard]--
		}
	}
	return rowPositions
}

// logBuilder holds the state of rebuildLog.
type logBuilder struct {
	*checker
	rowsByPosition [shardCount]map[uint64]rowID
	positionsByRow map[rowID]uint64
	unknownRows    map[rowID]int // the value is the written version
}

func (c *checker) rebuildLog() {
	c.log = replayedLog{entries: map[string][]logEntry{}, unknownVersions: map[string][]int{}}
	builder := logBuilder{checker: c, positionsByRow: map[rowID]uint64{}, unknownRows: map[rowID]int{}}
	for shard := range shardCount {
		builder.rowsByPosition[shard] = map[uint64]rowID{}
	}
	for _, current := range c.calls {
		if current.Request.Operation.isWrite() {
			builder.addWrite(current)
		}
	}
	for _, entries := range c.log.entries {
		slices.SortFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.position, b.position) })
	}
	var unknownCounts [shardCount]int
	for row, version := range builder.unknownRows {
		if builder.positionsByRow[row] == 0 {
			c.log.unknownVersions[row.key] = append(c.log.unknownVersions[row.key], version)
			unknownCounts[getShard(row.key)]++
		}
	}
	for shard, unknownCount := range unknownCounts {
		builder.findGaps(shard, unknownCount)
	}
}

func (b *logBuilder) addWrite(write *call) {
	failure := write.Response.Failure
	for index, position := range write.getRowPositions() {
		row := rowID{write.Request.Keys[index], write.Request.Version}
		if _, isKnown := b.log.entries[row.key]; !isKnown {
			b.log.entries[row.key] = nil
			b.log.keys[getShard(row.key)] = append(b.log.keys[getShard(row.key)], row.key)
		}
		switch {
		case position != 0:
			b.addAcknowledgedRow(write, row, position)
		case failure != nil && slices.Contains(failure.UnknownRows, index):
			b.unknownRows[row] = getWrittenVersion(&write.Request)
		case failure == nil || write.Response.Token != "" && !slices.Contains(failure.RefusedRows, index):
			b.report(RuleProtocol, write, "the token has no position for acknowledged row %v", row)
		}
	}
}

func (b *logBuilder) addAcknowledgedRow(write *call, row rowID, position uint64) {
	if previous := b.positionsByRow[row]; previous != 0 {
		if previous != position {
			b.report(RuleDeduplication, write, "row %v has positions %d and %d", row, previous, position)
		}
		return
	}
	shard := getShard(row.key)
	if other, isTaken := b.rowsByPosition[shard][position]; isTaken {
		b.report(RuleDurability, write, "shard %d acknowledged rows %v and %v at position %d", shard, other, row, position)
	}
	b.rowsByPosition[shard][position], b.positionsByRow[row] = row, position
	b.log.entries[row.key] = append(b.log.entries[row.key], logEntry{position, getWrittenVersion(&write.Request)})
}

// findGaps relies on dense positions: more gaps than unknown rows mean that a refused row was written, or
// that a retry was written twice.
func (b *logBuilder) findGaps(shard, unknownCount int) {
	var position uint64
	for _, current := range b.calls {
		for position < current.positions[shard] {
			position++
			if _, isTaken := b.rowsByPosition[shard][position]; isTaken {
				continue
			}
			if len(b.log.gaps[shard]) == unknownCount {
				b.report(RuleRefusal, current, "no write accounts for position %d of shard %d", position, shard)
				return
			}
			b.log.gaps[shard] = append(b.log.gaps[shard], position)
		}
	}
}
