package liveindex

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// timeSliceRowCount stored rows take some milliseconds to encode.
const timeSliceRowCount = 512

// rowEncoder is the buffers of one goroutine.
type rowEncoder struct {
	encoder *ivf.Encoder
	entry   []byte
	values  []float32
}

func newRowEncoder(codebook *ivf.Codebook) *rowEncoder {
	return &rowEncoder{encoder: codebook.NewEncoder(), entry: make([]byte, codebook.EntrySize())}
}

// encodeVector sets e.entry.
func (e *rowEncoder) encodeVector(vectorType vectortype.Type, storedVector []byte) (list uint32) {
	return e.encoder.EncodeRow(vectorType.Decode(storedVector, &e.values), e.entry)
}

// shardPostings is the entries of one shard in one list set. It has one writer of arriving rows at a time, and one of stored rows.
type shardPostings struct {
	codebookLists *codebookLists
	shardID       shard.ID
	slot          postings.Slot
	// Every row that is live in a view with an applied position from firstCovered to lastCovered has an entry.
	// No later row has one. firstCovered is incomplete until the stored rows are added.
	firstCovered, lastCovered atomic.Uint64
	// lastStoredPosition bounds the rows that have been added without codes since the shardPostings was complete.
	lastStoredPosition atomic.Uint64
	// isReceiving is set once the shard adds its arriving rows. The shard's mutex guards it.
	isReceiving bool
	// referenceCount counts the shard and a background build.
	referenceCount atomic.Int32
}

const incomplete = math.MaxUint64

func (m *shardPostings) release() {
	if m.referenceCount.Add(-1) == 0 {
		m.codebookLists.getLists().RetireSlot(m.slot)
	}
}

// isComplete may be called on a nil shardPostings.
func (m *shardPostings) isComplete() bool { return m != nil && m.firstCovered.Load() != incomplete }

// covers may be called on a nil shardPostings.
func (m *shardPostings) covers(view *replica.View) bool {
	return m != nil && m.firstCovered.Load() <= view.Applied() && view.Applied() <= m.lastCovered.Load()
}

// addRecord skips the rows that it has, which a replacement for a discarded replica replays. It also skips a record
// after a gap, which a closed subscription may still deliver and no replica applies.
func (m *shardPostings) addRecord(firstPosition uint64, committed record.Record) {
	lastCovered := m.lastCovered.Load()
	if firstPosition > lastCovered+1 {
		return
	}
	writer, position := m.beginWrite(), firstPosition-1
	defer writer.endWrite()
	for _, row := range committed.Rows() {
		if position++; position > lastCovered && !row.Deleted {
			writer.encodeRow(postings.Row{Position: position, Codes: writer.columns.computeCodes(row.Key, row.Attributes)}, row.Vector)
		}
	}
	m.lastCovered.Store(max(position, lastCovered))
}

// backlog is the positions in (start, end] whose rows lack an entry.
type backlog struct {
	start, end uint64
	// fileEnd is the end of the last segment whose index file has been tried, or of the growing rows.
	fileEnd uint64
}

// loadNextFile adds what the index file of the backlog's first segment provides, unless that has been tried.
func (m *shardPostings) loadNextFile(ctx context.Context, view *replica.View, rows *backlog) {
	if rows.start < rows.fileEnd {
		return
	}
	rows.fileEnd = rows.end
	segments := view.Manifest().Segments
	if index := slices.IndexFunc(segments, func(segment manifest.Segment) bool { return segment.End > rows.start }); index >= 0 {
		rows.fileEnd = min(segments[index].End, rows.end)
		c, slotCount := m.codebookLists.collection, min(1+segments[index].RowCount/fileSlotRowCount, maxFileSlotCount)
		if segments[index].RowCount == 0 || c.fileSlots.Acquire(ctx, slotCount) != nil {
			return
		}
		defer c.fileSlots.Release(slotCount)
		if c.shouldReadFiles() && m.loadIndexFile(ctx, view, segments[index], rows) == nil {
			rows.start = rows.fileEnd
		}
	}
}

func (m *shardPostings) loadIndexFile(ctx context.Context, view *replica.View, segment manifest.Segment, rows *backlog) error {
	// The files belong to the base, so the rows that an extension can move are encoded again.
	g, base := m.codebookLists, m.codebookLists.base
	files := indexfile.Shard{Store: g.collection.Objects, ID: m.shardID, Layout: indexfile.Layout{
		CodebookID: g.id, ListCount: uint32(base.ListCount()), EntrySize: base.EntrySize(),
	}}
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(segment.RowCount*int64(base.EntrySize()))*time.Duration(1+len(g.getLayers().extensionIDs)))
	defer cancel()
	defer func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			g.collection.fileTimeoutTime.Store(new(time.Now()))
		}
	}()
	var verifier replica.RowVerifier
	addBlock := func(block *indexfile.Block) error {
		writer, loadedCount := m.beginWrite(), 0
		defer writer.endWrite()
		defer func() { g.collection.metrics.loadedRows.Add(float64(loadedCount)) }()
		g.rowNorms.recordRows(block.HasUnitRows)
		for index, position := range block.Positions {
			row, isLive := view.FindLiveRow(position)
			if !isLive || position <= rows.start || position > rows.end {
				continue
			}
			if !writer.keepsBaseEntry(block.Lists[index], block.GetEntry(index)) {
				if err := verifier.VerifyRow(row); err != nil {
					return err
				}
				writer.encodeStoredRow(row)
				rows.start = position
				continue
			}
			writer.sets[0].lists.Add(m.slot, &postings.Row{Position: position, List: block.Lists[index], Entry: block.GetEntry(index)})
			rows.start = position
			loadedCount++
		}
		return ctx.Err()
	}
	return files.VisitBlocks(ctx, segment, func(block *indexfile.Block) error {
		return view.GuardRead(func() error { return addBlock(block) })
	})
}

// encodeNextRows adds up to timeSliceRowCount of the rows that loadNextFile has left.
func (m *shardPostings) encodeNextRows(ctx context.Context, view *replica.View, rows *backlog) error {
	writer := m.beginWrite()
	defer writer.endWrite()
	return view.GuardRead(func() error {
		var verifier replica.RowVerifier
		rowCount := 0
		for row := range view.IterateLiveRows(rows.start, rows.fileEnd) {
			if rowCount == 0 {
				row.PrefetchFollowingVectors(timeSliceRowCount)
			}
			if err := verifier.VerifyRow(row); err != nil {
				return err
			}
			writer.encodeStoredRow(row)
			if rows.start, rowCount = row.GetPosition(), rowCount+1; rowCount == timeSliceRowCount {
				return ctx.Err()
			}
		}
		rows.start = rows.fileEnd
		return ctx.Err()
	})
}
