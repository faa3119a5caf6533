package checker

import (
	"context"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// A tile holds the dot products of tileRowCount rows with the panelWidth queries of a panel.
	tileRowCount, panelWidth = 4, 16
	// scanBlockSize rows are generated at a time, and stay in the cache while every panel passes over them.
	scanBlockSize = 16 * tileRowCount
)

type tile [tileRowCount][panelWidth]float32

// panel holds consecutive samples' queries, component by component.
type panel struct {
	components [][panelWidth]float32
	// minProducts holds each query's lowest dot product with a row that can be a hit or nearer than one.
	minProducts [panelWidth]float32
}

// sampleScan passes each stable version to the samples that had to see it and that it is near.
type sampleScan struct {
	checker                *Checker
	samples                []*sample
	firstSample, endSample uint32
	panels                 []panel
}

func newSampleScan(c *Checker, samples []*sample) *sampleScan {
	s := &sampleScan{checker: c, samples: samples, endSample: c.sampler.count.Load()}
	s.firstSample = s.endSample - uint32(len(samples))
	// The distance is a decreasing linear function of the dot product.
	intercept, slope := c.convertCosine(0), c.convertCosine(1)-c.convertCosine(0)
	for group := range slices.Chunk(samples, panelWidth) {
		p := panel{components: make([][panelWidth]float32, c.dimension)}
		for lane := range p.minProducts {
			p.minProducts[lane] = math.MaxFloat32
		}
		for lane, sample := range group {
			p.minProducts[lane] = float32((sample.cutoff + c.GetTolerance() + c.getMaxRoundingEffect() - intercept) / slope)
			for component, value := range sample.query.Vector {
				p.components[component][lane] = value
			}
		}
		s.panels = append(s.panels, p)
	}
	return s
}

// scanStableVersions also frees the ended versions.
func (s *sampleScan) scanStableVersions(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range uint64(partitionCount) {
		group.Go(func() error { return s.scanPartition(ctx, index*keyRunLength) })
	}
	return group.Wait()
}

func (s *sampleScan) scanPartition(ctx context.Context, firstKey uint64) error {
	c := s.checker
	block, vectors := make([]stableVersion, 0, scanBlockSize), make([]float32, scanBlockSize*c.dimension)
	addVersion := func(v stableVersion) {
		if block = append(block, v); len(block) == scanBlockSize {
			s.scanBlock(block, vectors)
			block = block[:0]
		}
	}
	p := c.lockPartition(firstKey)
	ended, endedCount := p.ended, p.endedCount
	p.ended, p.endedCount = nil, 0
	p.mutex.Unlock()
	for index := uint64(0); index < endedCount && ctx.Err() == nil; index++ {
		addVersion(*ended.getElement(index))
	}
	for ; firstKey < c.GetKeyCount() && ctx.Err() == nil; firstKey += partitionCount * keyRunLength {
		for offset, state := range c.copyKeyRun(firstKey) {
			if v, ok := state.getStableVersion(firstKey+uint64(offset), s.endSample); ok {
				addVersion(v)
			}
		}
	}
	s.scanBlock(block, vectors)
	return ctx.Err()
}

// scanBlock overwrites vectors, which has room for scanBlockSize rows.
func (s *sampleScan) scanBlock(block []stableVersion, vectors []float32) {
	c := s.checker
	firstSample, endSample := s.endSample, s.firstSample
	// These cache each row's rank plus one.
	var projectionRanks, subjectRanks [scanBlockSize]int
	getVector := func(row int) []float32 { return vectors[row*c.dimension:][:c.dimension] }
	for row, v := range block {
		c.FillVector(getVector(row), v.key, v.sequence)
		firstSample, endSample = min(firstSample, max(v.firstSample, s.firstSample)), max(endSample, v.endSample)
	}
	visitPair := func(row, sampleIndex int, product float32) {
		v, number, target := block[row], s.firstSample+uint32(sampleIndex), s.samples[sampleIndex]
		if number < v.firstSample || number >= v.endSample {
			return
		}
		rank := c.computeRank(v.versionID)
		if filter := target.query.Filter; filter.IsCorrelated {
			cached := &projectionRanks[row]
			if filter.isBySubject {
				cached = &subjectRanks[row]
			}
			if *cached == 0 {
				*cached = 1 + c.computeCorrelatedRank(filter, getVector(row))
			}
			rank = *cached - 1
		}
		if !target.query.Filter.containsRank(rank) {
			return
		}
		if c.getMaxRoundingEffect() == 0 {
			target.addNeighbor(v.versionID, c.convertCosine(float64(product)))
		} else if distance := c.ComputeDistance(target.query.Vector, getVector(row)); distance <= target.cutoff+c.GetTolerance() {
			target.addNeighbor(v.versionID, distance)
		}
	}
	var products tile
	for index := int(firstSample-s.firstSample) / panelWidth; index*panelWidth < int(endSample-s.firstSample); index++ {
		p := &s.panels[index]
		for firstRow := 0; firstRow < len(block); firstRow += tileRowCount {
			multiplyTile(&products, vectors[firstRow*c.dimension:], p.components)
			for row := range min(tileRowCount, len(block)-firstRow) {
				for lane, product := range &products[row] {
					if product >= p.minProducts[lane] {
						visitPair(firstRow+row, index*panelWidth+lane, product)
					}
				}
			}
		}
	}
}

// multiplyTilePortable multiplies the first tileRowCount vectors of rows by a panel's components.
func multiplyTilePortable(output *tile, rows []float32, components [][panelWidth]float32) {
	*output = tile{}
	for row := range output {
		for index, value := range rows[row*len(components):][:len(components)] {
			for lane, component := range &components[index] {
				output[row][lane] += value * component
			}
		}
	}
}

// QueryBatchSize is the most queries of one call of ComputeDotProducts.
const QueryBatchSize = panelWidth

// ComputeDotProducts returns, for each query, its float32 dot product with each of the concatenated rows.
func ComputeDotProducts(rows []float32, queries [][]float32) [][]float32 {
	dimension := len(queries[0])
	rowCount, components, output := len(rows)/dimension, make([][panelWidth]float32, dimension), make([][]float32, len(queries))
	for lane, query := range queries {
		output[lane] = make([]float32, rowCount)
		for component, value := range query {
			components[component][lane] = value
		}
	}
	var products tile
	for firstRow := 0; firstRow < rowCount; firstRow += tileRowCount {
		block := rows[firstRow*dimension:]
		if len(block) < tileRowCount*dimension {
			block = slices.Concat(block, make([]float32, tileRowCount*dimension))
		}
		multiplyTile(&products, block, components)
		for row := range min(tileRowCount, rowCount-firstRow) {
			for lane := range output {
				output[lane][firstRow+row] = products[row][lane]
			}
		}
	}
	return output
}
