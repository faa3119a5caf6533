package logcluster

import (
	"bytes"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// shardModel is what the clients have learned about one shard's log. Every observation must agree with it.
type shardModel struct {
	index uint32
	// log holds the records that some subscriber has received.
	log replicatest.Log
	// committedHead is the highest position that was acknowledged, delivered or confirmed as a head.
	committedHead uint64
	// writes is indexed by write ID, and writeIDs maps each known position to one.
	writes   []*write
	writeIDs map[uint64]int

	epoch    uint64
	manifest manifest.Manifest
}

// write is the part of one request that belongs to one shard. Its payload hash is its ID.
type write struct {
	record.Write
	id    int
	shard *shardModel
	// earlierHead is the shard's committedHead before the first attempt.
	earlierHead uint64
	// position is that of the last row, or 0 while it is unknown.
	position uint64
	// unresolvedCount is the number of attempts that were sent and not definitely rejected.
	unresolvedCount            int
	startTime, nextAttemptTime time.Duration
	// isFinished means that the gateway has answered its client, and isRefused that the answer was "not written".
	isFinished, isRefused bool
	// isAcknowledged means that the answer was a position.
	isAcknowledged bool

	// skippedKey is nil unless the write is conditional.
	skippedKey   []byte
	readPosition uint64
	wasStale     bool
	// skippedRows is that of the committed attempt, or nil while it is unknown.
	skippedRows record.RowSet
}

func newShardModel(index uint32) *shardModel {
	log := replicatest.Log{ShardID: shard.ID{Collection: collectionID, Index: index}, Dimension: space.Dimension}
	return &shardModel{index: index, log: log, writeIDs: map[uint64]int{}}
}

// observePosition checks that a write has one position, which no other write has and which follows every write
// that had committed before its first attempt.
func (w *write) observePosition(position uint64) {
	s, first := w.shard, position+1-uint64(len(w.Rows))
	harness.CheckCondition(!w.isRefused, "write %d to shard %d was refused, but has position %d", w.id, s.index, position)
	harness.CheckCondition(w.position == 0 || w.position == position, "write %d to shard %d has positions %d and %d", w.id, s.index, w.position, position)
	harness.CheckCondition(first > w.earlierHead, "write %d to shard %d has position %d, but %d was committed before it began", w.id, s.index, first, w.earlierHead)
	for rowPosition := first; rowPosition <= position; rowPosition++ {
		otherID, isKnown := s.writeIDs[rowPosition]
		harness.CheckCondition(!isKnown || otherID == w.id, "position %d of shard %d holds writes %d and %d", rowPosition, s.index, otherID, w.id)
		s.writeIDs[rowPosition] = w.id
	}
	w.position, s.committedHead = position, max(s.committedHead, position)
}

// getRow requires that position has been observed.
func (s *shardModel) getRow(position uint64) record.Row {
	w := s.writes[s.writeIDs[position]]
	return w.Rows[len(w.Rows)-1-int(w.position-position)]
}

// observeRecord checks a record that a subscriber has received. The log has no other source.
func (s *shardModel) observeRecord(firstPosition uint64, r record.Record) {
	position := firstPosition - 1
	for index := range r.WriteCount() {
		if header, rowCount := r.GetWrite(index); rowCount > 0 {
			position += uint64(rowCount)
			w := s.writes[header.PayloadHash]
			if w.observePosition(position); w.skippedKey != nil {
				w.checkCondition(r.GetCondition(index))
			}
		}
	}
	var rows []record.Row
	for index, row := range r.Rows() {
		rowPosition := firstPosition + uint64(index)
		expected := s.getRow(rowPosition)
		isEqual := bytes.Equal(row.Key, expected.Key) && bytes.Equal(row.Vector, expected.Vector) && row.Deleted == expected.Deleted
		harness.CheckCondition(isEqual, "position %d of shard %d holds %v, expected %v", rowPosition, s.index, row, expected)
		if rowPosition > s.log.Head() {
			rows = append(rows, expected)
		}
	}
	if len(rows) > 0 {
		s.log.Append(rows...)
	}
}
