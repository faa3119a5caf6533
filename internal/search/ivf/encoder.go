package ivf

// Encoder assigns and encodes rows. It holds the buffers of one goroutine.
type Encoder struct {
	layers []layerEncoder
	// assigned is the layer of the latest row.
	assigned *layerEncoder
}

type layerEncoder struct {
	router router
	coder  residualCoder
}

// NewEncoder returns an encoder for the codebook.
func (c *Codebook) NewEncoder() *Encoder {
	e := &Encoder{}
	for _, layer := range c.ListLayers() {
		e.layers = append(e.layers, layerEncoder{router{scorer: layer.newScorer(distanceObjective), isAssigning: true}, layer.newResidualCoder()})
	}
	return e
}

// EncodeRow writes the entry of v, which passes Space.Validate, and returns its list.
func (e *Encoder) EncodeRow(v []float32, entry []byte) (list uint32) {
	list = e.encodeRow(entry, func(layer *layerEncoder) { layer.setVector(v) })
	if e.assigned.router.book.hasSecondEntries {
		e.assigned.encodeSecondEntry(entry)
	}
	return list
}

// encodeRow moves a row to each later layer whose gate admits it and whose list is nearer. It calls prepare before it uses a layer.
func (e *Encoder) encodeRow(entry []byte, prepare func(*layerEncoder)) (list uint32) {
	for index := range e.layers {
		layer := &e.layers[index]
		if index > 0 && !layer.router.book.admitsEntry(list, entry) {
			continue
		}
		if prepare(layer); index == 0 || layer.getDistance() < e.assigned.getDistance() {
			e.assigned, list = layer, layer.encodeEntry(entry)
		}
	}
	return list
}

// GetRelativeResidual returns how many times worse the latest row's list describes it than the lists describe nearly all training rows.
func (e *Encoder) GetRelativeResidual() float64 {
	router := &e.assigned.router
	return computeResidualRatio(router.getLists(1)[0].score, router.rootScore) / float64(router.book.maxResidualRatio)
}

func (e *layerEncoder) setVector(v []float32) {
	e.router.setVector(v)
	e.router.reset()
}

// getDistance returns the distance from the router's vector to its nearest list.
func (e *layerEncoder) getDistance() float64 {
	return e.router.getLists(1)[0].score * e.router.distanceUnit
}

// encodeEntry encodes the router's vector.
func (e *layerEncoder) encodeEntry(entry []byte) (list uint32) {
	index := e.router.getLists(1)[0].index
	e.encodeFirstEntry(entry, index)
	return e.router.book.getNodeList(index)
}

// encodeFirstEntry encodes the router's vector in the list whose node is at index.
func (e *layerEncoder) encodeFirstEntry(entry []byte, index uint32) {
	book := e.router.book
	if e.encodeResidual(entry, index); book.sketchSize > 0 {
		book.encodeSketch(book.GetSketch(entry), e.router.splitVector)
	}
}

// encodeResidual writes what a block holds of the router's vector in the list whose node is at index.
func (e *layerEncoder) encodeResidual(entry []byte, index uint32) {
	book := e.router.book
	book.computeCentroid(e.coder.centroid, index)
	book.kernel.combine(e.coder.residual, e.router.head, e.coder.centroid, 1, -1)
	e.coder.encodeEntry(entry, book.getQueryObjective(), book.isLocal(index), e.router.tailSquaredNorm)
}
