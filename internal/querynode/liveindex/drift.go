package liveindex

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	driftCheckInterval = 250 * time.Millisecond
	// risingDriftCheckInterval applies while outliers arrive quickly.
	risingDriftCheckInterval = 50 * time.Millisecond
	driftSampleCount         = 256
	// storedSampleCount applies to the first check of a shard's stored rows, whose sampling error no later check corrects.
	storedSampleCount = 4096
	// That check also samples suffixes of the rows, each storedSuffixRatio times shorter than the previous one.
	storedSuffixRatio = 8
	// A row is an outlier if its relative residual exceeds maxRelativeResidual, or if its list is larger than the mean
	// of the base by one of the size ratios and listSizeSlack. That of an extension leaves time to replace it on idle cores.
	maxRelativeResidual   = 1.3
	maxBaseSizeRatio      = 4
	maxExtensionSizeRatio = 2
	listSizeSlack         = 64
	// That must also hold for the mean of its neighborListCount nearest lists. Searches scan those together, so one large list, as
	// of a run of near-duplicates, adds little to their cost, and no extension would lower it.
	neighborListCount = 8
	// The first rows of a topic are often a few runs of near-duplicates, which describe it badly. An extension that was trained for fewer than
	// minMatureRowCount rows is therefore outgrown once it has outgrowthRatio times as many, and all its lists then count as too large.
	minMatureRowCount, outgrowthRatio = 20_000, 3
	// usualOutlierShare of the rows may be outliers. minExcessCount further ones on this node suffice to train an extension.
	usualOutlierShare = 0.03
	minExcessCount    = 4096
	// minHighPriorityExcessCount suffices while reads queue, unless a projection must be fitted.
	minHighPriorityExcessCount = 1024
)

var extensionBackoff = wait.Backoff{Initial: 2 * time.Second, Max: 5 * time.Minute}

// rowSample holds ascending positions by shard.
type rowSample map[*Shard][]uint64

func (s rowSample) countRows() (rowCount int) {
	for _, positions := range s {
		rowCount += len(positions)
	}
	return rowCount
}

// visitRows calls a visitor for each row that is still live and intact. A shard has one visitor and one view.
func (s rowSample) visitRows(ctx context.Context, workers parallel.Workers, newVisitor func() func(*Shard, replica.StoredRow)) error {
	shards, visitors := slices.Collect(maps.Keys(s)), sync.Pool{New: func() any { return newVisitor() }}
	return workers.RunEach(ctx, len(shards), func(index int) error {
		view, isLoaded := shards[index].acquireView()
		if !isLoaded {
			return nil
		}
		defer view.Release()
		visit := visitors.Get().(func(*Shard, replica.StoredRow))
		defer visitors.Put(visit)
		var verifier replica.RowVerifier
		_ = view.GuardRead(func() error { // The shard's remaining rows are not intact.
			for _, position := range s[shards[index]] {
				if row, isLive := view.FindLiveRow(position); isLive && position <= view.Applied() && verifier.VerifyRow(row) == nil {
					visit(shards[index], row)
				}
			}
			return nil
		})
		return nil
	})
}

// logWindow holds a range of positions for each shard.
type logWindow map[*Shard]positionRange

// positionRange is (start, end].
type positionRange struct{ start, end uint64 }

func (w logWindow) countPositions() (count float64) {
	for _, positions := range w {
		count += float64(positions.end - positions.start)
	}
	return count
}

// shortenToSuffix keeps the last 1/storedSuffixRatio of each range.
func (w logWindow) shortenToSuffix() logWindow {
	suffix := logWindow{}
	for s, positions := range w {
		suffix[s] = positionRange{positions.end - (positions.end-positions.start)/storedSuffixRatio, positions.end}
	}
	return suffix
}

// findLaterRows returns the positions that have been applied after those of w.
func (w logWindow) findLaterRows() logWindow {
	later := logWindow{}
	for s, positions := range w {
		if view, isLoaded := s.acquireView(); isLoaded {
			later[s] = positionRange{positions.end, max(positions.end, view.Applied())}
			view.Release()
		}
	}
	return later
}

// chooseRows returns about count evenly spaced positions, or all, and the number that each of them stands for.
func (w logWindow) chooseRows(count int) (sample rowSample, weight float64) {
	sample, weight = rowSample{}, max(1, w.countPositions()/float64(count))
	for s, positions := range w {
		for offset := rand.Float64() * weight; offset < float64(positions.end-positions.start); offset += weight {
			sample[s] = append(sample[s], positions.start+1+uint64(offset))
		}
	}
	return sample, weight
}

// outlierSample is the distinct outliers of a sample. No training could separate identical vectors.
type outlierSample struct {
	rows rowSample
	// lists is parallel to rows.
	lists map[*Shard][]uint32
	// oversizedCounts holds, by layer, the outliers that are in too large a list.
	oversizedCounts []int
	// excessCount estimates the outliers of the whole window beyond usualOutlierShare. It may be negative.
	excessCount, weight float64
}

// listOutgrownLayers has an element for each layer.
func (g *layerSet) listOutgrownLayers() []bool {
	layers := g.codebook.ListLayers()
	isOutgrown := make([]bool, len(layers))
	for _, extension := range listExtensions(g.collection.metadata.Load(), g.id) {
		if layer := slices.Index(g.extensionIDs, extension.Id) + 1; layer > 0 && extension.RowCount < minMatureRowCount {
			rowCount := g.lists.CountRowsFrom(layers[layer-1].ListCount()) - g.lists.CountRowsFrom(layers[layer].ListCount())
			isOutgrown[layer] = rowCount >= max(outgrowthRatio*int(extension.RowCount), minExcessCount)
		}
	}
	return isOutgrown
}

// findOutliers encodes about sampleCount rows of window.
func (g *layerSet) findOutliers(ctx context.Context, window logWindow, sampleCount int, workers parallel.Workers) (outlierSample, error) {
	layers, isOutgrown := g.codebook.ListLayers(), g.listOutgrownLayers()
	sample, weight := window.chooseRows(sampleCount)
	found := outlierSample{rows: rowSample{}, lists: map[*Shard][]uint32{}, oversizedCounts: make([]int, len(layers)), weight: weight}
	meanSize, hashes := float64(g.lists.GetEntryCount())/float64(layers[0].ListCount()), map[uint64]bool{}
	var mutex sync.Mutex
	err := sample.visitRows(ctx, workers, func() func(*Shard, replica.StoredRow) {
		encoder, query := newRowEncoder(g.codebook), g.codebook.NewQuery()
		return func(s *Shard, row replica.StoredRow) {
			list, layer, maxSize := encoder.encodeVector(g.collection.space.Type, row.GetStoredVector()), 0, maxBaseSizeRatio*meanSize
			for int(list) >= layers[layer].ListCount() {
				layer, maxSize = layer+1, maxExtensionSizeRatio*meanSize
			}
			isOversized, hash := float64(g.lists.GetListSize(list)) > maxSize+listSizeSlack, xxhash.Sum64(row.GetStoredVector())
			isRemote := encoder.encoder.GetRelativeResidual() > maxRelativeResidual
			// Only the size of an extension's lists is counted apart.
			if isOutgrown[layer] {
				isOversized = true
			} else if isOversized = isOversized && (layer > 0 || !isRemote); isOversized {
				query.Prepare(g.collection.space.Type.Decode(row.GetStoredVector(), &encoder.values))
				isOversized = g.computeMeanListSize(query.GetProbes(neighborListCount)) > maxSize+listSizeSlack
			}
			mutex.Lock()
			defer mutex.Unlock()
			found.excessCount -= usualOutlierShare * weight
			if (isOversized || isRemote) && !hashes[hash] {
				hashes[hash], found.excessCount = true, found.excessCount+weight
				found.rows[s], found.lists[s] = append(found.rows[s], row.GetPosition()), append(found.lists[s], list)
				if isOversized {
					found.oversizedCounts[layer]++
				}
			}
		}
	})
	return found, err
}

func (g *layerSet) computeMeanListSize(probes []ivf.Probe) (meanSize float64) {
	for _, probe := range probes {
		meanSize += float64(g.lists.GetListSize(probe.List)) / float64(len(probes))
	}
	return meanSize
}

// driftDetector is a cumulative sum test on the outliers among the rows that arrive for one base codebook. Its first check
// covers all stored rows, so a new leader loses nothing.
type driftDetector struct {
	// window holds the positions since excessCount was last 0.
	window      logWindow
	excessCount float64
	// arrivedCount counts the positions that were applied after the first check, and usualCount those since the last excess.
	arrivedCount, usualCount float64
	// attemptCount is the number of adaptations since the rows were last usual. Each doubles the excess that the next
	// one needs, so outliers that no extension absorbs cost a bounded share of the CPU.
	attemptCount int
	// retryTime follows failureCount consecutive errors.
	retryTime    time.Time
	failureCount int
	// extensionIDs are those of the last check.
	extensionIDs []uint64
	// extendedLayers are those for which an extension was last published. They remain if that is lost before the node has loaded it.
	extendedLayers *layerSet
	// extendedWindow and extendedExcessCount are the window and excessCount of that extension.
	extendedWindow      logWindow
	extendedExcessCount float64
}

// checkRows samples the rows that have arrived since the last call, and reports whether g needs an extension for d.window.
func (d *driftDetector) checkRows(ctx context.Context, g *layerSet) (hasDrifted bool) {
	if d.extendedLayers != g {
		d.extendedLayers, d.extendedWindow = nil, nil
	}
	count := len(g.extensionIDs)
	if count < len(d.extensionIDs) && countSharedIDs(g.extensionIDs, d.extensionIDs) == count {
		// An extension was lost, so the stored rows must be checked again.
		d.window, d.attemptCount, d.extendedLayers = nil, 0, nil
	} else if d.extendedLayers == g && g.hasStoredExtensions(ctx) {
		d.restoreExtendedWindow()
	}
	d.extensionIDs = g.extensionIDs
	arrived, stored, window := logWindow{}, logWindow{}, logWindow{}
	for _, s := range g.collection.listShards() {
		previous, isKnown := d.window[s]
		end := previous.end
		if view, isLoaded := s.acquireView(); isLoaded {
			end = max(end, view.Applied())
			view.Release()
		} else if !isKnown {
			continue
		}
		if isKnown {
			arrived[s], window[s] = positionRange{previous.end, end}, positionRange{previous.start, end}
		} else {
			stored[s] = positionRange{0, end}
		}
	}
	d.arrivedCount += arrived.countPositions()
	found, _ := g.findOutliers(ctx, arrived, driftSampleCount, parallel.Workers{}) // It fails only when ctx ends.
	suffix, storedExcessCount := g.findDriftedSuffix(ctx, stored)
	maps.Copy(window, suffix)
	d.window = window
	requiredCount := float64(int64(minExcessCount) << d.attemptCount)
	if d.excessCount += found.excessCount + storedExcessCount; d.excessCount <= 0 {
		d.clearWindow()
		if d.usualCount += arrived.countPositions(); d.usualCount > requiredCount {
			d.attemptCount = 0
		}
	}
	if d.attemptCount == 0 && g.codebook.SketchSize() == 0 && g.collection.HasReadBacklog() {
		requiredCount = minHighPriorityExcessCount
	}
	return d.excessCount >= requiredCount
}

// findDriftedSuffix returns the newest rows of stored that have the greatest excess, as a check of each at its arrival would have.
// Among all rows, the usual ones would outweigh a recent topic.
func (g *layerSet) findDriftedSuffix(ctx context.Context, stored logWindow) (best logWindow, excessCount float64) {
	for suffix := stored; best == nil || suffix.countPositions() >= minExcessCount; suffix = suffix.shortenToSuffix() {
		found, _ := g.findOutliers(ctx, suffix, storedSampleCount, parallel.Workers{}) // It fails only when ctx ends.
		if best == nil || found.excessCount > excessCount {
			best, excessCount = suffix, found.excessCount
		}
	}
	return best, excessCount
}

// recordPublication precedes the recordAttempt of an extension of g.
func (d *driftDetector) recordPublication(g *layerSet) {
	d.extendedLayers, d.extendedWindow, d.extendedExcessCount = g, maps.Clone(d.window), d.excessCount
}

// restoreExtendedWindow follows the loss of the published extension. A check of all stored rows would not replace it if
// its outliers are less than usualOutlierShare of those.
func (d *driftDetector) restoreExtendedWindow() {
	for s, positions := range d.window {
		d.window[s] = positionRange{min(d.extendedWindow[s].start, positions.start), positions.end}
	}
	d.excessCount, d.attemptCount, d.extendedLayers = d.excessCount+d.extendedExcessCount, 0, nil
}

// recordAttempt keeps the window after an error, because no further row of its topic may arrive.
func (d *driftDetector) recordAttempt(err error) {
	if errors.Is(err, errNarrowSample) {
		d.attemptCount++
		return
	} else if err != nil {
		d.retryTime, d.failureCount = time.Now().Add(extensionBackoff.GetDelay(d.failureCount)), d.failureCount+1
		return
	}
	d.clearWindow()
	d.usualCount, d.failureCount, d.attemptCount = 0, 0, min(d.attemptCount+1, 20)
}

func (d *driftDetector) clearWindow() {
	for s, positions := range d.window {
		d.window[s] = positionRange{positions.end, positions.end}
	}
	d.excessCount = 0
}
