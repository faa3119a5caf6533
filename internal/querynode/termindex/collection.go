package termindex

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// MaxColumnCount bounds the columns of a collection, each of which costs time on every write.
	MaxColumnCount = metapb.MaxTermColumnCount
	// A column without a lookup for minReplacedIdleTime yields to a new one at the limit. After maxIdleTime it is dropped in any case.
	minReplacedIdleTime = 10 * time.Minute
	maxIdleTime         = metapb.MaxTermColumnIdleTime
	// The status reports a column that the limit has refused for refusalReportDuration.
	refusalReportDuration = time.Minute

	maxMemtableAge = 30 * time.Second
	// Maintenance runs four times in an erasure delay, and at least once in maxMaintenanceInterval.
	maxMaintenanceInterval = 5 * time.Second
)

// Collection is the term index of the node's shards of one collection. It implements querynode.CollectionIndex.
type Collection struct {
	node      *Node
	schema    *metapb.Collection
	id        uint64
	directory string
	logger    *slog.Logger
	ctx       context.Context
	cancel    context.CancelFunc
	startTime time.Time
	// restored is closed once the columns of the previous process are in use.
	restored chan struct{}
	// unverifiedBranches maps a shard index to the storedBranch of its restored runs, until discardOtherHistory.
	unverifiedBranches sync.Map
	shards             []atomic.Pointer[Shard]
	// columns is replaced, never modified.
	columns  atomic.Pointer[columnSet]
	metadata atomic.Pointer[metapb.Index]
	// text is nil before the first SetTextIndex. textMutex serializes adoptTextColumn.
	text            atomic.Pointer[textIndex]
	textMutex       sync.Mutex
	refusal         atomic.Pointer[failure]
	memoryByteCount atomic.Int64
	// Only maintenance uses saver, and then Stop.
	saver   stateSaver
	sharing task

	// adoptionMutex serializes adoptSharedColumns, which sets adoptedUseTimeSum.
	adoptionMutex     sync.Mutex
	adoptedUseTimeSum atomic.Int64
	// columnMutex serializes the changes of columns, and guards isMaintained.
	columnMutex  sync.Mutex
	isMaintained bool
	// goroutineMutex orders the start of each of goroutines before the wait of Stop.
	goroutineMutex sync.Mutex
	goroutines     sync.WaitGroup
}

type columnSet struct {
	byKey map[termquery.Column]*column
	all   []*column
}

// StartCollection returns the index of a collection, whose files are in directory. index may be nil. The files outlast ctx and Stop.
func (n *Node) StartCollection(ctx context.Context, schema *metapb.Collection, directory string, index *metapb.Index) *Collection {
	c := &Collection{
		node: n, schema: schema, id: schema.Id, directory: directory, logger: n.Logger.With("collection", schema.Name),
		startTime: time.Now(), restored: make(chan struct{}), shards: make([]atomic.Pointer[Shard], schema.ShardCount),
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.sharing = task{collection: c, run: c.shareColumns}
	c.columns.Store(&columnSet{byKey: map[termquery.Column]*column{}})
	c.metadata.Store(index)
	n.collections.Store(c, nil)
	c.startGoroutine(func() {
		c.restoreState()
		close(c.restored)
		c.adoptTextColumn()
		c.adoptSharedColumns()
	})
	return c
}

// startGoroutine does nothing once the collection has stopped.
func (c *Collection) startGoroutine(run func()) (isStarted bool) {
	c.goroutineMutex.Lock()
	defer c.goroutineMutex.Unlock()
	if isStarted = c.ctx.Err() == nil; isStarted {
		c.goroutines.Go(run)
	}
	return isStarted
}

// WaitUntilStarted returns once the files of the previous process have been opened.
func (c *Collection) WaitUntilStarted(ctx context.Context) error {
	select {
	case <-c.restored:
		c.adoptTextColumn()
		c.adoptSharedColumns()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stop frees the memory and the mappings.
func (c *Collection) Stop() {
	c.goroutineMutex.Lock()
	c.cancel()
	c.goroutineMutex.Unlock()
	c.goroutines.Wait()
	c.removeColumns(func(*column) bool { return true })
	c.saver.release()
	c.node.collections.Delete(c)
}

func (c *Collection) addMemoryBytes(change int64) {
	c.memoryByteCount.Add(change)
	c.node.memoryByteCount.Add(change)
}

func (c *Collection) addMemtableBytes(change int64) {
	c.addMemoryBytes(change)
	c.node.memtableByteCount.Add(change)
}

// GetMemoryUse returns the bytes of the memtables, of the running builds and merges, and of the segments that could not be written.
func (c *Collection) GetMemoryUse() (servingByteCount, rebuildByteCount int64) {
	return c.memoryByteCount.Load(), 0
}

// IsBuilding reports whether stored rows are being indexed.
func (c *Collection) IsBuilding() bool {
	return slices.ContainsFunc(c.getColumns(), func(target *column) bool { return target.isBuilding.Load() })
}

// AwaitsBuild reports whether an attribute of selector is in a build of more than minPositionCount positions.
func (c *Collection) AwaitsBuild(selector *termquery.Selector, minPositionCount uint64) bool {
	isLargeBuild := func(target *column) bool { return target != nil && target.builtPositionCount.Load() > minPositionCount }
	columns := c.columns.Load()
	return slices.ContainsFunc(columns.all, isLargeBuild) &&
		slices.ContainsFunc(selector.AppendColumns(nil), func(key termquery.Column) bool { return isLargeBuild(columns.byKey[key]) })
}

// LacksTerms reports whether a running build has yet to index an attribute in the positions of a shard up to applied.
// It is the definition of "not ready for filters". A build that has failed does not count, because waiting would not end it.
func (c *Collection) LacksTerms(shardIndex uint32, applied uint64) bool {
	return slices.ContainsFunc(c.getColumns(), func(target *column) bool {
		return target.key.Kind != termquery.KindWords && target.builds.isActive() &&
			target.countMissingPositions(shardIndex, applied) > target.getToleratedPositionCount()
	})
}

// GetError returns why filters need full passes that no build will end, or nil.
func (c *Collection) GetError() error {
	for _, target := range c.getColumns() {
		if last := cmp.Or(target.builds.failure.Load(), target.merges[0].failure.Load(), target.merges[1].failure.Load()); last != nil {
			return fmt.Errorf("indexing %.100s: %w", target.key, last.err)
		}
	}
	if last := c.refusal.Load(); last != nil && time.Since(last.time) < refusalReportDuration {
		return last.err
	}
	return nil
}

func (c *Collection) getColumns() []*column { return c.columns.Load().all }

// useColumn notes a lookup. It returns nil if the column cannot be indexed.
func (c *Collection) useColumn(key termquery.Column) *column {
	if key.Kind == termquery.KindWords {
		return c.columns.Load().byKey[key]
	}
	now := time.Now()
	target := c.addColumn(key, now.Unix(), nil)
	if target == nil {
		c.refusal.Store(&failure{fmt.Errorf("%.100s is not indexed, because filters have used %d other attributes within %v", key, MaxColumnCount, minReplacedIdleTime), now})
	}
	return target
}

// addColumn returns the column of key, which has been used at useTime. segments are those of a restored column.
func (c *Collection) addColumn(key termquery.Column, useTime int64, segments []attachedSegment) *column {
	if target := c.columns.Load().byKey[key]; target != nil {
		if target.useTime.Load() < useTime {
			target.useTime.Store(useTime)
		}
		return target
	}
	if columns := c.getColumns(); len(columns) >= MaxColumnCount {
		oldest := slices.MinFunc(columns, func(left, right *column) int { return cmp.Compare(left.useTime.Load(), right.useTime.Load()) })
		if time.Duration(useTime-oldest.useTime.Load())*time.Second >= minReplacedIdleTime {
			c.removeColumns(func(target *column) bool { return target == oldest })
		}
	}
	c.columnMutex.Lock()
	defer c.columnMutex.Unlock()
	current := c.columns.Load()
	if target := current.byKey[key]; target != nil || len(current.all) >= MaxColumnCount && key.Kind != termquery.KindWords || c.ctx.Err() != nil {
		return target
	}
	target := newColumn(c, key.Clone(), useTime, segments)
	c.setColumnsLocked(append(slices.Clone(current.all), target))
	target.builds.request()
	c.sharing.request()
	if !c.isMaintained {
		c.isMaintained = c.startGoroutine(c.runMaintenance)
	}
	return target
}

func (c *Collection) setColumnsLocked(columns []*column) {
	byKey := make(map[termquery.Column]*column, len(columns))
	for _, target := range columns {
		byKey[target.key] = target
	}
	c.columns.Store(&columnSet{byKey, columns})
}

func (c *Collection) removeColumns(isRemoved func(*column) bool) {
	c.columnMutex.Lock()
	defer c.columnMutex.Unlock()
	c.setColumnsLocked(slices.DeleteFunc(slices.Clone(c.getColumns()), func(target *column) bool {
		if !isRemoved(target) {
			return false
		}
		target.close()
		return true
	}))
}

// WaitForBuild returns once the attributes of selector are indexed in all loaded shards, or cannot be for now.
func (c *Collection) WaitForBuild(ctx context.Context, selector *termquery.Selector) error {
	var columns []*column
	for _, key := range selector.AppendColumns(nil) {
		if target := c.useColumn(key); target != nil {
			columns = append(columns, target)
		}
	}
	return c.waitForBuilds(ctx, columns)
}

func (c *Collection) waitForBuilds(ctx context.Context, columns []*column) error {
	var builds []<-chan struct{}
	for _, target := range columns {
		builds = append(builds, target.builds.request())
	}
	for _, done := range builds {
		select {
		case <-done:
		case <-c.ctx.Done():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (c *Collection) runMaintenance() {
	<-c.restored
	for {
		select {
		case <-time.After(max(min(c.node.getErasureDelay()/4, maxMaintenanceInterval), c.node.minMaintenanceInterval)):
			c.maintainColumns(time.Now())
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *Collection) maintainColumns(now time.Time) {
	c.adoptTextColumn()
	c.removeColumns(func(target *column) bool {
		return target.key.Kind != termquery.KindWords && now.Sub(time.Unix(target.useTime.Load(), 0)) > maxIdleTime
	})
	maxAge := min(maxMemtableAge, c.node.getErasureDelay()/2)
	if c.node.memtableByteCount.Load() > c.node.MemoryLimit*3/4 {
		// Many small memtables would otherwise keep the memory from the columns that get rows.
		maxAge = 0
	}
	for _, target := range c.getColumns() {
		target.freezeOldMemtable(now.Add(-maxAge))
		target.requestMerges()
		if target.builds.failure.Load() != nil {
			target.builds.request()
		}
	}
	c.sharing.request()
	c.saveState(now)
}
