package replica_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// model is a log with its manifests, and one replica that follows both.
type model struct {
	space     vector.Space
	keyCount  int
	log       replicatest.Log
	allocator replicatest.Allocator
	// manifests is indexed by version.
	manifests        []manifest.Manifest
	objects          map[manifest.SegmentID][]byte
	droppedPositions map[uint64]bool

	replica  *replica.Replica
	segments replicatest.SegmentSet
	oldViews []replica.View
	// spillingChunks are being written to disk.
	spillingChunks []*replica.Chunk
}

func newModel(dimension, keyCount int, hashMask uint64) *model {
	return newTypedModel(vectortype.Float32, dimension, keyCount, hashMask)
}

func newTypedModel(vectorType vectortype.Type, dimension, keyCount int, hashMask uint64) *model {
	m := &model{
		space:            vector.Space{Dimension: dimension, Metric: vector.L2, Type: vectorType},
		keyCount:         keyCount,
		log:              replicatest.Log{Dimension: dimension, VectorType: vectorType, FeatureVersion: feature.Latest},
		manifests:        []manifest.Manifest{{}},
		objects:          make(map[manifest.SegmentID][]byte),
		droppedPositions: make(map[uint64]bool),
	}
	m.segments = replicatest.SegmentSet{Allocator: &m.allocator, Space: m.space}
	m.replica = replica.New(replica.Config{
		Space: m.space, Allocator: &m.allocator, MinChunkSize: 512, MaxChunkSize: 4096,
		HashKey: func(key []byte) uint64 { return xxhash.Sum64(key) | hashMask },
	})
	return m
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key-%d", index) }

func (m *model) newInsert(keyIndex, value, attributeSize int) record.Row {
	values := make([]float32, m.space.Dimension)
	for index := range values {
		values[index] = float32(value + index)
	}
	return record.Row{Key: formatKey(keyIndex), Vector: m.space.Type.AppendEncoded(nil, values), Attributes: bytes.Repeat([]byte{byte(value)}, attributeSize)}
}

func (m *model) getLatestManifest() manifest.Manifest { return m.manifests[len(m.manifests)-1] }

func (m *model) appendRecord(t *rapid.T) {
	rows := make([]record.Row, rapid.IntRange(1, 40).Draw(t, "rowCount"))
	// A size of -1 selects a delete.
	attributeSizes := rapid.SampledFrom([][]int{{0, 0, 9, 700, -1}, {0, 0, 9, 700, -1}, {-1}}).Draw(t, "attributeSizes")
	maxVersion := rapid.SampledFrom([]uint64{0, 0, 0, math.MaxUint64}).Draw(t, "maxVersion")
	for index := range rows {
		keyIndex := rapid.IntRange(0, m.keyCount-1).Draw(t, "keyIndex")
		if attributeSize := rapid.SampledFrom(attributeSizes).Draw(t, "attributeSize"); attributeSize < 0 {
			rows[index] = record.Row{Key: formatKey(keyIndex), Deleted: true}
		} else {
			rows[index] = m.newInsert(keyIndex, int(m.log.Head())+index, attributeSize)
		}
		rows[index].Version = rapid.Uint64Max(maxVersion).Draw(t, "version")
	}
	m.log.Append(rows...)
}

func (m *model) applyRecords(t require.TestingT, count int) {
	for ; count > 0 && m.replica.Applied() < m.log.Head(); count-- {
		require.NoError(t, m.replica.Apply(m.replica.Applied()+1, m.log.GetRecordAfter(m.replica.Applied())))
	}
}

func (m *model) storeSegment(t require.TestingT, id manifest.SegmentID) manifest.Segment {
	entry, data, err := m.log.EncodeSegment(id, func(position uint64) bool { return !m.droppedPositions[position] })
	require.NoError(t, err)
	m.objects[id] = data
	return entry
}

func (m *model) sealRecords(t require.TestingT, count int) {
	latest := m.getLatestManifest()
	id := manifest.SegmentID{Start: latest.Checkpoint, End: latest.Checkpoint}
	for ; count > 0 && id.End < m.log.Head(); count-- {
		id.End += uint64(m.log.GetRecordAfter(id.End).RowCount())
	}
	if id.End > id.Start {
		m.manifests = append(m.manifests, latest.AppendSeal(m.storeSegment(t, id)))
	}
}

// compactSegments merges Segments[first:limit]. It drops each insert that is superseded at the
// checkpoint, and each tombstone that follows no stored row of its key.
func (m *model) compactSegments(t require.TestingT, first, limit int) {
	latest := m.getLatestManifest()
	id := manifest.SegmentID{Start: latest.Segments[first].Start, End: latest.Segments[limit-1].End, Epoch: 1, Sequence: latest.Version}
	livePositions, storedKeys := m.log.Replay(latest.Checkpoint), make(map[string]bool)
	for position := uint64(1); position <= id.End; position++ {
		row := m.log.GetRow(position)
		isNeeded := livePositions[string(row.Key)] == position || row.Deleted && storedKeys[string(row.Key)]
		if position > id.Start && !isNeeded {
			m.droppedPositions[position] = true
		} else if !m.droppedPositions[position] {
			storedKeys[string(row.Key)] = true
		}
	}
	m.manifests = append(m.manifests, latest.ReplaceSegments(first, limit, m.storeSegment(t, id)))
}

func (m *model) loadSegments(t require.TestingT, target manifest.Manifest) []*replica.Segment {
	segments, err := m.segments.LoadManifest(target, func(id manifest.SegmentID) ([]byte, error) { return m.objects[id], nil })
	require.NoError(t, err)
	return segments
}

func (m *model) installManifest(t require.TestingT, target manifest.Manifest) error {
	return m.replica.Install(target, m.loadSegments(t, target))
}

func (m *model) offerManifest(t *rapid.T) {
	target := m.manifests[max(0, len(m.manifests)-1-rapid.IntRange(0, 3).Draw(t, "versionLag"))]
	installedVersion := m.replica.Manifest().Version
	switch err := m.installManifest(t, target); {
	case target.Version <= installedVersion:
		require.ErrorIs(t, err, replica.ErrObsoleteManifest)
	case target.Checkpoint > m.replica.Applied():
		require.ErrorIs(t, err, replica.ErrCheckpointAhead)
		if rapid.Bool().Draw(t, "isTruncated") {
			m.replica.Rebuild(target, m.loadSegments(t, target))
		}
	default:
		require.NoError(t, err)
	}
}

// advanceSpill completes the spill in progress and starts the next, so that other actions fall between the two steps.
func (m *model) advanceSpill(t *rapid.T) {
	m.allocator.SpillChunks(m.replica, m.spillingChunks)
	if rapid.Bool().Draw(t, "freezesActiveChunk") {
		m.replica.FreezeActiveChunk()
	}
	m.spillingChunks = m.replica.RetainFrozenChunks(rapid.IntRange(0, 20_000).Draw(t, "maxBytes"))
}

// loadPositions returns a test of whether entry stores a position.
func (m *model) loadPositions(t require.TestingT, entry manifest.Segment) (isStored func(uint64) bool) {
	file, err := segment.Decode(m.objects[entry.SegmentID])
	require.NoError(t, err)
	return func(position uint64) bool {
		return slices.ContainsFunc(file.Batches, func(batch segment.Batch) bool { return slices.Contains(batch.Positions, position) })
	}
}

// checkDeletedVersions expects the version of each key's last write, if that is a delete that view stores.
func (m *model) checkDeletedVersions(t require.TestingT, view replica.View) {
	lastPositions := map[string]uint64{}
	for position := uint64(1); position <= view.Applied() && m.keyCount > 0; position++ {
		lastPositions[string(m.log.GetRow(position).Key)] = position
	}
	for key, position := range lastPositions {
		row, segments := m.log.GetRow(position), view.Manifest().Segments
		index := slices.IndexFunc(segments, func(entry manifest.Segment) bool { return position <= entry.End })
		if !row.Deleted || index >= 0 && !m.loadPositions(t, segments[index])(position) {
			row.Version = 0
		}
		require.Equal(t, row.Version, m.replica.FindDeletedVersion(row.Key), "key %s", key)
	}
}

func (m *model) checkReplica(t require.TestingT) {
	view := m.replica.AcquireView()
	defer view.Release()
	require.NoError(t, m.log.CheckView(view))
	livePositions := m.log.Replay(view.Applied())
	for index := range m.keyCount {
		require.Equal(t, livePositions[string(formatKey(index))], m.replica.FindPosition(formatKey(index)))
	}
	m.checkDeletedVersions(t, view)
	for _, entry := range m.getLatestManifest().Segments {
		if entry.End <= view.Applied() {
			isStored := m.loadPositions(t, entry)
			var encoded bytes.Buffer
			require.NoError(t, view.WriteSegment(&encoded, m.log.ShardID, entry, isStored, m.log.FeatureVersion))
			require.Equal(t, m.objects[entry.SegmentID], encoded.Bytes())
		}
	}
	statistics := m.replica.GetStatistics()
	storedRowCount := statistics.GrowingRowCount
	for _, entry := range view.Manifest().Segments {
		storedRowCount += entry.RowCount
	}
	require.Equal(t, storedRowCount, statistics.LiveRowCount+statistics.SupersededRowCount, "dropped positions must be pruned")
}

func (m *model) getActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"append": m.appendRecord,
		"apply":  func(t *rapid.T) { m.applyRecords(t, rapid.IntRange(1, 3).Draw(t, "recordCount")) },
		"seal":   func(t *rapid.T) { m.sealRecords(t, rapid.IntRange(1, 3).Draw(t, "recordCount")) },
		"compact": func(t *rapid.T) {
			if count := len(m.getLatestManifest().Segments); count > 0 {
				first := rapid.IntRange(0, count-1).Draw(t, "first")
				m.compactSegments(t, first, rapid.IntRange(first+1, count).Draw(t, "limit"))
			}
		},
		"spill":       m.advanceSpill,
		"install":     m.offerManifest,
		"acquireView": func(*rapid.T) { m.oldViews = append(m.oldViews, m.replica.AcquireView()) },
		// A check takes a snapshot. It is an action and not an invariant, so that in-place writes are tested too.
		"check": func(t *rapid.T) { m.checkReplica(t) },
	}
}

func TestViewsEqualReplayedLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The masks leave all, three and none of the hash bits. Set bits make probe sequences wrap around.
		hashMask := rapid.SampledFrom([]uint64{0, ^uint64(7 << 29), ^uint64(0)}).Draw(t, "hashMask")
		vectorType := vectortype.Type(rapid.IntRange(0, int(vectortype.Int8)).Draw(t, "vectorType"))
		m := newTypedModel(vectorType, rapid.SampledFrom([]int{1, 3, 200}).Draw(t, "dimension"), rapid.IntRange(1, 100).Draw(t, "keyCount"), hashMask)
		m.log.FeatureVersion = rapid.SampledFrom([]feature.Version{feature.Latest, feature.Version1}).Draw(t, "featureVersion")
		for range 3 {
			t.Repeat(m.getActions())
		}
		m.checkReplica(t)
		m.replica.Close()
		replica.ReleaseAll(m.spillingChunks)
		m.loadSegments(t, manifest.Manifest{})
		for _, view := range m.oldViews {
			require.NoError(t, m.log.CheckView(view), "a view must not change until it is released")
			view.Release()
		}
		require.Zero(t, m.allocator.BufferCount, "every chunk and segment must be freed")
	})
}
