package compaction

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction/compactiontest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// countingObjects counts and delays reads.
type countingObjects struct {
	objectstore.Store
	readCount atomic.Int64
	latency   time.Duration
	// responseLimit, if positive, is the number of bytes after which each response of Get fails.
	responseLimit int64
}

func (o *countingObjects) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	o.readCount.Add(1)
	time.Sleep(o.latency)
	content, err := o.Store.Get(ctx, key)
	if err == nil && o.responseLimit > 0 {
		content = io.NopCloser(io.MultiReader(io.LimitReader(content, o.responseLimit), iotest.ErrReader(errors.New("connection reset"))))
	}
	return content, err
}

func (o *countingObjects) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	o.readCount.Add(1)
	time.Sleep(o.latency)
	return o.Store.ReadAt(ctx, key, buffer, offset)
}

type countingStore struct {
	Store
	objects *countingObjects
	mutex   sync.Mutex
	files   []*compactiontest.MemoryFile
}

func newCountingStore(dimension int, keyDiskSize int64) *countingStore {
	s := &countingStore{objects: &countingObjects{Store: objectstore.NewMemory()}}
	disk := &KeyDisk{MaxSize: keyDiskSize, MaxFileCount: 100, CreateFile: func() (File, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.files = append(s.files, new(compactiontest.MemoryFile))
		return s.files[len(s.files)-1], nil
	}}
	s.Store = Store{bucket.Shard{Store: s.objects, Dimension: dimension, FeatureVersion: feature.Latest}, NewKeyCache(disk), 16}
	return s
}

// appendDistinctSeals stores seals of rowCount rows with attributes, none of which is superseded.
func (s *countingStore) appendDistinctSeals(t testing.TB, sealCount, rowCount int) manifest.Manifest {
	seals, vector := make([][]record.Row, sealCount), make([]byte, 4*s.Objects.Dimension)
	for index := range sealCount * rowCount {
		seals[index/rowCount] = append(seals[index/rowCount], record.Row{Key: fmt.Append(nil, "key-", index), Attributes: []byte("abc"), Vector: vector})
	}
	return appendSeals(t, s.Store, seals...)
}

// mergeAll estimates the space of m and reads all of its rows, which must be live.
func (s *countingStore) mergeAll(t *testing.T, m manifest.Manifest) error {
	if _, err := EstimateSpace(t.Context(), s.Store, m, RetainedTombstones{}, 1<<30); err != nil {
		return err
	}
	selection, err := Job{Segments: m.Segments, Window: Window{0, len(m.Segments)}, MemoryLimit: 1 << 30}.SelectRows(t.Context(), s.Store)
	if err != nil {
		return err
	}
	var rowCount uint64
	err = selection.VisitRows(t.Context(), s.Store, func(_ uint64, row record.Row) error {
		require.Equal(t, fmt.Sprint("key-", rowCount), string(row.Key))
		rowCount++
		return nil
	})
	require.True(t, err != nil || rowCount == m.Checkpoint, "%d of %d rows were read", rowCount, m.Checkpoint)
	return err
}

func TestMergeMakesOneRequestPerInput(t *testing.T) {
	const sealCount = 3
	s := newCountingStore(768, 1<<30)
	// Each seal has two batches.
	m := s.appendDistinctSeals(t, sealCount, 1560)
	expected, err := EstimateSpace(t.Context(), NewStore(s.Objects), m, RetainedTombstones{}, 1<<30)
	require.NoError(t, err)
	for _, isNewOwner := range []bool{false, true} {
		if isNewOwner {
			s.Keys.RemoveSegments(func(manifest.SegmentID) bool { return true })
			require.Zero(t, s.Keys.disk.GetSize())
			require.NoError(t, s.mergeAll(t, m))
		}
		s.objects.readCount.Store(0)
		require.NoError(t, s.mergeAll(t, m))
		actual, err := EstimateSpace(t.Context(), s.Store, m, RetainedTombstones{}, 1<<30)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.EqualValues(t, sealCount, s.objects.readCount.Load())
	}
}

func TestRequestsForSmallInputsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCountingStore(4, 1<<30)
		m := s.appendDistinctSeals(t, 2*s.MaxOpenCount, 5)
		s.objects.latency = 100 * time.Millisecond
		startTime := time.Now()
		require.NoError(t, s.mergeAll(t, m))
		require.Equal(t, 2*s.objects.latency, time.Since(startTime))
	})
}

func TestMergeContinuesAfterABrokenResponse(t *testing.T) {
	s := newCountingStore(768, 1<<30)
	m := s.appendDistinctSeals(t, 1, 3000)
	s.objects.responseLimit = m.Segments[0].Size / 2
	require.NoError(t, s.mergeAll(t, m))
}

func TestCorruptKeyFileCostsAtMostOneAttempt(t *testing.T) {
	for offset := 0; ; offset++ {
		s := newCountingStore(1, 1<<30)
		m := s.appendDistinctSeals(t, 1, 5)
		if offset == s.files[0].Len() {
			break
		}
		s.files[0].Bytes()[offset] ^= 0x10
		if err := s.mergeAll(t, m); err != nil {
			require.NotErrorAs(t, err, new(*CorruptSegmentError), "offset %d", offset)
			require.NoError(t, s.mergeAll(t, m), "offset %d", offset)
		}
	}
}

func TestKeyFileWithTheContentOfAnotherLosesNoRow(t *testing.T) {
	s := newCountingStore(1, 1<<30)
	m := s.appendDistinctSeals(t, 2, 4)
	require.Equal(t, m.Segments[0].Size, m.Segments[1].Size)
	copy(s.files[0].Bytes(), s.files[1].Bytes())
	require.NoError(t, s.mergeAll(t, m))
}

func TestCorruptObjectIsReportedDespiteItsKeyFile(t *testing.T) {
	for name, corruptObject := range map[string]func(data []byte) []byte{
		"missing":   func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"corrupt":   func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	} {
		s := newCountingStore(64, 1<<30)
		m := s.appendDistinctSeals(t, 3, 100)
		key := m.Segments[1].GetObjectKey(s.Objects.ID)
		data, err := objectstore.ReadAll(t.Context(), s.objects, key)
		require.NoError(t, errors.Join(err, s.objects.Delete(t.Context(), key)))
		if data = corruptObject(data); data != nil {
			require.NoError(t, objectstore.CreateFromBytes(t.Context(), s.objects, key, data))
		}
		var corruption *CorruptSegmentError
		require.ErrorAs(t, s.mergeAll(t, m), &corruption, name)
		require.Equal(t, m.Segments[1].SegmentID, corruption.Segment)
	}
}

func TestKeyDiskStaysWithinItsLimits(t *testing.T) {
	for _, test := range []struct{ sealCount, rowCount, expectedFileCount int }{{150, 1, 100}, {4, 60_000, 1}, {6, 30_000, 5}} {
		s := newCountingStore(1, 4<<20)
		require.NoError(t, s.mergeAll(t, s.appendDistinctSeals(t, test.sealCount, test.rowCount)))
		require.Len(t, s.Keys.files, test.expectedFileCount)
		var size int64
		for _, file := range s.files {
			size += int64(file.Len())
		}
		require.Equal(t, size, s.Keys.disk.GetSize())
		require.LessOrEqual(t, size, s.Keys.disk.MaxSize)
	}
}

func BenchmarkEstimateSpace(b *testing.B) {
	const sealCount, rowCount = 20, 2000
	store := newCountingStore(4, 1<<30)
	m := store.appendDistinctSeals(b, sealCount, rowCount)
	for b.Loop() {
		_, err := EstimateSpace(b.Context(), store.Store, m, RetainedTombstones{}, 1<<30)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*sealCount*rowCount), "ns/row")
}
