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

// turnRowCount stored rows take some milliseconds to encode.
const turnRowCount = 512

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
	// isReceiving is set once the shard adds its arriving rows. The shard's mutex guards it.
	isReceiving bool
	// referenceCount counts the shard and a background build.
	referenceCount atomic.Int32
}

const incomplete = math.MaxUint64

func (m *shardPostings) release() {
	if m.referenceCount.Add(-1) == 0 {
		m.codebookLists.lists.RetireSlot(m.slot)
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
//
// successor is nil, or a shardPostings with the same base and lastCovered. It gets the rows too, mostly without a second encoding.
func (m *shardPostings) addRecord(firstPosition uint64, committed record.Record, successor *shardPostings) {
	lastCovered := m.lastCovered.Load()
	if firstPosition > lastCovered+1 {
		return
	}
	encoder := m.codebookLists.encoders.Get().(*rowEncoder)
	defer m.codebookLists.encoders.Put(encoder)
	var shared *ivf.Codebook
	var successorEncoder *rowEncoder
	if successor != nil {
		shared, successorEncoder = successor.codebookLists.findSharedLayer(m.codebookLists), successor.codebookLists.encoders.Get().(*rowEncoder)
		defer successor.codebookLists.encoders.Put(successorEncoder)
	}
	position := firstPosition - 1
	for _, row := range committed.Rows() {
		if position++; position <= lastCovered || row.Deleted {
			continue
		}
		switch added := m.encodeRow(encoder, position, row.Vector, row.Key, row.Attributes); {
		case successor == nil:
		case successor.codebookLists.codebook.KeepsEntry(shared, added.List, added.Entry):
			successor.codebookLists.lists.Add(successor.slot, &added)
		default:
			successor.encodeRow(successorEncoder, position, row.Vector, row.Key, row.Attributes)
		}
	}
	if m.lastCovered.Store(max(position, lastCovered)); successor != nil {
		successor.lastCovered.Store(max(position, lastCovered))
	}
}

func (m *shardPostings) encodeRow(encoder *rowEncoder, position uint64, storedVector, key, attributes []byte) postings.Row {
	list := encoder.encodeVector(m.codebookLists.collection.space.Type, storedVector)
	row := postings.Row{Position: position, List: list, Entry: encoder.entry, Key: key, Attributes: attributes}
	m.codebookLists.lists.Add(m.slot, &row)
	return row
}

func (m *shardPostings) encodeStoredRow(encoder *rowEncoder, row replica.StoredRow) {
	m.encodeRow(encoder, row.GetPosition(), row.GetStoredVector(), row.GetKey(), row.GetAttributes())
	m.codebookLists.collection.metrics.reassignedRows.Inc()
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
		if segments[index].RowCount > 0 && m.codebookLists.collection.shouldReadFiles() && m.loadIndexFile(ctx, view, segments[index], rows) == nil {
			rows.start = rows.fileEnd
		}
	}
}

func (m *shardPostings) loadIndexFile(ctx context.Context, view *replica.View, segment manifest.Segment, rows *backlog) error {
	// The files belong to the base, so the rows that an extension can move are encoded again.
	g, base := m.codebookLists, m.codebookLists.codebook.ListLayers()[0]
	files := indexfile.Shard{Store: g.collection.Objects, ID: m.shardID, Layout: indexfile.Layout{
		CodebookID: g.id, ListCount: uint32(base.ListCount()), EntrySize: g.codebook.EntrySize(),
	}}
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(segment.RowCount*int64(g.codebook.EntrySize()))*time.Duration(1+len(g.extensionIDs)))
	defer cancel()
	encoder := g.encoders.Get().(*rowEncoder)
	defer g.encoders.Put(encoder)
	defer func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			g.collection.fileTimeoutTime.Store(new(time.Now()))
		}
	}()
	var verifier replica.RowVerifier
	return files.VisitBlocks(ctx, segment, func(block *indexfile.Block) error {
		loadedCount := 0
		defer func() { g.collection.metrics.loadedRows.Add(float64(loadedCount)) }()
		for index, position := range block.Positions {
			row, isLive := view.FindLiveRow(position)
			if !isLive || position <= rows.start || position > rows.end {
				continue
			}
			if !g.codebook.KeepsEntry(base, block.Lists[index], block.GetEntry(index)) {
				if err := verifier.VerifyRow(row); err != nil {
					return err
				}
				m.encodeStoredRow(encoder, row)
				rows.start = position
				continue
			}
			if err := verifier.VerifyFields(row); err != nil {
				return err
			}
			g.lists.Add(m.slot, &postings.Row{
				Position: position, List: block.Lists[index], Entry: block.GetEntry(index), Key: row.GetKey(), Attributes: row.GetAttributes(),
			})
			rows.start = position
			loadedCount++
		}
		return ctx.Err()
	})
}

// encodeNextRows adds up to turnRowCount of the rows that loadNextFile has left.
func (m *shardPostings) encodeNextRows(ctx context.Context, view *replica.View, rows *backlog) error {
	encoder := m.codebookLists.encoders.Get().(*rowEncoder)
	defer m.codebookLists.encoders.Put(encoder)
	var verifier replica.RowVerifier
	rowCount := 0
	for row := range view.IterateLiveRows(rows.start, rows.fileEnd) {
		if err := verifier.VerifyRow(row); err != nil {
			return err
		}
		m.encodeStoredRow(encoder, row)
		if rows.start, rowCount = row.GetPosition(), rowCount+1; rowCount == turnRowCount {
			return ctx.Err()
		}
	}
	rows.start = rows.fileEnd
	return ctx.Err()
}
