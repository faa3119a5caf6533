// Package replicatest checks query views against a replay of the log. It is for tests and simulations.
package replicatest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// Log is the whole committed log of one shard.
type Log struct {
	ShardID    shard.ID
	Dimension  int
	VectorType vectortype.Type
	// FeatureVersion selects the format of EncodeSegment.
	FeatureVersion feature.Version
	// rows[i] has position i+1.
	rows []record.Row
	// records[i] holds the positions after recordStarts[i].
	records      []record.Record
	recordStarts []uint64
}

// Head returns the last position.
func (l *Log) Head() uint64 { return uint64(len(l.rows)) }

// Append commits rows as one record.
func (l *Log) Append(rows ...record.Row) {
	l.records = append(l.records, record.Format{Dimension: l.Dimension, VectorType: l.VectorType}.Build([]record.Write{{Rows: rows}}))
	l.recordStarts = append(l.recordStarts, l.Head())
	l.rows = append(l.rows, rows...)
}

// GetRow returns the row at position.
func (l *Log) GetRow(position uint64) record.Row { return l.rows[position-1] }

// GetRecordAfter returns the record that starts at position+1. It panics if there is none.
func (l *Log) GetRecordAfter(position uint64) record.Record {
	index, found := slices.BinarySearch(l.recordStarts, position)
	if !found {
		panic(fmt.Sprintf("replicatest: no record starts after position %d", position))
	}
	return l.records[index]
}

// Replay returns the position of each key that is live at position applied.
func (l *Log) Replay(applied uint64) map[string]uint64 {
	livePositions := make(map[string]uint64)
	for position := uint64(1); position <= applied; position++ {
		l.ReplayRow(livePositions, position)
	}
	return livePositions
}

// ReplayRow applies the row at position to livePositions.
func (l *Log) ReplayRow(livePositions map[string]uint64, position uint64) {
	if row := &l.rows[position-1]; row.Deleted {
		delete(livePositions, string(row.Key))
	} else {
		livePositions[string(row.Key)] = position
	}
}

// CheckView returns an error unless a scan of view sees exactly the rows of a replay through its applied position.
func (l *Log) CheckView(view replica.View) error {
	if checkpoint := view.Manifest().Checkpoint; checkpoint > view.Applied() || view.Applied() > l.Head() {
		return fmt.Errorf("applied position %d is outside checkpoint %d to head %d", view.Applied(), checkpoint, l.Head())
	}
	unseen := l.Replay(view.Applied())
	if view.LiveRowCount() != int64(len(unseen)) {
		return fmt.Errorf("view at %d counts %d live rows, expected %d", view.Applied(), view.LiveRowCount(), len(unseen))
	}
	var list replica.SourceList
	list.Reset([]replica.View{view})
	for index, source := range list.Sources {
		rows := &list.Rows[index]
		for row := source.Start; row < source.End; row++ {
			if !rows.IsVisible(row) {
				continue
			}
			key, position := rows.GetKey(row), rows.GetPosition(row)
			if unseen[string(key)] != position {
				return fmt.Errorf("view at %d shows a superseded or duplicate row: key %q at position %d", view.Applied(), key, position)
			}
			delete(unseen, string(key))
			if actual, expected := rows.GetStoredRow(row).GetVersion(), l.GetRow(position).Version; actual != expected {
				return fmt.Errorf("row at position %d has version %d, expected %d", position, actual, expected)
			}
			if err := l.checkRow(view.GetRow(position), position); err != nil {
				return err
			}
		}
	}
	if len(unseen) > 0 {
		return fmt.Errorf("view at %d lacks live rows %v", view.Applied(), unseen)
	}
	return nil
}

func (l *Log) checkRow(actual replica.Row, position uint64) error {
	expected := l.GetRow(position)
	if !bytes.Equal(actual.Key, expected.Key) || !bytes.Equal(actual.Attributes, expected.Attributes) ||
		!bytes.Equal(actual.Vector, expected.Vector) {
		return fmt.Errorf("row at position %d is %v, expected %v", position, actual, expected)
	}
	return nil
}
