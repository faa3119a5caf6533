package liveindex

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// The leader measures the index by searching its own lists for sampled rows, both to calibrate it and to check its fit.
const (
	// A repeated measurement waits minMeasurementDelay, and measurementDelayRatio times as long as the last one took.
	minMeasurementDelay   = time.Minute
	measurementDelayRatio = 100
	// timeSliceQueryCount queries share one set of views.
	timeSliceQueryCount = 4
)

// getNextMeasurementTime takes the duration of the measurement that has just ended.
func getNextMeasurementTime(duration time.Duration) time.Time {
	return time.Now().Add(max(minMeasurementDelay, measurementDelayRatio*duration))
}

// FaultBeforeMeasurement is the fault injection point before the leader calibrates the index or measures its fit. The subject is the collection's name.
const FaultBeforeMeasurement = "index.before_measurement"

// listMeasuredShards returns nil unless the node is the leader, and g serves a current codebook that needs measurements.
// Otherwise it returns the indexes of the node's shards that the lists hold.
func (g *codebookLists) listMeasuredShards(metadata *metapb.Index) (shardIndexes []uint32) {
	c := g.collection
	if c.serving.Load() != g || metadata.GetCodebook().GetId() != g.id || !usesCalibration(metadata) || !c.role.Load().IsLeader ||
		c.Faults.Inject(g.ctx, FaultBeforeMeasurement, c.schema.Name) != nil {
		return nil
	}
	for _, s := range c.listShards() {
		if s.findPostings(g).isComplete() {
			shardIndexes = append(shardIndexes, s.id.Index)
		}
	}
	slices.Sort(shardIndexes)
	return slices.Compact(shardIndexes)
}

// getFirstShardSize describes shard 0, which every leader has, and which is a sample of the collection.
func (c *Collection) getFirstShardSize() (position uint64, liveRowCount int64) {
	for _, s := range c.listShards() {
		if s.id.Index != 0 {
			continue
		} else if view, isLoaded := s.acquireView(); isLoaded {
			position, liveRowCount = view.Applied(), view.LiveRowCount()
			view.Release()
		}
	}
	return position, liveRowCount
}

// sampleVectors returns the vectors of up to about count live rows of the given shards, in random order.
func (g *codebookLists) sampleVectors(ctx context.Context, shardIndexes []uint32, count int) (vectors [][]float32, err error) {
	sample := g.getLayers().sampleLists(0, count*max(len(g.collection.listShards())/len(shardIndexes), 1))
	maps.DeleteFunc(sample, func(s *Shard, _ []uint64) bool { return !slices.Contains(shardIndexes, s.id.Index) })
	err = sample.visitRows(ctx, parallel.Workers{}, func() func(*Shard, replica.StoredRow) {
		return func(_ *Shard, row replica.StoredRow) { vectors = append(vectors, slices.Clone(row.GetVector())) }
	})
	rand.Shuffle(len(vectors), func(left, right int) { vectors[left], vectors[right] = vectors[right], vectors[left] })
	return vectors, err
}

// runMeasuredSearches calls search for each index below count, with views of the given shards.
func (g *codebookLists) runMeasuredSearches(ctx context.Context, shardIndexes []uint32, workers parallel.Workers, count int,
	search func(searcher *postings.Searcher, views postings.Views, index int) error,
) error {
	return workers.RunBatches(ctx, count, timeSliceQueryCount, func(start, end int) error {
		// The lists are closed only after their tasks have ended.
		searchEpoch := g.getLists().BeginSearch()
		defer searchEpoch.EndRead()
		layers, views := g.getLayers(), g.acquireViews()
		defer views.release()
		for slot, shardView := range views.slots {
			if !slices.Contains(shardIndexes, shardView.ShardIndex) {
				views.slots[slot] = postings.ShardView{}
			}
		}
		buffers := layers.searchers.Get()
		defer layers.returnSearcher(buffers)
		buffers.SetUnitRows(g.rowNorms.hasOnlyUnitRows())
		buffers.runBlocking = func(read func()) { read() }
		for index := start; index < end; index++ {
			// A calibration repeats the vectors of users' searches, and so can meet the same bugs.
			if err := g.collection.Panics.Contain(func() error {
				return buffers.guardReads(views.slots, func() error { return search(buffers.Searcher, views.slots, index) })
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
