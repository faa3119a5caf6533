package postings

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// The stopping rules assume that the rows of a list lie about as far from its centroid as its training rows did. An outlier does not, so no
// threshold finds it at a bearable cost:
//
//  1. A shoot of identical photos is one training row, and gets no list. Its group joins the list of an unrelated, tight shoot.
//  2. A query near those photos is far from that list's centroid, and ranks the list at 200.
//  3. The scan finds all of its sample in the first 20 lists, stops, and misses all ten neighbors.
//
// The lists therefore record which of them have outliers. After the usual scan, a search also scans those whose outliers may be hits
// (journal/index-outliers.md).

const (
	// maxOutlierListCount bounds the work of that test. The lists with the farthest outliers are kept. Outliers in more lists are a new
	// topic, for which the codebook is extended.
	maxOutlierListCount = 512
	// A search scans for outliers at most as many entries as it has scanned otherwise, or minOutlierEntryBudget if that is more.
	minOutlierEntryBudget = 8192
	// It scans firstOutlierStepSize lists, and then twice as many in each step, because the hits of one step can exclude the other lists.
	firstOutlierStepSize = 16
)

// outlierRange bounds the results of ivf.Codebook.MeasureOutlier for the outliers of a list. It is zero if the list has none.
type outlierRange struct{ minNorm, maxNorm ivf.GroupRadius }

// addNorm ignores a norm of 0.
func (r *outlierRange) addNorm(norm ivf.GroupRadius) {
	if norm > 0 {
		r.minNorm, r.maxNorm = min(cmp.Or(r.minNorm, norm), norm), max(r.maxNorm, norm)
	}
}

// outlierList is a list with outliers. index is that of list, and saves a search a cache miss.
type outlierList struct {
	list  *list
	index uint32
	outlierRange
}

// outlierTable is safe for concurrent use. The zero value is empty.
type outlierTable struct {
	mutex sync.Mutex
	// lists is replaced by each change. It descends by maxNorm.
	lists atomic.Pointer[[]outlierList]
}

func (t *outlierTable) getLists() []outlierList {
	if lists := t.lists.Load(); lists != nil {
		return *lists
	}
	return nil
}

// setRange replaces the range of target, whose mutex the caller holds.
func (t *outlierTable) setRange(target *list, outliers outlierRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lists := slices.DeleteFunc(slices.Clone(t.getLists()), func(other outlierList) bool { return other.list == target || other.list.isReplaced.Load() })
	if outliers.maxNorm > 0 {
		index, _ := slices.BinarySearchFunc(lists, outliers.maxNorm, func(other outlierList, norm ivf.GroupRadius) int { return cmp.Compare(norm, other.maxNorm) })
		lists = slices.Insert(lists, index, outlierList{target, target.index, outliers})
	}
	t.lists.Store(new(lists[:min(len(lists), maxOutlierListCount)]))
}

// outlierProbe is an unscanned list, with a distance that its outliers are assumed to exceed.
type outlierProbe struct {
	ivf.Probe
	minDistance float32
}

// rescoreWithOutliers calls rescore, and again after each step of a scan of the lists whose outliers may be nearer than the result of getBound.
// It returns the last result of rescore.
func (s *Searcher) rescoreWithOutliers(ctx context.Context, getBound func() float32, rescore func() (bool, error)) (isExhausted bool, err error) {
	if isExhausted, err = rescore(); err != nil {
		return false, err
	}
	scanner := &s.finder.refiner.scanner
	probes, budget := s.listOutlierProbes(getBound()), max(scanner.scannedRowCount, minOutlierEntryBudget)
	for stepSize := firstOutlierStepSize; len(probes) > 0 && !scanner.hasScannedAllLists(); stepSize *= 2 {
		probeCount := scanner.probeCount
		for bound := getBound(); len(probes) > 0 && probeCount < scanner.probeCount+stepSize && probes[0].minDistance < bound; probes = probes[1:] {
			if entryCount := int(scanner.lists.getList(probes[0].List).state.Load().entryCount.Load()); entryCount <= budget {
				scanner.query.InsertProbe(probeCount, probes[0].Probe)
				probeCount, budget = probeCount+1, budget-entryCount
			}
		}
		if probeCount == scanner.probeCount {
			break
		}
		s.orderKeys = s.orderKeys[:min(len(s.orderKeys), scanner.probeCount)]
		if err := s.finder.scanLists(ctx, probeCount); err != nil {
			return false, err
		}
		if isExhausted, err = rescore(); err != nil {
			return false, err
		}
	}
	return isExhausted, nil
}

// listOutlierProbes returns the unscanned lists whose outliers may be nearer than bound, most promising first.
func (s *Searcher) listOutlierProbes(bound float32) (probes []outlierProbe) {
	scanner := &s.finder.refiner.scanner
	candidates := scanner.lists.outliers.getLists()
	if len(candidates) == 0 || scanner.hasScannedAllLists() || s.finder.query.isCalibrating {
		return nil
	}
	// The query's own list is the nearest one, except under Dot, where the next one is.
	firstProbes := scanner.query.GetProbes(min(scanner.probeCount, 2))
	minListDistance := min(firstProbes[0].Distance, firstProbes[len(firstProbes)-1].Distance)
	var scannedLists []uint32
	for _, candidate := range candidates {
		if int(candidate.index) >= scanner.lists.codebook.ListCount() || scanner.query.EstimateOutlierDistance(candidate.index, minListDistance, candidate.minNorm, candidate.maxNorm) >= bound {
			continue
		}
		if scannedLists == nil {
			scannedLists = slices.Sorted(slices.Values(scanner.rankedLists))
		}
		// The table is shared with the lists of other extensions, in which an index can name another list.
		_, isScanned := slices.BinarySearch(scannedLists, candidate.index)
		if isScanned || scanner.lists.getList(candidate.index) != candidate.list || scanner.selection != nil && !scanner.selection.HasList(candidate.index) {
			continue
		}
		probe := scanner.query.GetProbe(candidate.index)
		if minDistance := scanner.query.EstimateOutlierDistance(probe.List, probe.Distance, candidate.minNorm, candidate.maxNorm); minDistance < bound {
			probes = append(probes, outlierProbe{probe, minDistance})
		}
	}
	slices.SortFunc(probes, func(left, right outlierProbe) int {
		return cmp.Or(cmp.Compare(left.minDistance, right.minDistance), cmp.Compare(left.List, right.List))
	})
	return probes
}
