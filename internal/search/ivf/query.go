package ivf

import (
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Probe is a list, with the collection's distance from the query to its centroid.
type Probe struct {
	List     uint32
	Distance float32
}

// Query orders lists and estimates distances for one vector at a time. It holds the buffers of one goroutine.
type Query struct {
	book *Codebook
	// encoder treats the query as a row. Unless the metric is Dot, the routers of layers share its scorers.
	encoder  *Encoder
	layers   []layerQuery
	probes   []Probe
	ownEntry []byte
	// isOrdered has a bit for each list, which is set if probes includes it.
	isOrdered []uint64
	// errorMargin is the number of standard errors by which an estimate is too low.
	errorMargin float64
	hasUnitRows bool
}

type layerQuery struct {
	router
	tail tailEstimator
	// remoteScorer is nil until the first remote query.
	remoteScorer *scorer
	// routedListCount is the number of the router's lists that Query.probes includes.
	routedListCount int
}

// NewQuery returns a query for the codebook. Prepare must be its first call.
func (c *Codebook) NewQuery() *Query {
	q := &Query{book: c, encoder: c.NewEncoder(), ownEntry: make([]byte, c.EntrySize()), isOrdered: make([]uint64, (c.ListCount()+63)/64)}
	for index, layer := range c.ListLayers() {
		scorer := q.encoder.layers[index].router.scorer
		if c.getQueryObjective() == dotObjective {
			scorer = layer.newScorer(dotObjective)
		}
		q.layers = append(q.layers, layerQuery{router: router{scorer: scorer}, tail: layer.newTailEstimator()})
	}
	return q
}

// Prepare sets the vector, which passes Space.Validate. It does not retain v.
func (q *Query) Prepare(v []float32) {
	q.setRowVector(v)
	ownList := q.encoder.encodeRow(q.ownEntry, func(*layerEncoder) {})
	q.setQueryVector(v, ownList)
	q.addProbe(q.GetProbe(ownList))
}

func (q *Query) setRowVector(v []float32) {
	for index := range q.layers {
		q.encoder.layers[index].setVector(v)
	}
}

// setQueryVector follows setRowVector. ownList is the list that EncodeRow gives v.
func (q *Query) setQueryVector(v []float32, ownList uint32) {
	magnification := 1.0
	if q.errorMargin > 0 {
		magnification = q.encoder.layers[q.GetLayer(ownList)].router.chooseMagnification(ownList, q.hasUnitRows)
	}
	for index := range q.layers {
		layer, rowScorer := &q.layers[index], q.encoder.layers[index].router.scorer
		if layer.objective == distanceObjective {
			layer.selectScorer(rowScorer, magnification)
		}
		if layer.scorer != rowScorer {
			layer.setVector(v)
		}
		if q.book.sketchSize > 0 {
			codeError := 0.0
			if int(q.GetLayer(ownList)) == index {
				codeError = layer.computeUsualCodeError(layer.book.getListNode(ownList))
			}
			layer.tail.setQuery(layer.book, layer.splitVector, q.errorMargin, codeError)
		}
		layer.reset()
		layer.routedListCount = 0
	}
	for _, probe := range q.probes {
		q.isOrdered[probe.List/64] = 0
	}
	q.probes = q.probes[:0]
}

// addProbe ignores a list that the order already has.
func (q *Query) addProbe(probe Probe) {
	if word, bit := &q.isOrdered[probe.List/64], uint64(1)<<(probe.List%64); *word&bit == 0 {
		*word, q.probes = *word|bit, append(q.probes, probe)
	}
}

// Route is what a query of the same vector and codebook has computed: a prefix of its lists, and its own entry.
type Route struct {
	Probes   []Probe
	OwnEntry []byte
}

// GetRoute returns a route with count probes. It is valid until the next call of Prepare, and must not be modified.
func (q *Query) GetRoute(count int) Route { return Route{q.GetProbes(count), q.ownEntry} }

// PrepareWithRoute is Prepare without a search of the codebook, unless route has no probes. GetRelativeResidual must not follow it.
func (q *Query) PrepareWithRoute(v []float32, route Route) error {
	if len(route.Probes) == 0 {
		q.Prepare(v)
		return nil
	}
	if len(route.OwnEntry) != len(q.ownEntry) {
		return fmt.Errorf("route has an entry of %d bytes, expected %d", len(route.OwnEntry), len(q.ownEntry))
	}
	listCount := q.book.ListCount()
	for _, probe := range route.Probes {
		if int(probe.List) >= listCount {
			return fmt.Errorf("probe has list %d, expected a list below %d", probe.List, listCount)
		}
	}
	q.setRowVector(v)
	q.setQueryVector(v, route.Probes[0].List)
	copy(q.ownEntry, route.OwnEntry)
	for _, probe := range route.Probes {
		q.addProbe(probe)
	}
	return nil
}

// GetRelativeResidual returns how many times worse the vector's list describes it than the lists describe nearly all training
// rows. The neighbors of such a vector are spread over more lists.
func (q *Query) GetRelativeResidual() float64 {
	residual, router := q.encoder.GetRelativeResidual(), &q.encoder.assigned.router
	if q.book.space.Metric != vector.Dot {
		return residual
	}
	// The stretched axis lets a list explain much of a vector that is far from it. Few rows are twice as far from a list as usual.
	own, book := router.getLists(1)[0], router.book
	radius, tailNorm := float64(book.nodes[own.index].radius), float64(book.MaxNorm)
	return max(residual, own.score/max(2*(max(float64(radius*radius), book.meanSquaredListRadius)+float64(tailNorm*tailNorm)), minWorkingNorm))
}

// GetProbes returns the first count lists, or all lists, of an order that depends only on the vector and the codebook.
// The first is the list that EncodeRow gives the vector, and the others follow approximately best first. The result
// is valid until the next call of Prepare, and must not be modified.
func (q *Query) GetProbes(count int) []Probe {
	count = min(count, q.book.ListCount())
	for len(q.probes) < count {
		var best *layerQuery
		var bestProbe Probe
		for index := range q.layers {
			layer := &q.layers[index]
			if probe, exists := layer.peekProbe(); exists && (best == nil || layer.getOrderKey(probe) < best.getOrderKey(bestProbe)) {
				best, bestProbe = layer, probe
			}
		}
		best.routedListCount++
		q.addProbe(bestProbe)
	}
	return q.probes[:count:count]
}

// CountOrderedLists returns about the count up to which GetProbes needs no further search of the codebook.
func (q *Query) CountOrderedLists() (count int) {
	for index := range q.layers {
		count += len(q.layers[index].lists.accepted)
	}
	return count
}

func (l *layerQuery) peekProbe() (_ Probe, exists bool) {
	lists := l.getLists(l.routedListCount + 1)
	if len(lists) == l.routedListCount {
		return Probe{}, false
	}
	next := lists[l.routedListCount]
	return Probe{l.book.getNodeList(next.index), l.convertScore(next.score)}, true
}

func (l *layerQuery) getOrderKey(probe Probe) float32 {
	term := l.rankWeight * l.book.getRankTerm(l.book.getListNode(probe.List))
	return saturateFloat32(float64(probe.Distance) + float64(float64(term)*l.distanceUnit))
}

// GetOrderKey returns the distance by which GetProbes orders the list: that of its centroid, adjusted for its radius.
func (q *Query) GetOrderKey(probe Probe) float32 {
	return q.layers[q.GetLayer(probe.List)].getOrderKey(probe)
}

// GetLayer returns the index of the layer that has list.
func (q *Query) GetLayer(list uint32) uint8 { return uint8(q.book.GetLayer(list)) }

// GetProbe returns the element of GetProbes for list, without ordering any lists.
func (q *Query) GetProbe(list uint32) Probe {
	layer := &q.layers[q.GetLayer(list)]
	return Probe{list, layer.convertScore(layer.computePathScore(layer.book.getListNode(list)))}
}

// EstimateRuns writes BlockRowCount estimates of the collection's distance for each block of runs, and returns the lowest. They are
// too low until RefineEstimate has corrected them. The estimate of an entry is finite. That of an unused row is arbitrary, and PutEntry may write such a row meanwhile.
// Consecutive calls for one list can be cheaper than calls that alternate between lists.
func (q *Query) EstimateRuns(probe Probe, runs []Run, estimates []float32) (minEstimate float32) {
	layer := &q.layers[q.GetLayer(probe.List)]
	return layer.estimateRuns(layer.book.getListNode(probe.List), probe.Distance, layer.distanceUnit, layer.distanceOffset, q.errorMargin, layer.tail.bound, runs, estimates)
}

// RefineEstimate takes an output of EstimateRuns with the layer of its list and the sketch of its entry. The result is finite.
// It can be lower only with an error margin.
func (q *Query) RefineEstimate(estimate float32, layerIndex uint8, sketch []byte) float32 {
	if len(sketch) == 0 {
		return estimate
	}
	layer := &q.layers[layerIndex]
	return saturateFloat32(float64(estimate) + float64(layer.tail.computeCorrection(q.book.kernel, sketch)*layer.distanceUnit))
}

// GetOwnEntry returns the entry that EncodeRow gives the vector in the first list of GetProbes. It must not be modified.
func (q *Query) GetOwnEntry() []byte { return q.ownEntry }
