package ivf

// Probe is a list, with the collection's distance from the query to its centroid.
type Probe struct {
	List     uint32
	Distance float32
}

// Query orders lists and estimates distances for one vector at a time. It holds the buffers of one goroutine.
type Query struct {
	book *Codebook
	// encoder treats the query as a row. Unless the metric is Dot, router shares its scorer.
	encoder *Encoder
	router  router
	tail    tailEstimator

	probes []Probe
	// routedListCount is the number of the router's lists that probes includes.
	routedListCount int
	// ownEntry is valid if hasOwnEntry is set.
	ownEntry    []byte
	hasOwnEntry bool
}

// NewQuery returns a query for the codebook. Prepare must be its first call.
func (c *Codebook) NewQuery() *Query {
	q := &Query{book: c, encoder: c.NewEncoder(), tail: c.newTailEstimator(), ownEntry: make([]byte, c.EntrySize())}
	if q.router.scorer = q.encoder.router.scorer; c.getQueryObjective() == dotObjective {
		q.router.scorer = c.newScorer(dotObjective)
	}
	return q
}

// Prepare sets the vector, which passes Space.Validate. It does not retain v.
func (q *Query) Prepare(v []float32) {
	q.router.setVector(v)
	if q.encoder.router.scorer != q.router.scorer {
		q.encoder.router.setVector(v)
	}
	if q.book.sketchSize > 0 {
		q.tail.setQuery(q.book, q.router.splitVector)
	}
	q.router.reset()
	q.encoder.router.reset()
	q.probes, q.routedListCount, q.hasOwnEntry = q.probes[:0], 0, false
}

// GetRelativeResidual returns how many times worse the vector's list describes it than the lists describe nearly all training
// rows, and at least 1. The neighbors of such a vector are spread over more lists.
func (q *Query) GetRelativeResidual() float64 {
	router := &q.encoder.router
	return max(1, computeResidualRatio(router.getLists(1)[0].score, router.rootScore)/float64(q.book.maxResidualRatio))
}

// GetProbes returns the first count lists, or all lists, of an order that depends only on the vector and the codebook.
// The first is the list that EncodeRow gives the vector, and the others follow approximately best first. The result
// is valid until the next call of Prepare, and must not be modified.
func (q *Query) GetProbes(count int) []Probe {
	firstNode := q.book.getListNode(0)
	if len(q.probes) == 0 {
		q.probes = append(q.probes, q.GetProbe(q.encoder.router.getLists(1)[0].index-firstNode))
	}
	count = min(count, q.book.ListCount())
	for len(q.probes) < count {
		for _, list := range q.router.getLists(q.routedListCount + count - len(q.probes))[q.routedListCount:] {
			if q.routedListCount++; list.index-firstNode != q.probes[0].List {
				q.probes = append(q.probes, Probe{list.index - firstNode, q.router.convertScore(list.score)})
			}
		}
	}
	return q.probes[:count:count]
}

// GetProbe returns the element of GetProbes for list, without ordering any lists.
func (q *Query) GetProbe(list uint32) Probe {
	return Probe{list, q.router.convertScore(q.router.computePathScore(q.book.getListNode(list)))}
}

// EstimateBlocks writes BlockRowCount estimates of the collection's distance for each block of the probe's list. They are
// too low until RefineEstimate has corrected them. The estimate of an entry is finite. That of an unused row is arbitrary, and PutEntry may write such a row meanwhile.
// Consecutive calls for one list can be cheaper than calls that alternate between lists.
func (q *Query) EstimateBlocks(probe Probe, blocks []byte, estimates []float32) {
	q.router.estimateBlocks(q.book.getListNode(probe.List), probe.Distance, q.router.distanceUnit, q.tail.bound, blocks, estimates)
}

// RefineEstimate takes an output of EstimateBlocks with the sketch of its entry. The result is finite, and no lower.
func (q *Query) RefineEstimate(estimate float32, sketch []byte) float32 {
	if len(sketch) == 0 {
		return estimate
	}
	return saturateFloat32(float64(estimate) + float64(q.tail.computeCorrection(q.book.kernel, sketch)*q.router.distanceUnit))
}

// MatchOwnEntry returns a mask of the rows of block whose entry is the one that EncodeRow gives the vector. The bits
// of unused rows are arbitrary, and PutEntry may write such a row meanwhile.
func (q *Query) MatchOwnEntry(block []byte) uint16 {
	if !q.hasOwnEntry {
		q.encoder.encodeEntry(q.ownEntry)
		q.hasOwnEntry = true
	}
	return q.book.matchEntry(block, q.ownEntry)
}
