package liveindex

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// rowEncoder is the buffers of one goroutine.
type rowEncoder struct {
	encoder *ivf.Encoder
	entry   []byte
	values  []float32
}

// member is the entries of one shard in one generation. It has one writer at a time.
type member struct {
	generation *generation
	shardID    shard.ID
	slot       postings.Slot
	// Every row that is live in a view with an applied position from firstCovered to lastCovered has an entry.
	// No later row has one. firstCovered is set before searches can find the member.
	firstCovered uint64
	lastCovered  atomic.Uint64
}

func newMember(g *generation, shardID shard.ID) (*member, error) {
	slot, err := g.lists.AllocateSlot()
	if err != nil {
		return nil, err
	}
	return &member{generation: g, shardID: shardID, slot: slot}, nil
}

func (m *member) retire() { m.generation.lists.RetireSlot(m.slot) }

// covers may be called on a nil member.
func (m *member) covers(view *replica.View) bool {
	return m != nil && m.firstCovered <= view.Applied() && view.Applied() <= m.lastCovered.Load()
}

// addRecord skips the rows that it has, which a replacement for a discarded replica replays. It also skips a record
// after a gap, which a closed subscription may still deliver and no replica applies.
func (m *member) addRecord(firstPosition uint64, committed record.Record) {
	lastCovered := m.lastCovered.Load()
	if firstPosition > lastCovered+1 {
		return
	}
	encoder := m.generation.encoders.Get().(*rowEncoder)
	defer m.generation.encoders.Put(encoder)
	position := firstPosition - 1
	for _, row := range committed.Rows() {
		if position++; position > lastCovered && !row.Deleted {
			m.encodeRow(encoder, position, row.Vector, row.Key, row.Attributes)
		}
	}
	m.lastCovered.Store(max(position, lastCovered))
}

func (m *member) encodeRow(encoder *rowEncoder, position uint64, storedVector, key, attributes []byte) {
	list := encoder.encoder.EncodeRow(m.generation.collection.space.Type.Decode(storedVector, &encoder.values), encoder.entry)
	m.generation.lists.Add(m.slot, &postings.Row{Position: position, List: list, Entry: encoder.entry, Key: key, Attributes: attributes})
}

// addStoredRows adds the live rows of view after lastCovered, from index files where it can. After an error the
// member must be retired.
func (m *member) addStoredRows(ctx context.Context, view *replica.View) error {
	for _, segment := range view.Manifest().Segments {
		if segment.End <= m.lastCovered.Load() {
			continue
		}
		// The file is optional, and whatever it did not provide is encoded.
		if segment.RowCount > 0 && m.generation.collection.shouldReadFiles() && m.loadIndexFile(ctx, view, segment) == nil {
			m.lastCovered.Store(segment.End)
		}
		if err := m.encodeStoredRows(ctx, view, segment.End); err != nil {
			return err
		}
	}
	return m.encodeStoredRows(ctx, view, view.Applied())
}

func (m *member) loadIndexFile(ctx context.Context, view *replica.View, segment manifest.Segment) error {
	g := m.generation
	files := indexfile.Shard{Store: g.collection.Objects, ID: m.shardID, Layout: indexfile.Layout{
		CodebookID: g.id, ListCount: uint32(g.codebook.ListCount()), EntrySize: g.codebook.EntrySize(),
	}}
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(segment.RowCount*int64(g.codebook.EntrySize())))
	defer cancel()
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
			if !isLive || position <= m.lastCovered.Load() {
				continue
			}
			if err := verifier.VerifyFields(row); err != nil {
				return err
			}
			g.lists.Add(m.slot, &postings.Row{
				Position: position, List: block.Lists[index], Entry: block.GetEntry(index), Key: row.GetKey(), Attributes: row.GetAttributes(),
			})
			m.lastCovered.Store(position)
			loadedCount++
		}
		return ctx.Err()
	})
}

// encodeStoredRows adds the live rows through position end.
func (m *member) encodeStoredRows(ctx context.Context, view *replica.View, end uint64) error {
	start := m.lastCovered.Load()
	if end <= start {
		return nil
	}
	encoder := m.generation.encoders.Get().(*rowEncoder)
	defer m.generation.encoders.Put(encoder)
	var verifier replica.RowVerifier
	for row := range view.IterateLiveRows(start, end) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := verifier.VerifyRow(row); err != nil {
			return err
		}
		m.encodeRow(encoder, row.GetPosition(), row.GetStoredVector(), row.GetKey(), row.GetAttributes())
		m.generation.collection.metrics.reassignedRows.Inc()
	}
	m.lastCovered.Store(end)
	return nil
}
