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
	samples    []*sample
	components [][panelWidth]float32
	// minProducts holds each query's lowest dot product with a row that can be a hit or nearer than one.
	minProducts [panelWidth]float32
}

// sampleScan passes each stable version to the samples that had to see it and that it is near.
type sampleScan struct {
	checker   *Checker
	endSample uint32
	panels    []panel
	// The samples without a vector are listed under the least frequent keyword of their filter, or else its contributor.
	samplesByKeyword, samplesByContributor map[uint32][]*sample
}

func newSampleScan(c *Checker, allSamples []*sample) *sampleScan {
	s := &sampleScan{checker: c, endSample: c.sampler.count.Load(), samplesByKeyword: map[uint32][]*sample{}, samplesByContributor: map[uint32][]*sample{}}
	var samples []*sample
	for _, sample := range allSamples {
		switch keyword, contributor := slices.Max(sample.query.Filter.Keywords[:]), sample.query.Filter.Contributor; {
		case sample.query.Vector != nil:
			samples = append(samples, sample)
		case keyword != 0:
			s.samplesByKeyword[keyword] = append(s.samplesByKeyword[keyword], sample)
		default:
			s.samplesByContributor[contributor] = append(s.samplesByContributor[contributor], sample)
		}
	}
	// The distance is a decreasing linear function of the dot product.
	intercept, slope := c.convertCosine(0), c.convertCosine(1)-c.convertCosine(0)
	for group := range slices.Chunk(samples, panelWidth) {
		p := panel{samples: group, components: make([][panelWidth]float32, c.dimension)}
		for lane := range p.minProducts {
			p.minProducts[lane] = math.MaxFloat32
		}
		for lane, sample := range group {
			p.minProducts[lane] = float32((sample.cutoff + c.GetTolerance() + c.computeNormError(sample.query.Vector) - intercept) / slope)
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
	firstSample, endSample := s.endSample, uint32(0)
	var rows [scanBlockSize]modelRow
	var maxNormError float64
	for index, v := range block {
		rows[index] = c.newRow(v.versionID, vectors[index*c.dimension:][:c.dimension])
		maxNormError = max(maxNormError, c.computeNormError(rows[index].getVector()))
		firstSample, endSample = min(firstSample, v.firstSample), max(endSample, v.endSample)
	}
	visitPair := func(index int, target *sample, product float32) {
		v, row := &block[index], &rows[index]
		switch {
		case target.number < v.firstSample || target.number >= v.endSample || !row.passesFilter(&target.query.Filter):
		case target.query.Vector == nil:
			target.addNeighbor(v.versionID, 0)
		case !c.isRounded():
			target.addNeighbor(v.versionID, c.convertCosine(float64(product)))
		default:
			if distance := c.ComputeDistance(target.query.Vector, row.vector); distance <= target.cutoff+c.GetTolerance() {
				target.addNeighbor(v.versionID, distance)
			}
		}
	}
	if len(s.samplesByKeyword)+len(s.samplesByContributor) > 0 {
		for index := range block {
			terms := rows[index].getTerms()
			for _, target := range s.samplesByContributor[terms.contributor] {
				visitPair(index, target, 0)
			}
			for _, keyword := range &terms.keywords {
				for _, target := range s.samplesByKeyword[keyword] {
					visitPair(index, target, 0)
				}
			}
		}
	}
	var products tile
	productMargin := float32(maxNormError / (c.convertCosine(0) - c.convertCosine(1)))
	for index := range s.panels {
		p := &s.panels[index]
		if p.samples[0].number >= endSample || p.samples[len(p.samples)-1].number < firstSample {
			continue
		}
		minProducts := p.minProducts
		for lane := range p.samples {
			minProducts[lane] -= productMargin
		}
		for firstRow := 0; firstRow < len(block); firstRow += tileRowCount {
			multiplyTile(&products, vectors[firstRow*c.dimension:], p.components)
			for row := range min(tileRowCount, len(block)-firstRow) {
				for lane, product := range &products[row] {
					if product >= minProducts[lane] {
						visitPair(firstRow+row, p.samples[lane], product)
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
