package shardowner

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction/compactiontest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

var errTimeout = errors.New("timeout")

// fixture models one shard's log, metadata, bucket and clock.
type fixture struct {
	testing.TB
	config      Config
	environment Environment
	now         time.Time
	epoch       uint64
	committed   manifest.Manifest
	// records maps the position before a record to the record.
	records map[uint64]record.Record
	// rows[i] has position i+1.
	rows     []record.Row
	keyFiles []*compactiontest.MemoryFile
}

func getLatestFeatureVersion() feature.Version { return feature.Latest }

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, now: time.Unix(1000, 0), records: map[uint64]record.Record{}}
	f.config = Config{Shard: shard.ID{Collection: 1, Index: 1}, ShardCount: 5, Dimension: 2, SealInterval: 10 * time.Second, SealSize: 1 << 20}
	f.config.GetFeatureVersion = getLatestFeatureVersion
	f.environment.Store, f.environment.Committer, f.environment.Pins = objectstore.NewMemory(), f, f
	return f
}

func (f *fixture) CommitManifest(_ context.Context, _ shard.ID, next manifest.Manifest) error {
	if next.Epoch == f.epoch && next.Version == f.committed.Version+1 {
		require.GreaterOrEqual(f, next.Checkpoint, f.committed.Checkpoint)
		f.committed = next
	} else if string(next.Encode()) != string(f.committed.Encode()) {
		return metastore.ErrFenced
	}
	return nil
}

func (f *fixture) fenceShard() *Machine {
	f.epoch++
	current := f.committed
	current.Epoch = f.epoch
	return New(f.config, current, f.now)
}

func (f *fixture) getObjects() bucket.Shard {
	return bucket.Shard{Store: f.environment.Store, ID: f.config.Shard, Dimension: f.config.Dimension}
}

// writeKeys appends one record to the log. A key with the prefix "-" is a delete.
func (f *fixture) writeKeys(keys ...string) {
	start := len(f.rows)
	for _, text := range keys {
		key, deleted := strings.CutPrefix(text, "-")
		row := record.Row{Key: []byte(key), Deleted: deleted}
		if !deleted {
			row.Vector = make([]byte, 4*f.config.Dimension)
			binary.LittleEndian.PutUint64(row.Vector, uint64(len(f.rows)+1))
		}
		f.rows = append(f.rows, row)
	}
	f.records[uint64(start)] = f.buildRecord(f.rows[start:])
}

func (f *fixture) buildRecord(rows []record.Row) record.Record {
	return record.Format{Dimension: f.config.Dimension}.Build([]record.Write{{Rows: rows}})
}

func (f *fixture) deliverRecord(m *Machine) bool {
	position, ready := m.GetReadPosition()
	next, exists := f.records[position]
	if !ready || !exists || m.IsFull() {
		return false
	}
	m.Append(f.now, position+1, getEntryID(position+uint64(next.RowCount())), next)
	return true
}

// getEntryID returns the Raft entry of the record that ends at lastPosition.
func getEntryID(lastPosition uint64) shard.EntryID {
	return shard.EntryID{Term: 2, Index: 100 + lastPosition}
}

func (f *fixture) executeAction(action *Action) error {
	return action.Execute(f.Context(), &f.environment)
}

// runUntilIdle delivers records and executes actions without advancing the clock.
func (f *fixture) runUntilIdle(m *Machine) {
	for {
		delivered, actions := f.deliverRecord(m), m.Poll(f.now)
		if !delivered && len(actions) == 0 {
			return
		}
		for _, action := range actions {
			m.Complete(f.now, action, f.executeAction(action))
		}
	}
}

// advanceClock polls the machine at each of its deadlines within duration, and at no other time.
func (f *fixture) advanceClock(m *Machine, duration time.Duration) {
	end := f.now.Add(duration)
	for f.runUntilIdle(m); !m.GetDeadline().IsZero() && !m.GetDeadline().After(end); f.runUntilIdle(m) {
		f.now = m.GetDeadline()
	}
	f.now = end
}

// takeAction executes other actions until one of the given kind is due, and returns it unexecuted.
func (f *fixture) takeAction(m *Machine, kind Kind) (taken *Action) {
	f.Helper()
	for taken == nil {
		actions := m.Poll(f.now)
		require.NotEmpty(f, actions, "no %s action is due", kind)
		for _, action := range actions {
			if action.Kind == kind {
				taken = action
			} else {
				m.Complete(f.now, action, f.executeAction(action))
			}
		}
	}
	return taken
}

// startUpload writes one record and returns the unexecuted upload of everything buffered.
func (f *fixture) startUpload(m *Machine, keys ...string) *Action {
	f.writeKeys(keys...)
	f.runUntilIdle(m)
	m.SealBuffer()
	return f.takeAction(m, Upload)
}

// requireManifestMatchesLog replays the segments and the log through the checkpoint, and compares the live rows.
func (f *fixture) requireManifestMatchesLog(current manifest.Manifest) {
	f.Helper()
	applyRow := func(rows map[string]string, row record.Row) {
		if rows[string(row.Key)] = string(row.Vector); row.Deleted {
			delete(rows, string(row.Key))
		}
	}
	expected, actual := map[string]string{}, map[string]string{}
	for _, row := range f.rows[:current.Checkpoint] {
		applyRow(expected, row)
	}
	for _, entry := range current.Segments {
		reader, err := f.getObjects().OpenSegment(f.Context(), entry)
		require.NoError(f, err)
		require.NoError(f, reader.VisitBatches(func(batch *segment.Batch) error {
			for row := range batch.RowCount() {
				applyRow(actual, batch.GetRow(row))
			}
			return nil
		}))
	}
	require.Equal(f, expected, actual)
}

func (f *fixture) requireCheckpoint(expected uint64) {
	f.Helper()
	require.Equal(f, expected, f.committed.Checkpoint)
	f.requireManifestMatchesLog(f.committed)
}

func (f *fixture) corruptObject(key string) {
	data, err := objectstore.ReadAll(f.Context(), f.environment.Store, key)
	require.NoError(f, err)
	require.NoError(f, f.environment.Store.Delete(f.Context(), key))
	clear(data[len(data)/4:])
	require.NoError(f, objectstore.CreateFromBytes(f.Context(), f.environment.Store, key, data))
}

// ListPinnedSegments implements PinReader for a shard without snapshots. The simulation covers those.
func (*fixture) ListPinnedSegments(context.Context, shard.ID) (map[manifest.SegmentID]bool, bool, error) {
	return nil, true, nil
}
