package liveindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// An extension is trained on sampleRowsPerList rows for each list, and has the lists for expectedGrowth times its rows.
	sampleRowsPerList = 16
	expectedGrowth    = 2
	// maxWindowSampleCount bounds the rows that are encoded to find the outliers, and gateSampleCount those that fit a gate.
	maxWindowSampleCount = 1 << 19
	gateSampleCount      = 1 << 14
	// If minReplacedShare of about firstLookOutlierCount outliers are in the oversized lists of one extension, no further ones are sampled.
	firstLookOutlierCount, minReplacedShare = 256, 0.8
	// Searches are bearable until a replacement, so it must not displace them on a busy machine.
	replacementCoreCount = 2
	// From minSlotCoreCount cores on, a node always spares one core for a large extension.
	minSlotCoreCount = 8
	// An extension with fewer than mergeRatio times the rows of a new one is merged into that.
	mergeRatio = 4
	// A row that is an outlier costs searches about as much as outlierWeight rows of an extension.
	outlierWeight = 5
	// An extension is judged by laterSampleCount rows that arrive during its training, if they have minLaterOutlierCount outliers.
	laterSampleCount, minLaterOutlierCount = 1024, 16
	// If those are outliers of the extension too, it is trained again on twice the rows, up to maxNarrowAttemptCount times.
	maxNarrowAttemptCount = 3
	// maxHighPriorityRowCount rows take a few core-seconds to train on, and to encode. Half of the cores take about a second
	// for highPriorityRowsPerCore times their number, and are given backlogRowFactor times as many while reads queue.
	maxHighPriorityRowCount, highPriorityRowsPerCore, backlogRowFactor = 50_000, 10_000, 4
)

// errNarrowSample means that the outliers so far are too few distinct rows to describe their topic.
var errNarrowSample = errors.New("the sample of the extension does not describe its topic")

// listExtensions returns the extensions of one base codebook.
func listExtensions(metadata *metapb.Index, baseID uint64) []*metapb.Codebook {
	return slices.DeleteFunc(slices.Clone(metadata.GetExtensions()), func(extension *metapb.Codebook) bool { return extension.BaseId != baseID })
}

func listExtensionIDs(metadata *metapb.Index, baseID uint64) (ids []uint64) {
	for _, extension := range listExtensions(metadata, baseID) {
		ids = append(ids, extension.Id)
	}
	return ids
}

func countSharedIDs(left, right []uint64) (count int) {
	for count < min(len(left), len(right)) && left[count] == right[count] {
		count++
	}
	return count
}

// isExtensionHighPriority takes the number of rows to encode, most of which may be of other topics. The first extension of a topic makes its
// searches about 60 times cheaper, and they may saturate the node until then. The replacement of a small one makes them two to four times cheaper.
func (n *Node) isExtensionHighPriority(rowCount int, isReplacement bool) bool {
	if isReplacement {
		return rowCount <= maxHighPriorityRowCount
	}
	limit := max(maxHighPriorityRowCount, highPriorityRowsPerCore*processors.GetComputeWorkerCount())
	return rowCount <= limit || rowCount <= backlogRowFactor*limit && n.HasReadBacklog()
}

// acquireExtensionWorkers gives a high-priority extension half of the searches' cores until release, or a replacement at most replacementCoreCount.
// With a time slice of its own for each of its short steps, it would wait for a time slice of those searches each time.
func (n *Node) acquireExtensionWorkers(ctx context.Context, rowCount int, isReplacement bool) (_ parallel.Workers, release func()) {
	if !n.isExtensionHighPriority(rowCount, isReplacement) || !n.highPriorityExtensionMutex.TryLock() {
		return n.getLargeExtensionWorkers(), func() {}
	}
	coreCount := max(1, processors.GetComputeWorkerCount()/2)
	if isReplacement {
		coreCount = min(coreCount, replacementCoreCount)
	}
	var releases []func()
	for range coreCount {
		// After an error, the caller finds that ctx has ended.
		if releaseCore, err := n.AcquireSearchCore(ctx); err == nil {
			releases = append(releases, releaseCore)
		}
	}
	return parallel.Workers{Count: len(releases)}, sync.OnceFunc(func() {
		for _, releaseCore := range releases {
			releaseCore()
		}
		n.highPriorityExtensionMutex.Unlock()
	})
}

// getLargeExtensionWorkers takes the idle cores. The extension may be the cure for a lack of those, so it takes one core more while reads queue, or on a large node.
func (n *Node) getLargeExtensionWorkers() parallel.Workers {
	workers := processors.NewLowPriorityWorkers(processors.GetComputeWorkerCount())
	workers.Acquire = func(ctx context.Context) (func(), error) {
		if n.HasReadBacklog() || processors.GetComputeWorkerCount() >= minSlotCoreCount {
			return processors.AcquireSlotOrIdleCore(ctx, n.extensionSlot)
		}
		return processors.AcquireIdleCore(ctx)
	}
	return workers
}

// hasExtensionsOf reports whether g has exactly the extensions that metadata lists for its base.
func (g *layerSet) hasExtensionsOf(metadata *metapb.Index) bool {
	return slices.Equal(g.extensionIDs, listExtensionIDs(metadata, g.id))
}

// followDrift extends the codebook for rows that it describes badly, while the node is the leader. That includes a base
// whose lists are still being built, so that it does not replace the serving one without the newest topics.
func (g *codebookLists) followDrift() {
	c, detector := g.collection, &driftDetector{}
	for interval := driftCheckInterval; wait.Sleep(g.ctx, interval) == nil; {
		interval = driftCheckInterval
		// The rows that arrive while an extension is being applied are checked against it afterwards.
		if layers := g.getLayers(); c.role.Load().IsLeader && layers.hasExtensionsOf(c.metadata.Load()) {
			previousCount := detector.excessCount
			if layers.checkDrift(detector); detector.excessCount-previousCount > minExcessCount/32 {
				interval = risingDriftCheckInterval
			}
		}
	}
}

// FaultBeforeDriftCheck is the fault injection point before each check for drifted rows. The subject is the collection's name.
const FaultBeforeDriftCheck = "index.before_drift_check"

func (g *layerSet) checkDrift(detector *driftDetector) {
	if g.collection.Faults.Inject(g.ctx, FaultBeforeDriftCheck, g.collection.schema.Name) != nil {
		return
	}
	c, hasDrifted := g.collection, detector.checkRows(g.ctx, g)
	// Outliers that no extension absorbs accumulate until they justify a new base.
	driftedCount := float64(g.lists.CountRowsFrom(g.codebook.ListLayers()[0].ListCount())) + outlierWeight*detector.excessCount
	g.driftedRowCount.Store(int64(min(driftedCount, detector.arrivedCount)))
	if !hasDrifted || time.Now().Before(detector.retryTime) {
		return
	}
	err := g.addExtension(g.ctx, detector)
	if err != nil && !errors.Is(err, errNarrowSample) && g.ctx.Err() == nil {
		c.logger.Warn("cannot extend the codebook", "error", err)
	}
	detector.recordAttempt(err)
}

// chooseKeptLayerCount replaces the extension in which most outliers lack room, since they belong to its topic.
// It also keeps the layers few, and ordered by size.
func (g *layerSet) chooseKeptLayerCount(outliers outlierSample) int {
	layers, outlierCount := g.codebook.ListLayers(), outliers.rows.countRows()
	keptCount := min(len(layers), ivf.MaxLayerCount-1)
	for layer := 1; layer < keptCount; layer++ {
		if 2*outliers.oversizedCounts[layer] >= outlierCount {
			return layer
		}
	}
	for keptCount > 1 && float64(g.lists.CountRowsFrom(layers[keptCount-2].ListCount())) < mergeRatio*outliers.weight*float64(outlierCount) {
		keptCount--
	}
	return keptCount
}

// chooseExtensionSize takes the number of the node's rows that the extension is for.
func (g *layerSet) chooseExtensionSize(rowCount float64) (listCount, sampleCount int) {
	c := g.collection
	shardShare := float64(max(1, len(c.listShards()))) / float64(c.schema.ShardCount)
	listCount = ivf.ChooseListCount(int64(expectedGrowth * rowCount / shardShare))
	// The size at which a list is oversized follows from the base, which may have more lists than usual.
	listCount = max(listCount, listCount*g.codebook.ListLayers()[0].ListCount()/ivf.ChooseListCount(max(c.estimateRowCount(), int64(c.metadata.Load().GetCodebook().GetRowCount()))))
	for ivf.GetTrainingByteCount(c.space, listCount, listCount*sampleRowsPerList) > (c.GetMemoryLimit()-c.getByteCount())/2 && listCount*sampleRowsPerList > minExcessCount {
		listCount -= listCount / 8
	}
	return listCount, max(minExcessCount, listCount*sampleRowsPerList)
}

// sampleLists returns about count rows of the lists from firstList on.
func (g *layerSet) sampleLists(firstList, count int) rowSample {
	sample := rowSample{}
	searchEpoch := g.lists.BeginSearch()
	if searchEpoch == nil {
		return sample
	}
	defer searchEpoch.EndRead()
	positions := g.lists.SampleRows(firstList, max(1, g.lists.CountRowsFrom(firstList)/count))
	for _, s := range g.collection.listShards() {
		if m := s.findPostings(g.codebookLists); m != nil {
			sample[s] = positions[m.slot]
		}
	}
	return sample
}

// sampleOutliers returns about outlierCount of the outliers of window, which has about excessCount.
func (g *layerSet) sampleOutliers(ctx context.Context, window logWindow, excessCount float64, outlierCount int, workers parallel.Workers) (outlierSample, error) {
	return g.findOutliers(ctx, window, int(min(float64(outlierCount)*window.countPositions()/excessCount, maxWindowSampleCount)), workers)
}

// findReplacementOutliers reports whether most outliers of window are in the oversized lists of one extension. The few that it returns then
// suffice, because the replacement of that extension samples its lists instead.
func (g *layerSet) findReplacementOutliers(ctx context.Context, window logWindow, excessCount float64) (_ outlierSample, isReplacement bool, _ error) {
	if len(g.extensionIDs) == 0 {
		return outlierSample{}, false, nil
	}
	outliers, err := g.sampleOutliers(ctx, window, excessCount, firstLookOutlierCount, parallel.Workers{})
	return outliers, 2*outliers.excessCount >= excessCount && float64(slices.Max(outliers.oversizedCounts[1:])) >= minReplacedShare*float64(outliers.rows.countRows()), err
}

// addExtension trains and publishes an extension for the outliers that detector has found.
func (g *layerSet) addExtension(ctx context.Context, detector *driftDetector) error {
	c, startTime, window, excessCount := g.collection, time.Now(), detector.window, detector.excessCount
	outliers, isReplacement, err := g.findReplacementOutliers(ctx, window, excessCount)
	if err != nil {
		return err
	}
	encodedCount := int(window.countPositions())
	if isReplacement {
		encodedCount = int(excessCount)
	}
	workers, release := c.acquireExtensionWorkers(ctx, encodedCount, isReplacement)
	defer release()
	if !isReplacement {
		_, sampleCount := g.chooseExtensionSize(excessCount)
		outliers, err = g.sampleOutliers(ctx, window, excessCount, sampleCount, workers)
	}
	if err != nil || outliers.excessCount < min(excessCount, minExcessCount)/2 {
		return err
	}
	keptCount := g.chooseKeptLayerCount(outliers)
	kept := g.codebook.ListLayers()[keptCount-1]
	rowCount := float64(g.lists.CountRowsFrom(kept.ListCount()))
	for s, lists := range outliers.lists {
		// The sample of the replaced layers stands for their outliers too.
		var positions []uint64
		for index, list := range lists {
			if int(list) < kept.ListCount() {
				positions = append(positions, outliers.rows[s][index])
			}
		}
		outliers.rows[s], rowCount = positions, rowCount+outliers.weight*float64(len(positions))
	}
	if !c.isExtensionHighPriority(int(rowCount), keptCount < len(g.codebook.ListLayers())) {
		release()
		workers = c.getLargeExtensionWorkers()
	}
	listCount, sampleCount := g.chooseExtensionSize(rowCount)
	samples := []rowSample{outliers.rows, g.sampleLists(kept.ListCount(), sampleCount)}
	trainer := kept.NewExtensionTrainer(min(listCount, (samples[0].countRows()+samples[1].countRows())/sampleRowsPerList), uint64(kept.ListCount()))
	if err := c.visitVectors(ctx, parallel.Workers{}, samples, trainer.AddRow); err != nil {
		return err
	}
	trained, err := trainer.TrainOnWorkers(ctx, workers)
	if err != nil {
		return err
	}
	// The gate must also admit the rows of the topic that are no outliers.
	recent, _ := window.chooseRows(int(min(gateSampleCount/2*window.countPositions()/rowCount+1, maxWindowSampleCount)))
	fitter := trained.NewGateFitter()
	if err := c.visitVectors(ctx, workers, []rowSample{recent, g.sampleLists(kept.ListCount(), gateSampleCount)}, fitter.AddRow); err != nil {
		return err
	}
	extended := fitter.FitGate()
	if extended == nil {
		return nil
	}
	absorbs, describes, err := g.judgeByLaterOutliers(ctx, extended, window.findLaterRows(), workers)
	if release(); err != nil {
		return err
	} else if isNarrow := absorbs && !describes && detector.attemptCount < maxNarrowAttemptCount; isNarrow || !absorbs {
		c.logger.Info("discarded an extension that does not describe the rows after its training", "node_row_count", int64(rowCount), "is_same_topic", isNarrow)
		if isNarrow {
			return errNarrowSample
		}
		return nil
	}
	if err := g.publishExtension(ctx, keptCount-1, extended, int64(rowCount)); err != nil {
		return err
	}
	detector.recordPublication(g)
	c.logger.Info("extended the codebook", "layer", keptCount, "node_row_count", int64(rowCount), "list_count", extended.ListCount()-kept.ListCount(), "duration", time.Since(startTime))
	return nil
}

// judgeByLaterOutliers takes the rows that have arrived during the training of extended. Both results are true if no outliers are among them.
//
// absorbs is false if most outliers stay out of the last layer. Those are then unrelated bursts and no topic, and a further layer would only slow
// every row and search. describes is false if most are outliers of that layer too, as happens when the sample was a few runs of near-duplicates.
func (g *layerSet) judgeByLaterOutliers(ctx context.Context, extended *ivf.Codebook, later logWindow, workers parallel.Workers) (absorbs, describes bool, _ error) {
	outliers, err := g.findOutliers(ctx, later, laterSampleCount, workers)
	if err != nil || outliers.excessCount <= 0 || outliers.rows.countRows() < minLaterOutlierCount {
		return true, true, err
	}
	var absorbedCount, describedCount atomic.Int64
	lastLayer := len(extended.ListLayers()) - 1
	err = outliers.rows.visitRows(ctx, workers, func() func(*Shard, replica.StoredRow) {
		encoder := newRowEncoder(extended)
		return func(_ *Shard, row replica.StoredRow) {
			if extended.GetLayer(encoder.encodeVector(g.collection.space.Type, row.GetStoredVector())) == lastLayer {
				absorbedCount.Add(1)
			}
			if encoder.encoder.GetRelativeResidual() <= maxRelativeResidual {
				describedCount.Add(1)
			}
		}
	})
	outlierCount := int64(outliers.rows.countRows())
	return 2*absorbedCount.Load() >= outlierCount, 2*describedCount.Load() >= outlierCount, err
}

// visitVectors calls visit on each of workers. The vector is valid only during the call.
func (c *Collection) visitVectors(ctx context.Context, workers parallel.Workers, samples []rowSample, visit func([]float32)) error {
	for _, sample := range samples {
		err := sample.visitRows(ctx, workers, func() func(*Shard, replica.StoredRow) {
			var values []float32
			return func(_ *Shard, row replica.StoredRow) {
				// The copy keeps a read error from interrupting visit.
				values = c.space.Type.AppendDecoded(values[:0], row.GetStoredVector())
				visit(values)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// publishExtension replaces the extensions of g after the first keptCount, unless another node has changed them.
func (g *layerSet) publishExtension(ctx context.Context, keptCount int, extended *ivf.Codebook, rowCount int64) error {
	c, data := g.collection, extended.Encode()
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(int64(len(data)))+metadataTimeout)
	defer cancel()
	reference, err := indexfile.StoreExtension(ctx, c.Objects, c.schema.Id, g.id, g.extensionIDs, data)
	if err != nil {
		return fmt.Errorf("store the extension: %w", err)
	}
	reference.BaseId, reference.ListCount, reference.RowCount = g.id, uint32(extended.ListCount()), uint64(rowCount)
	c.metrics.extensions.Inc()
	return c.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool {
		if index.Codebook == nil || !g.hasExtensionsOf(index) {
			return false
		}
		removeExtensions(index, g.extensionIDs[keptCount:])
		index.Extensions = append(index.Extensions, reference)
		return true
	})
}

// hasStoredExtensions is hasExtensionsOf for the metadata of the meta nodes, which the node's copy follows with a delay. It is false after an error.
func (g *layerSet) hasStoredExtensions(ctx context.Context) (isEqual bool) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	err := g.collection.UpdateIndex(ctx, g.collection.schema.Id, func(index *metapb.Index) (isChanged bool) {
		isEqual = g.hasExtensionsOf(index)
		return false
	})
	return err == nil && isEqual
}

func removeExtensions(index *metapb.Index, ids []uint64) (isChanged bool) {
	count := len(index.Extensions)
	index.Extensions = slices.DeleteFunc(index.Extensions, func(extension *metapb.Codebook) bool { return slices.Contains(ids, extension.Id) })
	return len(index.Extensions) < count
}

// removeUnusedExtensions removes those of earlier codebooks, once the leader no longer searches them.
func (c *Collection) removeUnusedExtensions(ctx context.Context, metadata *metapb.Index) {
	var ids []uint64
	for _, extension := range metadata.Extensions {
		if extension.BaseId != metadata.Codebook.GetId() && c.findLists(extension.BaseId) == nil {
			ids = append(ids, extension.Id)
		}
	}
	if len(ids) > 0 && c.role.Load().IsLeader {
		_ = c.updateMetadata(ctx, metadata.Codebook.GetId(), func(index *metapb.Index) bool { return removeExtensions(index, ids) }) // The next check tries again.
	}
}

// loadExtensions adds the extensions that metadata lists for a base to loaded. It removes a lost
// one and its successors from the metadata. The leader then finds their rows to be outliers again.
func (c *Collection) loadExtensions(ctx context.Context, metadata *metapb.Index, baseID uint64, loaded loadedCodebook) (loadedCodebook, error) {
	ids := listExtensionIDs(metadata, baseID)
	count := countSharedIDs(loaded.extensionIDs, ids)
	codebook := loaded.codebook.ListLayers()[count]
	for _, extension := range listExtensions(metadata, baseID)[count:] {
		data, err := c.readCodebook(ctx, extension)
		if indexfile.IsLost(err) {
			c.logger.Warn("an extension of the codebook is missing or corrupt", "error", err)
			err = c.updateMetadata(ctx, metadata.Codebook.GetId(), func(index *metapb.Index) bool { return removeExtensions(index, ids[count:]) })
			return loadedCodebook{baseID, ids[:count], codebook}, err
		}
		if err == nil {
			codebook, err = codebook.DecodeExtension(data)
		}
		if err != nil {
			return loaded, fmt.Errorf("load extension %016x: %w", extension.Id, err)
		}
		count++
	}
	return loadedCodebook{baseID, ids, codebook}, nil
}
