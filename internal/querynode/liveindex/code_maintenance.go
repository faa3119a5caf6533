package liveindex

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// The attributes of the latest filters get codes before a search needs them, so that a restart or a new base does not begin
// with costly searches. If there are too many, the searches that would gain from codes decide.

const (
	// One postings.CodeColumn is left for the successor of another.
	maxCodedColumnCount = postings.MaxCodeColumnCount - 1
	// At its minRequestCount-th request, an attribute replaces one that no search has used for minReplacedIdleTime.
	minRequestCount, minReplacedIdleTime = 4, time.Minute
	// An attribute has no codes after maxCodeIdleTime without a filter.
	maxCodeIdleTime = 24 * time.Hour
	// At maxCodeAge, or once the rows have grown by maxCodeGrowth times, a column is replaced. That drops the codes of dead rows, and fits
	// the buckets to the new ones.
	maxCodeAge, maxCodeGrowth = 30 * time.Minute, 4
	// An attribute that has too few values or too little memory is tried again after refusalDuration.
	refusalDuration = 10 * time.Second
	// The columns are closed at maxCodeMemoryUse of the limit, before that would evict the lists.
	maxCodeMemoryUse = 0.95
	// A check is followed by a pause of at least fillPauseRatio times its duration, because each load of a shard needs a pass over all lists.
	fillPauseRatio = 2
)

// maintainCodedColumns follows the term index.
func (g *codebookLists) maintainCodedColumns() {
	refusalTimes := map[termquery.Column]time.Time{}
	for pause := checkInterval; wait.Sleep(g.ctx, pause) == nil; {
		terms, startTime := g.collection.terms.Load(), time.Now()
		if terms == nil {
			continue
		}
		inheritedKeys := g.listInheritedKeys()
		isSuccessorComplete := len(inheritedKeys) > 0 && g.isComplete()
		keys := slices.Concat(inheritedKeys, terms.ListScalarColumns(maxCodeIdleTime))
		g.codeMutex.Lock()
		for _, column := range g.getCodedColumns() {
			g.refreshColumn(column, slices.Contains(keys, column.key), refusalTimes)
		}
		maps.DeleteFunc(refusalTimes, func(_ termquery.Column, refusalTime time.Time) bool { return time.Since(refusalTime) > refusalDuration })
		index := slices.IndexFunc(keys, func(key termquery.Column) bool {
			return refusalTimes[key].IsZero() && g.getCodedColumns().findColumn(key) == nil
		})
		canOpen := index >= 0 && len(g.getCodedColumns()) < maxCodedColumnCount && !terms.IsBuilding() &&
			len(g.listMissingShards(g.collection.listShards())) == 0
		if isSuccessorComplete && (!canOpen || index >= len(inheritedKeys)) {
			g.hasTriedInheritedCodes.Store(true)
		}
		if canOpen && !g.openColumn(keys[index], &columnUsage{}, 1) {
			refusalTimes[keys[index]] = time.Now()
		}
		g.codeMutex.Unlock()
		pause = max(checkInterval, fillPauseRatio*time.Since(startTime))
	}
}

// listInheritedKeys returns the attributes whose codes searches use in the serving lists, if g is going to replace those.
func (g *codebookLists) listInheritedKeys() (keys []termquery.Column) {
	if serving := g.collection.serving.Load(); serving != nil && serving != g {
		for _, column := range serving.getCodedColumns() {
			if column.getIdleTime() < minReplacedIdleTime {
				keys = append(keys, column.key)
			}
		}
	}
	return keys
}

// awaitsCodes reports whether filters would lose their codes if g began to serve now. It does not wait for codes that cannot be opened.
func (g *codebookLists) awaitsCodes() bool {
	return !g.hasTriedInheritedCodes.Load() && len(g.listInheritedKeys()) > 0
}

// refreshColumn closes, replaces or fills column, if that is due. It adds a failed replacement to refusalTimes.
func (g *codebookLists) refreshColumn(column *codedColumn, isFiltered bool, refusalTimes map[termquery.Column]time.Time) {
	if !isFiltered || !g.hasMemoryForCodes(0) {
		g.closeColumn(column)
		return
	}
	isOld := time.Since(column.creationTime) > maxCodeAge || g.getLists().GetRowCount() > maxCodeGrowth*column.firstRowCount
	if isOld && refusalTimes[column.key].IsZero() {
		if g.replaceColumn(column) {
			return
		}
		refusalTimes[column.key] = time.Now()
	}
	g.fillColumn(column, urgentWorkerCount)
}

// replaceColumn closes column only if its successor covers every shard that it covers. Old codes are less selective, but still right.
func (g *codebookLists) replaceColumn(column *codedColumn) (isReplaced bool) {
	if !g.openColumn(column.key, column.usage, 1) {
		return false
	}
	columns := g.getCodedColumns()
	successor := columns[len(columns)-1]
	for shardIndex := range column.coverage {
		if column.coverage[shardIndex].isCurrent(g) && !successor.coverage[shardIndex].isCurrent(g) {
			g.closeColumn(successor)
			return false
		}
	}
	g.closeColumn(column)
	return true
}

func (g *codebookLists) hasMemoryForCodes(addedByteCount int64) bool {
	limit := int64(maxCodeMemoryUse*float64(g.collection.getServingMemoryLimit())) - addedByteCount
	return g.collection.getRecentByteCount(limit) <= limit
}

func (g *codebookLists) serveColumnRequests() {
	requestCounts := map[termquery.Column]int{}
	for {
		select {
		case <-g.ctx.Done():
			return
		case key := <-g.columnRequests:
			if key = key.Clone(); len(requestCounts) == termindex.MaxColumnCount {
				clear(requestCounts)
			}
			if requestCounts[key]++; requestCounts[key] == minRequestCount {
				if delete(requestCounts, key); !g.addRequestedColumn(key) {
					wait.Sleep(g.ctx, checkInterval)
				}
			}
		}
	}
}

func (c *codedColumn) getIdleTime() time.Duration {
	return time.Since(time.Unix(c.usage.lastUseTime.Load(), 0))
}

// addRequestedColumn reports whether key has a column afterwards.
func (g *codebookLists) addRequestedColumn(key termquery.Column) bool {
	g.codeMutex.Lock()
	defer g.codeMutex.Unlock()
	columns := g.getCodedColumns()
	if columns.findColumn(key) != nil {
		return true
	}
	if len(columns) == maxCodedColumnCount {
		idlest := slices.MaxFunc(columns, func(left, right *codedColumn) int { return cmp.Compare(left.getIdleTime(), right.getIdleTime()) })
		if idlest.getIdleTime() < minReplacedIdleTime {
			return false
		}
		g.closeColumn(idlest)
	}
	usage := &columnUsage{}
	usage.lastUseTime.Store(time.Now().Unix())
	return g.openColumn(key, usage, urgentWorkerCount)
}

// openColumn fails if the attribute has too few values, or the node too little memory. It needs codeMutex, as closeColumn and fillColumn do.
func (g *codebookLists) openColumn(key termquery.Column, usage *columnUsage, maxWorkerCount int) (isOpen bool) {
	if g.ctx.Err() != nil || !g.hasMemoryForCodes(g.getLists().EstimateCodeByteCount()) {
		return false
	}
	buckets := g.collection.terms.Load().ChooseBuckets(key, postings.CodeCount)
	if buckets == nil {
		return false
	}
	column := &codedColumn{
		key: key, buckets: buckets, codes: g.getLists().OpenCodeColumn(), creationTime: time.Now(), firstRowCount: g.getLists().GetRowCount(),
		usage: usage, coverage: make([]shardCoverage, g.collection.schema.ShardCount),
	}
	g.codedColumns.Store(new(append(slices.Clip(g.getCodedColumns()), column)))
	if g.rowWriters.WaitForReaders(g.ctx) == nil {
		g.fillColumn(column, maxWorkerCount)
	}
	return true
}

func (g *codebookLists) closeColumn(column *codedColumn) {
	g.codedColumns.Store(new(slices.DeleteFunc(slices.Clone(g.getCodedColumns()), func(other *codedColumn) bool { return other == column })))
	if g.rowWriters.WaitForReaders(g.ctx) == nil && g.getLists().WaitForSearches(g.ctx) == nil {
		var sets []*postings.Lists
		for _, set := range *g.writtenLayers.Load() {
			sets = append(sets, set.lists)
		}
		postings.CloseCodeColumn(column.codes, sets...)
	}
}
