package querynode

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dchest/siphash"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// maxScanDuration is the time after which a call that has made progress returns, even without rows.
	maxScanDuration = 200 * time.Millisecond
	// maxScanSlotCount bounds the time for which one step holds a shard's mutex, and then a worker.
	maxScanSlotCount = 4096
)

var errShardUnreadable = errors.New("the shard's replica was discarded during the scan")

// hashKey orders scans, whose cursors move between nodes and releases, so it must never change. The collection ID
// makes it independent of the hash that routes keys, and of the order in which another collection is scanned.
// The secret keeps a writer from computing keys that collide in the key index, which no seed of XXH64 does.
func hashKey(schema *metapb.Collection, key []byte) uint64 {
	if schema.KeyHashSecret != 0 {
		return siphash.Hash(schema.KeyHashSecret, schema.Id, key)
	}
	var digest xxhash.Digest
	digest.ResetWithSeed(schema.Id)
	_, _ = digest.Write(key) // Never fails.
	return digest.Sum64()
}

// orderedRow is a live row whose fields are verified.
type orderedRow struct {
	replica.StoredRow
	order uint64
}

// rowScan is the state of one Scan call.
type rowScan struct {
	core    *scheduler.Core
	node    *queryNode
	schema  *metapb.Collection
	request *querypb.ScanRequest
	// lookup is nil unless the filter has a selector.
	lookup *termLookup
	// filter is nil if every row matches.
	filter                           *rowFilter
	deadline                         time.Duration
	remainingRowCount, remainingSize int
	verifier                         fieldVerifier
}

// Scan implements querypb.QueryServer.
func (n *queryNode) Scan(ctx context.Context, request *querypb.ScanRequest) (*querypb.ScanResponse, error) {
	return serveRead(ctx, n, request, n.answerScan)
}

func (n *queryNode) answerScan(ctx context.Context, request *querypb.ScanRequest) (*querypb.ScanResponse, error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	collection, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	}
	response := &querypb.ScanResponse{Coverage: n.startCoverage(request.Selection, shards)}
	if len(shards) == 0 {
		return response, nil
	}
	scan := rowScan{
		node: n, schema: collection.schema, request: request, deadline: n.readClock() + maxScanDuration,
		remainingRowCount: max(int(request.Limit), 1), remainingSize: min(getResponseLimit(request.Selection), limits.MaxMessageSize/2, n.memory.getMaxCopiedSize()),
	}
	if scan.filter, err = compileRowFilter(ctx, request.Filter); err != nil {
		return nil, convertRequestError(ctx, fmt.Errorf("filter: %w", err))
	}
	if request.Order != nil {
		return n.scanInOrder(ctx, collection.indexes, shards, scan.filter, request)
	}
	slices.SortFunc(shards, func(left, right *servedShard) int { return cmp.Compare(left.id.Index, right.id.Index) })
	job := n.cores.StartJob(ctx, getReadClass(shards, kindRowRead, scan.filter))
	defer job.Finish()
	if scan.core, err = job.AcquireCore(ctx); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer scan.core.Release()
	if scan.filter.getSelector() != nil {
		read := beginFilteredRead(collection.indexes, shards, scan.filter)
		defer read.end()
		scan.lookup = read.termLookup
	}
	for index, served := range shards {
		page := &querypb.ShardPage{Next: &querypb.ScanCursor{Shard: served.id.Index}}
		if request.Start.GetShard() == served.id.Index && request.Start != nil {
			page.Next = request.Start.CloneVT()
		}
		if index == 0 || scan.canContinue() {
			if err := scan.readShard(ctx, served, page); err != nil {
				return nil, cmp.Or(checkFilterResult(ctx, scan.filter), status.Error(codes.Unavailable, err.Error()))
			}
		}
		// The mutex makes the position at least that of every view that the call has read.
		addCoverage(response.Coverage, served, max(served.getReplicaApplied(), served.applied.Load()))
		response.Pages = append(response.Pages, page)
	}
	return response, checkFilterResult(ctx, scan.filter)
}

func (s *rowScan) isFull() bool { return s.remainingRowCount <= 0 || s.remainingSize <= 0 }

func (s *rowScan) canContinue() bool {
	return !s.isFull() && s.filter.getError() == nil && s.node.readClock() < s.deadline
}

// readShard advances page.Next by at least one step. Each step reads a range of scan orders from its own view.
func (s *rowScan) readShard(ctx context.Context, served *servedShard, page *querypb.ShardPage) error {
	if s.lookup != nil && s.lookup.coversShard(served.id.Index) {
		if isSelective, err := s.readCandidates(ctx, served.id.Index, page); err != nil || isSelective {
			return err
		}
	}
	for slotCount := 2 * s.remainingRowCount; ; slotCount *= 2 {
		slotCount = min(slotCount, maxScanSlotCount)
		err := cmp.Or(s.readIndexRange(ctx, served, page, slotCount), ctx.Err())
		if err != nil || page.Next.Shard != served.id.Index || !s.canContinue() {
			return err
		}
	}
}

// readIndexRange reads the rows of the next slotCount slots of the key index.
func (s *rowScan) readIndexRange(ctx context.Context, served *servedShard, page *querypb.ShardPage, slotCount int) error {
	var entries []replica.ScanEntry
	var end uint64
	view, isReadable := served.acquireViewWith(func(r *replica.Replica) {
		entries, end = r.AppendScanRange(make([]replica.ScanEntry, 0, slotCount), page.Next.Order, slotCount)
	})
	if !isReadable {
		return errShardUnreadable
	}
	defer view.Release()
	return view.GuardRead(func() error { return s.readEntries(ctx, &view, page, entries, end) })
}

// readEntries takes all live rows with scan orders from that of page.Next to before end.
func (s *rowScan) readEntries(ctx context.Context, view *replica.View, page *querypb.ShardPage, entries []replica.ScanEntry, end uint64) (err error) {
	slices.SortFunc(entries, func(left, right replica.ScanEntry) int { return cmp.Compare(left.Order, right.Order) })
	// The rows are scattered in memory, so only those that the page can still take are read.
	var positions []uint64
	var rows []replica.StoredRow
	var matches []orderedRow
	for isLast := false; !isLast && !s.isFull(); {
		positions, matches = positions[:0], matches[:0]
		for index := 0; index < len(entries) && (index < replica.PrefetchRowCount || entries[index].Order == entries[index-1].Order); index++ {
			positions = append(positions, entries[index].Position)
		}
		if rows, err = new(replica.RowVerifier).AppendLiveRows(rows[:0], view, positions); err != nil {
			return err
		}
		s.verifier = newFieldVerifier(s.core, true)
		for index, row := range rows {
			if isMatch, err := s.verifier.matchRow(ctx, s.filter, row); err != nil {
				return err
			} else if isMatch {
				matches = append(matches, orderedRow{row, entries[index].Order})
			}
		}
		groupEnd := end
		if entries, isLast = entries[len(rows):], len(rows) == len(entries); !isLast {
			groupEnd = entries[0].Order
		}
		if err := s.appendMatches(page, matches, groupEnd); err != nil {
			return err
		}
	}
	return nil
}

// readCandidates reads the rest of the shard through the term index, unless that selects too many rows.
// Every page reads all m candidates, so the limit on m keeps the m*m/limit reads of a whole scan linear in the rows.
func (s *rowScan) readCandidates(ctx context.Context, shardIndex uint32, page *querypb.ShardPage) (isSelective bool, err error) {
	view := s.lookup.views[shardIndex]
	maxCount := int(2 * math.Sqrt(float64(max(s.request.Limit, 1))*float64(view.LiveRowCount())))
	selected := s.lookup.matches.AppendRows(nil, termindex.NewRowID(shardIndex, 0), termindex.NewRowID(shardIndex, view.Applied()), maxCount+1)
	if len(selected) > maxCount || s.lookup.getError() != nil {
		return false, nil
	}
	return true, view.GuardRead(func() error {
		var matches []orderedRow
		s.verifier = newFieldVerifier(s.core, true)
		for rows := range slices.Chunk(s.lookup.appendLiveRows(nil, selected), replica.PrefetchRowCount) {
			if err := new(replica.RowVerifier).VerifyRowFields(rows); err != nil {
				return err
			}
			for _, row := range rows {
				s.core.Yield()
				if err := s.verifier.verifyFields(row); err != nil {
					return err
				}
				if order := replica.GetScanOrder(hashKey(s.schema, row.GetKey())); order >= page.Next.Order && s.filter.matchFields(ctx, row.GetKey(), row.GetAttributes()) {
					matches = append(matches, orderedRow{row, order})
				}
			}
		}
		if err := view.GetCorruption(); err != nil {
			return err
		}
		return s.appendMatches(page, matches, replica.EndScanOrder)
	})
}

// appendMatches takes all matching rows with scan orders from that of page.Next to before end, and copies those that fit.
func (s *rowScan) appendMatches(page *querypb.ShardPage, matches []orderedRow, end uint64) error {
	for _, match := range matches {
		if err := s.verifier.verifyFields(match.StoredRow); err != nil {
			return err
		}
	}
	slices.SortFunc(matches, func(left, right orderedRow) int {
		if left.order != right.order {
			return cmp.Compare(left.order, right.order)
		}
		return bytes.Compare(left.GetKey(), right.GetKey())
	})
	next := page.Next
	for _, match := range matches {
		if match.order == next.Order && string(match.GetKey()) <= next.Key {
			continue
		}
		if s.isFull() {
			return nil
		}
		row, err := copyScannedRow(match.StoredRow, s.request)
		if err != nil {
			return err
		}
		page.Rows, page.Orders = append(page.Rows, row), append(page.Orders, match.order)
		next.Order, next.Key = match.order, row.Key
		s.remainingRowCount, s.remainingSize = s.remainingRowCount-1, s.remainingSize-row.SizeVT()
	}
	if next.Order, next.Key = end, ""; end >= replica.EndScanOrder {
		next.Shard, next.Order = next.Shard+1, 0
	}
	return nil
}

// copyScannedRow returns the content that request selects of a row whose fields are verified.
func copyScannedRow(stored replica.StoredRow, request *querypb.ScanRequest) (*querypb.Row, error) {
	row := &querypb.Row{Key: string(stored.GetKey()), Version: stored.GetVersion()}
	if len(request.OutputAttributes) > 0 {
		row.Attributes = attributes.AppendSelected(nil, stored.GetAttributes(), request.OutputAttributes)
	} else if !request.OmitAttributes {
		row.Attributes = bytes.Clone(stored.GetAttributes())
	}
	if request.IncludeVector {
		if err := new(replica.RowVerifier).VerifyVector(stored); err != nil {
			return nil, err
		}
		setRowVector(row, bytes.Clone(stored.GetStoredVector()), stored.GetVectorType())
	}
	return row, nil
}
