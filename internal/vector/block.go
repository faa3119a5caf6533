package vector

// Block is a run of row-major vectors that one writer extends while searches read its earlier rows.
type Block struct {
	space   Space
	storage []float32
	// norms has one element per row of capacity under Cosine.
	norms []float32
	// rowCount is accessed only by the writer.
	rowCount int
}

// NewBlock returns an empty block over storage, whose length is its capacity.
func NewBlock(space Space, storage []float32) *Block {
	block := &Block{space: space, storage: storage}
	if space.Metric == Cosine {
		block.norms = make([]float32, len(storage)/space.Dimension)
	}
	return block
}

// Extend makes the rows below rowCount searchable. They must not change afterwards.
func (b *Block) Extend(rowCount int) {
	for ; b.rowCount < rowCount; b.rowCount++ {
		if b.norms != nil {
			b.norms[b.rowCount] = computeNorm(b.getRow(b.rowCount))
		}
	}
}

// Release frees the block's derived data. No search may use the block afterwards.
func (b *Block) Release() {
	b.storage, b.norms = nil, nil
}

func (b *Block) getRow(row int) []float32 {
	return b.storage[row*b.space.Dimension:][:b.space.Dimension]
}

// computeDistances returns the distances from query, whose norm is queryNorm, to four rows.
func (b *Block) computeDistances(query []float32, queryNorm float32, rows [4]int) [4]float32 {
	group := rowGroup{b.getRow(rows[0]), b.getRow(rows[1]), b.getRow(rows[2]), b.getRow(rows[3])}
	if b.space.Metric == L2 {
		return computeSquaredDistances(query, &group)
	}
	distances := computeDots(query, &group)
	for index, dot := range distances {
		if b.space.Metric == Cosine {
			distances[index] = 1 - dot/(queryNorm*b.norms[rows[index]])
		} else {
			distances[index] = 0 - dot
		}
	}
	return distances
}
