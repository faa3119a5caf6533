package termindex

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var testSpace = vector.Space{Dimension: 1, Metric: vector.L2, Type: vectortype.Float32}

type heapAllocator struct{}

func (heapAllocator) Allocate(size int) []byte { return make([]byte, size) }
func (heapAllocator) Free([]byte)              {}

// fixture is a query node with one collection, and the logs and manifests of its shards.
type fixture struct {
	t         testing.TB
	directory string
	schema    *metapb.Collection
	faults    faults.Injector
	// configure changes each node before its collection starts.
	configure func(*Node)

	node       *Node
	collection *Collection
	cancel     context.CancelFunc
	shards     []*testShard
}

type testShard struct {
	log      replicatest.Log
	manifest manifest.Manifest
	objects  map[manifest.SegmentID][]byte
	// index is nil while the shard is on another node.
	index *Shard

	mutex   sync.Mutex
	replica *replica.Replica
}

func newFixture(t testing.TB, shardCount int, configure func(*Node)) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), schema: &metapb.Collection{Id: 1, ShardCount: uint32(shardCount)}, configure: configure}
	for range shardCount {
		f.shards = append(f.shards, &testShard{log: newLog(), objects: map[manifest.SegmentID][]byte{}})
	}
	f.startNode()
	t.Cleanup(f.stopNode)
	return f
}

func newReplicaConfig() replica.Config {
	return replica.Config{Space: testSpace, Allocator: heapAllocator{}, MinChunkSize: 4096, MaxChunkSize: 1 << 20, HashKey: xxhash.Sum64, ReportCorruption: func(error) {}}
}

func newLog() replicatest.Log { return replicatest.Log{Dimension: 1, FeatureVersion: feature.Latest} }

func useSmallFiles(n *Node) { n.memtableRowCount, n.maxMergedRowCount = 16, 3000 }

func mapFile(file *os.File, size int64) (data []byte, unmap func(), err error) {
	if data, err = syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED); err != nil {
		return nil, nil, &os.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	return data, func() { _ = syscall.Munmap(data) }, nil
}

func (f *fixture) startNode() {
	f.node = NewNode(Config{
		Logger: slog.New(slog.DiscardHandler), Metrics: promauto.With(nil), Faults: &f.faults, MemoryLimit: 1 << 30, BuildWorkerCount: 2, MapFile: mapFile,
		AcquireSpareCore: func(context.Context) (func(), error) { return func() {}, nil },
		AcquireCore:      func(context.Context) (func(), error) { return func() {}, nil }, CanShareColumns: func() bool { return false },
	})
	// The tests call maintainColumns themselves.
	if f.node.retryDelay, f.node.minMaintenanceInterval = 0, time.Hour; f.configure != nil {
		f.configure(f.node)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.collection, f.cancel = f.node.StartCollection(ctx, f.schema, f.directory, nil), cancel
	for shardIndex, s := range f.shards {
		s.index = f.collection.AddShard(uint32(shardIndex), s.acquireView)
	}
	require.NoError(f.t, f.collection.WaitUntilStarted(ctx))
	for _, s := range f.shards {
		f.loadShard(s)
	}
}

func (f *fixture) stopNode() {
	f.cancel()
	for _, s := range f.shards {
		f.removeShard(s)
	}
	f.collection.Stop()
	require.Zero(f.t, f.node.memoryByteCount.Load())
	require.Zero(f.t, f.node.diskByteCount.Load())
}

func (f *fixture) restartNode() {
	f.stopNode()
	f.startNode()
}

func (f *fixture) removeShard(s *testShard) {
	if s.index != nil {
		s.swapReplica(nil)
		s.index.Close()
		s.index = nil
	}
}

func (s *testShard) swapReplica(next *replica.Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replica = next
}

func (s *testShard) acquireView() (view replica.View, isAttached bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAttached = s.replica != nil; isAttached {
		view = s.replica.AcquireView()
	}
	return view, isAttached
}

func (f *fixture) loadSegments(s *testShard) (segments []*replica.Segment) {
	for _, entry := range s.manifest.Segments {
		loaded, err := new(replicatest.Allocator).LoadSegment(testSpace, s.log.ShardID, entry, s.objects[entry.SegmentID])
		require.NoError(f.t, err)
		segments = append(segments, loaded)
	}
	return segments
}

// loadShard replaces the shard's replica, as the loader does, and replays the log.
func (f *fixture) loadShard(s *testShard) {
	s.swapReplica(nil)
	loaded := replica.New(newReplicaConfig())
	if s.manifest.Version > 0 {
		loaded.Rebuild(s.manifest, f.loadSegments(s))
	}
	view := loaded.AcquireView()
	s.index.AddRebuiltRows(context.Background(), &view)
	view.Release()
	s.swapReplica(loaded)
	f.applyLog(s)
}

func (f *fixture) applyLog(s *testShard) {
	for s.index != nil && s.replica.Applied() < s.log.Head() {
		firstPosition, committed := s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())
		s.index.BeginRecord(firstPosition, committed)
		s.mutex.Lock()
		err := s.replica.Apply(firstPosition, committed)
		s.mutex.Unlock()
		s.index.EndRecord()
		require.NoError(f.t, err)
	}
}

func (f *fixture) writeRows(s *testShard, rows ...record.Row) {
	s.log.Append(rows...)
	f.applyLog(s)
}

func (f *fixture) newRow(key string, values map[string]any) record.Row {
	encoded, err := attributes.EncodeMap(values)
	require.NoError(f.t, err)
	return record.Row{Key: []byte(key), Attributes: encoded, Vector: make([]byte, 4)}
}

// sealShard seals the log, and if isCompacted is set keeps only the live rows, in one segment.
func (f *fixture) sealShard(s *testShard, isCompacted bool) {
	storeSegment := func(id manifest.SegmentID, isStored func(uint64) bool) manifest.Segment {
		entry, data, err := s.log.EncodeSegment(id, isStored)
		require.NoError(f.t, err)
		s.objects[id] = data
		return entry
	}
	if s.log.Head() == s.manifest.Checkpoint {
		return
	}
	if s.manifest = s.manifest.AppendSeal(storeSegment(manifest.SegmentID{Start: s.manifest.Checkpoint, End: s.log.Head()}, nil)); isCompacted {
		livePositions := s.log.Replay(s.log.Head())
		compacted := storeSegment(manifest.SegmentID{End: s.log.Head(), Epoch: 1, Sequence: s.manifest.Version}, func(position uint64) bool {
			return livePositions[string(s.log.GetRow(position).Key)] == position
		})
		s.manifest = s.manifest.ReplaceSegments(0, len(s.manifest.Segments), compacted)
	}
	if s.index != nil {
		segments := f.loadSegments(s)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.NoError(f.t, s.replica.Install(s.manifest, segments))
	}
}

// loseUnsealedRows makes the log assign the positions above the checkpoint again.
func (s *testShard) loseUnsealedRows() {
	kept := newLog()
	for position := uint64(1); position <= s.manifest.Checkpoint; position++ {
		kept.Append(s.log.GetRow(position))
	}
	s.log = kept
}

// waitUntilIdle returns once no flush, build or merge is due.
func (f *fixture) waitUntilIdle() {
	for _, target := range f.collection.getColumns() {
		<-target.flushes.request()
		<-target.builds.request()
		for sizeClass := range target.merges {
			<-target.merges[sizeClass].request()
		}
	}
}

// auditSegments makes every audit due, and waits for them.
func (f *fixture) auditSegments() {
	f.node.sumSegments(func(s *segment) int64 { return s.auditTime.Swap(0) })()
	f.waitUntilIdle()
}

// saveState seals all rows and stores them in files that the next start can use.
func (f *fixture) saveState() {
	for _, s := range f.shards {
		f.sealShard(s, false)
	}
	// Deferred rows would otherwise start a memtable during the first maintenance, which is then too young to be flushed.
	f.waitUntilIdle()
	for range 3 {
		f.collection.maintainColumns(time.Now().Add(maxMemtableAge))
		f.waitUntilIdle()
	}
}

func (f *fixture) compileFilter(expression string) *filter.Filter {
	compiled, err := filter.Compile(expression)
	require.NoError(f.t, err)
	require.NotNil(f.t, compiled.GetSelector(), expression)
	return compiled
}

// read holds a view of some shards.
type read struct {
	views   []*replica.View
	applied []uint64
}

func (f *fixture) beginRead(isRead func(shardIndex int) bool) *read {
	r := &read{views: make([]*replica.View, len(f.shards)), applied: make([]uint64, len(f.shards))}
	for shardIndex, s := range f.shards {
		if view, isAttached := s.acquireView(); isAttached && (isRead == nil || isRead(shardIndex)) {
			r.views[shardIndex], r.applied[shardIndex] = &view, view.Applied()
		}
	}
	for len(r.applied) > 0 && r.applied[len(r.applied)-1] == 0 {
		r.applied = r.applied[:len(r.applied)-1]
	}
	return r
}

// evaluateFilter returns the live rows, and those that match.
func (r *read) evaluateFilter(t testing.TB, compiled *filter.Filter) (liveRows []RowID, isMatch map[RowID]bool) {
	isMatch = map[RowID]bool{}
	for shardIndex, applied := range r.applied {
		if applied == 0 {
			continue
		}
		for row := range r.views[shardIndex].IterateLiveRows(0, applied) {
			id := NewRowID(uint32(shardIndex), row.GetPosition())
			matches, err := compiled.Match(row.GetKey(), row.GetAttributes())
			require.NoError(t, err)
			liveRows, isMatch[id] = append(liveRows, id), matches
		}
	}
	return liveRows, isMatch
}

// lookupResult holds the results of every way to read a lookup.
type lookupResult struct {
	listed, paged, visited []RowID
	isMasked               [2]map[RowID]bool
}

func readMatches(m *Matches, liveRows []RowID, random *rand.Rand) (result lookupResult) {
	result.listed = m.AppendRows(nil, 0, MaxRowID, math.MaxInt)
	for shardIndex, applied := range m.applied {
		for after, pageSize := NewRowID(uint32(shardIndex), 0), 1+random.IntN(200); ; after = result.paged[len(result.paged)-1] {
			previousCount := len(result.paged)
			if result.paged = m.AppendRows(result.paged, after, NewRowID(uint32(shardIndex), applied), pageSize); len(result.paged) < previousCount+pageSize {
				break
			}
		}
	}
	m.VisitRows(func(rows []RowID) bool {
		result.visited = append(result.visited, rows...)
		return true
	})
	slices.Sort(result.visited)
	liveRows = slices.Clone(liveRows)
	random.Shuffle(len(liveRows), func(left, right int) { liveRows[left], liveRows[right] = liveRows[right], liveRows[left] })
	for maskIndex, testCount := range []int{0, math.MaxInt32} {
		mask := m.NewMask(testCount)
		result.isMasked[maskIndex] = map[RowID]bool{}
		for rows := range slices.Chunk(liveRows, 1+random.IntN(maxTestedRowCount)) {
			selected := mask.TestRows(rows)
			for index, row := range rows {
				result.isMasked[maskIndex][row] = selected>>index&1 == 1
			}
		}
	}
	return result
}

// checkLookup compares a lookup with a plain evaluation of the filter. It returns the lookup's error, or whether it was complete.
func (f *fixture) checkLookup(r *read, expression string, random *rand.Rand) (isComplete bool, _ error) {
	return f.checkFilter(r, f.compileFilter(expression), random)
}

func (f *fixture) checkFilter(r *read, compiled *filter.Filter, random *rand.Rand) (isComplete bool, _ error) {
	t, expression := f.t, compiled.GetExpression()
	liveRows, isMatch := r.evaluateFilter(t, compiled)
	m := f.collection.Lookup(compiled.GetSelector(), r.applied)
	defer m.Release()
	result := readMatches(m, liveRows, random)
	if err := m.GetError(); err != nil {
		return false, err
	}
	require.True(t, slices.IsSorted(result.listed) && len(slices.Compact(slices.Clone(result.listed))) == len(result.listed), expression)
	require.LessOrEqual(t, int64(len(result.listed)), m.GetMaxCount(), expression)
	require.True(t, slices.Equal(result.listed, result.paged), expression)
	require.True(t, slices.Equal(result.listed, result.visited), expression)
	for _, row := range liveRows {
		_, isListed := slices.BinarySearch(result.listed, row)
		isUncovered := slices.ContainsFunc(m.GetUncoveredRanges(), func(r Range) bool {
			return r.ShardIndex == row.GetShardIndex() && r.Start < row.GetPosition() && row.GetPosition() <= r.End
		})
		isExpected := !isUncovered && (isMatch[row] || isListed && (!m.IsExact() || !compiled.IsSelectorExact()))
		if mayMatch := isListed || isUncovered; isListed != isExpected || result.isMasked[0][row] != mayMatch || result.isMasked[1][row] != mayMatch {
			t.Fatalf("%s on shard %d, position %d: matches %t, listed %t, uncovered %t, masked %t and %t",
				expression, row.GetShardIndex(), row.GetPosition(), isMatch[row], isListed, isUncovered, result.isMasked[0][row], result.isMasked[1][row])
		}
	}
	return len(m.GetUncoveredRanges()) == 0 && m.IsExact(), nil
}

// requireIndexed waits for the builds of each expression, and requires a complete and correct lookup.
func (f *fixture) requireIndexed(expressions ...string) {
	for _, expression := range expressions {
		require.NoError(f.t, f.collection.WaitForBuild(context.Background(), f.compileFilter(expression).GetSelector()))
		isComplete, err := f.checkLookup(f.beginRead(nil), expression, rand.New(rand.NewPCG(1, 1)))
		require.NoError(f.t, err)
		require.True(f.t, isComplete, expression)
	}
}

func (f *fixture) getColumn(name string, kind termquery.ColumnKind) *column {
	return f.collection.columns.Load().byKey[termquery.Column{Name: name, Kind: kind}]
}
