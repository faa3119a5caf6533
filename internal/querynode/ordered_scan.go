package querynode

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/topk"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// sortedRow is a live match whose fields are verified. Its SortKey does not alias the view.
type sortedRow struct {
	termquery.SortKey
	replica.StoredRow
}

// orderedScan finds one page of a scan by an attribute, from one view of each shard.
type orderedScan struct {
	order  termquery.Order
	filter *rowFilter
	// start has an empty Key on the first page.
	start termquery.SortKey

	mutex sync.Mutex
	// first selects one row more than the page holds, which shows whether it is the last.
	first topk.Selector[sortedRow]
	// matchCount counts the matches after start, including those that first has rejected.
	matchCount int
}

// scanInOrder answers a request with an order from shards, which must not be empty. filter may be nil.
func (n *queryNode) scanInOrder(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, filter *rowFilter, request *querypb.ScanRequest) (*querypb.ScanResponse, error) {
	order := termquery.NewOrder(strings.Clone(request.Order.Attribute), request.Order.IsDescending, request.Order.SortsTimesAsText)
	if filter == nil {
		filter = newAllRowsFilter(order.Column)
	}
	newScan := func() *orderedScan {
		return &orderedScan{
			order: order, filter: filter, start: termquery.SortKey{Value: request.Order.StartValue, Key: []byte(request.Order.StartKey)},
			first: topk.Selector[sortedRow]{Count: int(max(request.Limit, 1)) + 1, Compare: func(left, right sortedRow) int { return order.Compare(left.SortKey, right.SortKey) }},
		}
	}
	job := n.cores.StartJob(ctx, getReadClass(shards, kindRowRead|kindGrouped, filter))
	defer job.Finish()
	if response, err := n.scanRanges(ctx, job, beginFilteredRead(indexes, shards, filter), newScan(), request); response != nil || err != nil {
		return response, err
	}
	read, err := n.beginAdmittedRead(ctx, indexes, shards, filter, false)
	if err != nil {
		return nil, err
	}
	defer read.end()
	// The read may have waited for the column of the order.
	scan := newScan()
	isComplete, err := scan.readRanges(ctx, job, read.termLookup)
	if !isComplete && err == nil {
		scan = newScan()
		isDecided := read.decidesFilter(filter)
		err = read.readCandidates(ctx, job, n.fullPasses.coreCount, func(batch *candidateBatch) error { return scan.addBatch(ctx, batch, isDecided, nil) })
	}
	return n.finishOrderedScan(ctx, read.filteredRead, scan, request, err)
}

// scanRanges ends read. It returns neither a response nor an error if the page needs a read of all candidates.
func (n *queryNode) scanRanges(ctx context.Context, job *scheduler.Job, read *filteredRead, scan *orderedScan, request *querypb.ScanRequest) (*querypb.ScanResponse, error) {
	defer read.end()
	isComplete, err := scan.readRanges(ctx, job, read.termLookup)
	if !isComplete && err == nil {
		return nil, nil
	}
	return n.finishOrderedScan(ctx, read, scan, request, err)
}

// addBatch takes the matches of batch that follow the start. If selector is not nil, it takes only the rows that it selects.
func (s *orderedScan) addBatch(ctx context.Context, batch *candidateBatch, isDecided bool, selector *termquery.Selector) error {
	matches, err := batch.findMatches(ctx, s.filter, isDecided)
	if err != nil {
		return err
	}
	for rows := range slices.Chunk(matches, replica.PrefetchRowCount) {
		if err := batch.prepareRows(rows); err != nil {
			return err
		}
		s.addRows(rows, selector)
	}
	return nil
}

func (s *orderedScan) addRows(rows []replica.StoredRow, selector *termquery.Selector) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := make([]byte, 0, 64)
	for _, row := range rows {
		value = s.order.AppendValue(value[:0], row.GetAttributes())
		sorted := sortedRow{termquery.SortKey{Value: value, Key: row.GetKey()}, row}
		if len(s.start.Key) > 0 && s.order.Compare(sorted.SortKey, s.start) <= 0 || !selector.SelectsRow(sorted.Key, row.GetAttributes()) {
			continue
		}
		if s.matchCount++; s.first.Accepts(sorted) {
			copied := slices.Concat(value, sorted.Key)
			s.first.Add(sortedRow{termquery.SortKey{Value: copied[:len(value)], Key: copied[len(value):]}, row})
		}
	}
}

// finishOrderedScan takes the error of the read of scan's rows.
func (n *queryNode) finishOrderedScan(ctx context.Context, read *filteredRead, scan *orderedScan, request *querypb.ScanRequest, err error) (*querypb.ScanResponse, error) {
	page := &querypb.OrderedPage{}
	if err == nil {
		err = replica.GuardReads(read.iterateViews(), func() error {
			return fillOrderedPage(page, scan.first.GetSorted(), request, min(limits.MaxMessageSize/2, n.memory.getMaxCopiedSize()))
		})
	}
	if err := read.checkResult(ctx, scan.filter, err); err != nil {
		return nil, err
	}
	return &querypb.ScanResponse{Coverage: read.coverage, OrderedPage: page}, nil
}

// fillOrderedPage copies rows until the page has request.Limit of them, or maxSize bytes. It verifies each again, because the read
// may have waited since it found the row.
func fillOrderedPage(page *querypb.OrderedPage, rows []sortedRow, request *querypb.ScanRequest, maxSize int) error {
	var verifier replica.RowVerifier
	size := 0
	for _, sorted := range rows {
		if page.IsTruncated = len(page.Rows) == int(max(request.Limit, 1)) || size >= maxSize; page.IsTruncated {
			break
		}
		if err := verifier.VerifyFields(sorted.StoredRow); err != nil {
			return err
		}
		row, err := copyScannedRow(sorted.StoredRow, request)
		if err != nil {
			return err
		}
		page.Rows, page.Values, size = append(page.Rows, row), append(page.Values, sorted.Value), size+row.SizeVT()+len(sorted.Value)
		if size < maxSize {
			if err := checkResponseSize(size, getResponseLimit(request.Selection)); err != nil {
				return err
			}
		}
	}
	return nil
}
