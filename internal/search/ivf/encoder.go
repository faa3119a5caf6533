package ivf

// Encoder assigns and encodes rows. It holds the buffers of one goroutine.
type Encoder struct {
	router router
	coder  residualCoder
}

// NewEncoder returns an encoder for the codebook.
func (c *Codebook) NewEncoder() *Encoder {
	return &Encoder{router{scorer: c.newScorer(distanceObjective), isAssigning: true}, c.newResidualCoder()}
}

// EncodeRow writes the entry of v, which passes Space.Validate, and returns its list.
func (e *Encoder) EncodeRow(v []float32, entry []byte) (list uint32) {
	e.router.setVector(v)
	e.router.reset()
	return e.encodeEntry(entry)
}

// encodeEntry encodes the router's vector.
func (e *Encoder) encodeEntry(entry []byte) (list uint32) {
	book, index := e.router.book, e.router.getLists(1)[0].index
	book.computeCentroid(e.coder.centroid, index)
	book.kernel.combine(e.coder.residual, e.router.head, e.coder.centroid, 1, -1)
	e.coder.encodeEntry(entry, book.getQueryObjective(), book.nodes[index].isLocal, e.router.tailSquaredNorm)
	if book.sketchSize > 0 {
		book.encodeSketch(book.GetSketch(entry), e.router.splitVector)
	}
	return index - book.getListNode(0)
}
