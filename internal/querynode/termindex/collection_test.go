package termindex

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	segmentfile "github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const colorFilter = `attributes.color == "red"`

// writeColors writes the keys in [first, end) to the shards in turn.
func (f *fixture) writeColors(first, end int, color string) {
	for index := first; index < end; index++ {
		f.writeRows(f.shards[index%len(f.shards)], f.newRow(fmt.Sprint(index), map[string]any{"color": color, "id": index}))
	}
}

func (f *fixture) lookUp(expression string) *Matches {
	return f.collection.Lookup(f.compileFilter(expression).GetSelector(), f.beginRead(nil).applied)
}

func (f *fixture) checkCurrentLookup(expression string) (isComplete bool, _ error) {
	return f.checkLookup(f.beginRead(nil), expression, rand.New(rand.NewPCG(1, 1)))
}

func (f *fixture) countFiles() int64 { return f.node.sumSegments(func(*segment) int64 { return 1 })() }

func (f *fixture) isOnDisk(text string) bool {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"))
	for _, path := range paths {
		// A file can be deleted meanwhile.
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func TestUnfilteredAttributesTakeNoMemoryOrDisk(t *testing.T) {
	f := newFixture(t, 2, useSmallFiles)
	f.writeColors(0, 100, "red")
	require.Zero(t, f.node.memoryByteCount.Load())
	require.False(t, f.isOnDisk(""))
}

func TestAppliedRowsAreCoveredWithoutABuild(t *testing.T) {
	f := newFixture(t, 3, useSmallFiles)
	f.requireIndexed(colorFilter)
	for index := range 200 {
		f.writeColors(index, index+1, []string{"red", "blue"}[index%2])
		isComplete, err := f.checkCurrentLookup(colorFilter)
		require.True(t, isComplete && err == nil)
	}
	require.Zero(t, testutil.ToFloat64(f.node.metrics.builtRows))
}

func TestRestartReusesSealedFiles(t *testing.T) {
	f := newFixture(t, 3, useSmallFiles)
	f.requireIndexed(colorFilter)
	f.writeColors(0, 1000, "red")
	f.writeColors(0, 100, "blue")
	f.saveState()
	f.writeColors(1000, 1010, "red")
	f.sealShard(f.shards[0], false)
	f.restartNode()
	isComplete, err := f.checkCurrentLookup(colorFilter)
	require.True(t, isComplete && err == nil)
	require.EqualValues(t, 3, testutil.ToFloat64(f.node.metrics.builtRows), "only the rows that were sealed after the save are read")
}

func TestLostUnsealedWritesLeaveNoTrace(t *testing.T) {
	for name, reload := range map[string]func(*fixture){
		"restart": (*fixture).restartNode,
		"rebuild": func(f *fixture) { f.loadShard(f.shards[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, useSmallFiles)
			f.requireIndexed(colorFilter)
			f.writeColors(0, 100, "red")
			f.saveState()
			// The audit omits the overwritten rows, and the state file is saved although no checkpoint has passed it.
			f.writeColors(0, 50, "blue")
			f.auditSegments()
			for count := range 3 {
				f.collection.maintainColumns(time.Now().Add(time.Duration(count) * maxSealWait))
			}
			f.shards[0].loseUnsealedRows()
			reload(f)
			f.writeColors(100, 150, "red")
			f.requireIndexed(colorFilter)
		})
	}
}

func TestBuildOfAReplacedReplicaIsDiscarded(t *testing.T) {
	var isPaused atomic.Bool
	paused, resumed := make(chan struct{}), make(chan struct{})
	f := newFixture(t, 1, func(n *Node) {
		n.MapFile = func(file *os.File, size int64) ([]byte, func(), error) {
			if !isPaused.Swap(true) {
				close(paused)
				<-resumed
			}
			return mapFile(file, size)
		}
	})
	f.writeColors(0, 10, "blue")
	_, _ = f.checkCurrentLookup(colorFilter)
	<-paused
	f.shards[0].loseUnsealedRows()
	f.loadShard(f.shards[0])
	f.writeColors(0, 10, "red")
	close(resumed)
	f.requireIndexed(colorFilter)
	require.EqualValues(t, 10, testutil.ToFloat64(f.node.metrics.builtRows))
	require.Zero(t, f.countFiles())
}

func TestOldViewIsNotAnsweredFromAMergeThatOmitsItsRows(t *testing.T) {
	f := newFixture(t, 1, useSmallFiles)
	f.writeColors(0, 100, "red")
	f.requireIndexed(colorFilter)
	old := f.beginRead(nil)
	f.writeColors(0, 10, "blue")
	f.auditSegments()
	isComplete, err := f.checkLookup(old, colorFilter, rand.New(rand.NewPCG(1, 1)))
	require.True(t, !isComplete && err == nil)
	f.requireIndexed(colorFilter)
}

func TestFilesStayFewAndDropOverwrittenRows(t *testing.T) {
	f := newFixture(t, 4, useSmallFiles)
	f.requireIndexed(colorFilter)
	for range 40 {
		f.writeColors(0, 300, "red")
		f.waitUntilIdle()
		require.LessOrEqual(t, f.countFiles(), int64(3*(tierFanIn-1)))
	}
	f.auditSegments()
	require.LessOrEqual(t, f.node.sumSegments(func(s *segment) int64 { return int64(s.GetRowCount()) })(), int64(2*300))
	f.requireIndexed(colorFilter)
}

func TestMostlyDeadFileIsRewrittenBeforeTheErasureDelay(t *testing.T) {
	for overwrittenCount, expectedRowCount := range map[int]int64{10: 1000, 990: 10} {
		f := newFixture(t, 2, nil)
		f.writeColors(0, 1000, "red")
		f.requireIndexed(colorFilter)
		f.writeColors(0, overwrittenCount, "blue")
		f.node.sumSegments(func(s *segment) int64 { return s.auditTime.Add(-int64(minSampleInterval)) })()
		f.waitUntilIdle()
		require.Equal(t, expectedRowCount, f.node.sumSegments(func(s *segment) int64 { return s.GetIndexedRowCount() })())
	}
}

func TestTermsOfDeletedRowsLeaveTheDisk(t *testing.T) {
	const secret = "a value that must be erased"
	for _, isDiskFull := range []bool{false, true} {
		f := newFixture(t, 2, func(n *Node) { n.MemoryLimit = 64 << 10 })
		f.writeColors(0, 1, secret)
		f.writeColors(1, 100, "red")
		f.requireIndexed(colorFilter)
		f.saveState()
		require.True(t, f.isOnDisk(secret))
		if isDiskFull {
			f.node.memoryByteCount.Add(f.node.MemoryLimit)
			f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.NoSpace})
		}
		f.writeRows(f.shards[0], record.Row{Key: []byte("0"), Deleted: true})
		f.auditSegments()
		f.saveState()
		require.Eventually(t, func() bool { return !f.isOnDisk(secret) }, time.Minute, time.Millisecond)
		if isDiskFull {
			f.node.memoryByteCount.Add(-f.node.MemoryLimit)
		}
	}
}

func TestCorruptFileFailsOneLookupAndIsRebuilt(t *testing.T) {
	for name, corruptFile := range map[string]func(*os.File, int) error{
		"zeroed":    func(file *os.File, size int) error { _, err := file.WriteAt(make([]byte, size), 0); return err },
		"truncated": func(file *os.File, _ int) error { return file.Truncate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			f.writeColors(0, 100, "red")
			f.requireIndexed(colorFilter)
			state := f.getColumn("color", termquery.KindValues).acquireState()
			file, err := os.OpenFile(filepath.Join(f.directory, state.segments[0].name), os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, corruptFile(file, len(state.segments[0].GetBytes())))
			state.release()
			_, err = f.checkCurrentLookup(colorFilter)
			require.ErrorIs(t, err, ErrCorrupt)
			f.requireIndexed(colorFilter)
			require.EqualValues(t, 1, testutil.ToFloat64(f.node.metrics.corruptFiles))
		})
	}
}

func TestBuildSkipsAShardWithUnreadableRows(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeColors(0, 100, "red")
	s := f.shards[0]
	compacted, segments, truncateFile := s.log.MapCompactedLog(t, testSpace)
	unreadable := replica.New(newReplicaConfig())
	unreadable.Rebuild(compacted, segments)
	s.swapReplica(unreadable)
	truncateFile()
	require.NoError(t, f.collection.WaitForBuild(t.Context(), f.compileFilter(colorFilter).GetSelector()))
	m := f.lookUp(colorFilter)
	require.Equal(t, []Range{{0, 0, 50}}, m.GetUncoveredRanges())
	require.Len(t, m.AppendRows(nil, 0, MaxRowID, 100), 50)
	m.Release()
}

func TestBuildDiscardsRowsThatChangeAfterTheirVerification(t *testing.T) {
	const rowCount = 2 * workPerCheck / rowWork
	for name, corruptFile := range map[string]func(stored, attributes []byte) []byte{
		"value": func(stored, _ []byte) []byte { return bytes.ReplaceAll(stored, []byte("red"), []byte("rex")) },
		"encoding": func(stored, attributes []byte) []byte {
			return bytes.ReplaceAll(stored, attributes, bytes.Repeat([]byte{0xff}, len(attributes)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var stored, attributes []byte
			f := newFixture(t, 1, func(n *Node) {
				// The build first waits for a core in the middle of its run of rows.
				n.AcquireSpareCore = func(context.Context) (func(), error) {
					copy(stored, corruptFile(stored, attributes))
					return func() {}, nil
				}
			})
			s := f.shards[0]
			f.writeColors(0, rowCount, "red")
			f.sealShard(s, false)
			entry := s.manifest.Segments[0]
			stored, attributes = s.objects[entry.SegmentID], s.log.GetRow(rowCount).Attributes
			file, err := segmentfile.Decode(stored)
			require.NoError(t, err)
			var codes bytes.Buffer
			require.NoError(t, replica.WriteSegmentCodes(&codes, testSpace, file))
			loaded := replica.New(newReplicaConfig())
			loaded.Rebuild(s.manifest, []*replica.Segment{replica.NewSegment(testSpace, entry, file, codes.Bytes(), func() {})})
			s.swapReplica(loaded)

			require.NoError(t, f.collection.WaitForBuild(t.Context(), f.compileFilter(colorFilter).GetSelector()))
			m := f.lookUp(colorFilter)
			defer m.Release()
			require.Equal(t, []Range{{0, 0, rowCount}}, m.GetUncoveredRanges())
		})
	}
}

func TestFailingDiskDelaysNoRecordAndBoundsMemory(t *testing.T) {
	for _, action := range []faults.Action{faults.NoSpace, faults.Hang} {
		t.Run(string(action), func(t *testing.T) {
			const memoryLimit, expression = 256 << 10, "attributes.id < 5000"
			f := newFixture(t, 2, func(n *Node) { n.MemoryLimit = memoryLimit })
			f.requireIndexed(expression)
			f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: action})
			for index := range 30_000 {
				f.writeColors(index, index+1, "red")
				require.Less(t, f.node.memoryByteCount.Load(), int64(3*memoryLimit))
			}
			if action == faults.NoSpace {
				f.waitUntilIdle()
				require.ErrorIs(t, f.collection.GetError(), syscall.ENOSPC)
			}
			isComplete, err := f.checkCurrentLookup(expression)
			require.True(t, !isComplete && err == nil)

			f.faults.SetRules()
			f.waitUntilIdle()
			f.auditSegments()
			f.requireIndexed(expression)
			require.NoError(t, f.collection.GetError())
			require.Zero(t, f.node.sumSegments(func(s *segment) int64 { return int64(convertBool(s.name == "")) })())
		})
	}
}

func TestConjunctionOmitsAnOperandThatIsBeingBuilt(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeColors(0, 5, "red")
	f.writeColors(5, 100, "blue")
	f.requireIndexed(colorFilter)
	f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.Hang})
	m := f.lookUp(colorFilter + " && attributes.id == 1")
	defer m.Release()
	require.False(t, m.IsExact())
	require.Empty(t, m.GetUncoveredRanges())
	require.EqualValues(t, 5, m.GetMaxCount())
}

func TestLimitOnColumnsIsReportedAndYieldsIdleOnes(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.writeColors(0, 10, "red")
	for index := range MaxColumnCount {
		f.requireIndexed(fmt.Sprintf("attributes.absent%d == 1", index))
	}
	require.NoError(t, f.collection.GetError())
	isComplete, err := f.checkCurrentLookup(colorFilter + " || attributes.absent0 == 1")
	require.True(t, !isComplete && err == nil)
	require.ErrorContains(t, f.collection.GetError(), "attributes.color is not indexed")

	f.getColumn("absent7", termquery.KindValues).useTime.Store(time.Now().Add(-minReplacedIdleTime).Unix())
	f.requireIndexed(colorFilter)
	require.Nil(t, f.getColumn("absent7", termquery.KindValues))
	f.collection.maintainColumns(time.Now().Add(maxIdleTime + time.Hour))
	require.Empty(t, f.collection.getColumns())
}

func TestMirrorBuildsTheColumnsThatAnotherNodeHasUsed(t *testing.T) {
	var stored atomic.Pointer[metapb.Index]
	var updateCount atomic.Int64
	stored.Store(&metapb.Index{})
	shareColumns := func(n *Node) {
		n.CanShareColumns = func() bool { return true }
		n.UpdateIndex = func(_ context.Context, _ uint64, update func(*metapb.Index) bool) error {
			if index := stored.Load().CloneVT(); update(index) {
				stored.Store(index)
				updateCount.Add(1)
			}
			return nil
		}
	}
	searched, mirror := newFixture(t, 1, shareColumns), newFixture(t, 1, shareColumns)
	mirror.writeColors(0, 10, "red")
	searched.collection.SetMetadata(stored.Load())
	searched.requireIndexed(colorFilter)
	<-searched.collection.sharing.request()
	mirror.collection.SetMetadata(stored.Load())
	mirror.waitUntilIdle()
	require.EqualValues(t, 10, testutil.ToFloat64(mirror.node.metrics.builtRows))
	<-mirror.collection.sharing.request()
	require.EqualValues(t, 1, updateCount.Load())
}

func TestPhotosMeetTheSizeTargetAndAreEstimated(t *testing.T) {
	const rowCount = 40_000
	f := newFixture(t, 16, nil)
	for rows, index := f.generatePhotos(rowCount), 0; len(rows) > 0; rows, index = rows[100:], index+1 {
		f.writeRows(f.shards[index%len(f.shards)], rows[:100]...)
	}
	rare, frequent := selectKeyword(0.005), selectKeyword(0.3)
	f.requireIndexed(rare, rare+" && "+frequent, rare+" && "+selectKeyword(0.01), frequent+" && "+selectKeyword(0.1), selectDates(0.01), selectDates(0.5)+" && "+frequent)
	for _, expression := range []string{rare, frequent, selectDates(0.01), selectDates(0.5) + " && " + frequent} {
		m := f.lookUp(expression)
		require.InEpsilon(t, len(m.AppendRows(nil, 0, MaxRowID, rowCount)), m.EstimateCount(), 0.1, expression)
		m.Release()
	}
	conjunction, alone := f.lookUp(frequent+" && "+rare), f.lookUp(rare)
	require.Equal(t, alone.GetMaxCount(), conjunction.GetMaxCount())
	conjunction.Release()
	alone.Release()
	byteCount := f.node.sumSegments(func(s *segment) int64 { return int64(len(s.GetBytes())) })()
	require.Less(t, byteCount, 3*f.node.sumSegments(func(s *segment) int64 { return s.GetPostingCount() })())
}

func TestRowsAreAppliedWhileALookupHoldsTheColumn(t *testing.T) {
	f := newFixture(t, 3, useSmallFiles)
	f.writeColors(0, 100, "blue")
	f.requireIndexed(colorFilter)
	f.waitUntilIdle()
	held := f.getColumn("color", termquery.KindValues)
	held.lock()
	f.writeColors(50, 150, "red")
	f.writeColors(140, 150, "green")
	held.unlock()
	isComplete, err := f.checkCurrentLookup(colorFilter)
	require.NoError(t, err)
	require.True(t, isComplete, "the lookup has the deferred rows without a build")
}

func TestOnlyFlushesAndTheirMergesTakeTheCoresOfCheapReads(t *testing.T) {
	var urgentTurnCount, spareTurnCount atomic.Int64
	countTurns := func(count *atomic.Int64) acquireFunc {
		return func(context.Context) (func(), error) {
			count.Add(1)
			return func() {}, nil
		}
	}
	f := newFixture(t, 1, func(n *Node) {
		n.AcquireCore, n.AcquireSpareCore, n.memtableRowCount = countTurns(&urgentTurnCount), countTurns(&spareTurnCount), 1000
	})
	f.writeColors(0, 2000, "red")
	f.requireIndexed("attributes.id < 5")
	require.Zero(t, urgentTurnCount.Load())
	require.Positive(t, spareTurnCount.Swap(0))

	f.writeColors(2000, 4000, "red")
	f.getColumn("id", termquery.KindValues).addDeferredRows()
	<-f.getColumn("id", termquery.KindValues).flushes.request()
	require.Positive(t, urgentTurnCount.Load())
}

func TestLoadIsIncompleteUntilItsTermsAreBuilt(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.writeColors(0, 10, "red")
	f.requireIndexed(colorFilter)
	f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.Hang})
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	view, _ := f.shards[0].acquireView()
	defer view.Release()
	f.shards[0].index.AddRebuiltRows(expired, &view)
	require.True(t, f.collection.IsCompletingLoad(0, 10))

	f.faults.SetRules()
	f.waitUntilIdle()
	require.False(t, f.collection.IsCompletingLoad(0, 10))

	f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.Hang})
	f.lookUp("attributes.id == 1").Release()
	require.True(t, f.collection.LacksTerms(0, 10))
	require.False(t, f.collection.IsCompletingLoad(0, 10), "a first filter leaves the node ready")
}
