package querynode

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// deferredRows holds the rows that one call encodes from their views while it sends them. A lone response may exceed
// the node's memory, so it cannot be copied (journal/bugs/query-read-memory.md).
type deferredRows struct {
	maxCopiedSize int

	// mutex guards the remaining fields, because a batch of searches can outlive the call.
	mutex sync.Mutex
	// groups is keyed by response, because an aborted attempt can build one too. It is nil after releaseViews.
	groups map[any][]rowGroup
	views  []*replica.View
}

// responsePart is a response with one row and no other field. Appended to an encoded response, it adds that row.
type responsePart interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type rowGroup struct {
	rows           []replica.RowLookup
	includesVector bool
	// buildPart takes an index of rows. Its result may alias the view.
	buildPart func(index int, row replica.StoredRow) responsePart
	size      int
}

type deferredRowsKey struct{}

// getDeferredRows returns nil if the call must copy all rows.
func getDeferredRows(ctx context.Context) *deferredRows {
	rows, _ := ctx.Value(deferredRowsKey{}).(*deferredRows)
	return rows
}

// shouldDefer may be called on a nil deferredRows.
func (d *deferredRows) shouldDefer(responseSize int) bool {
	return d != nil && responseSize > d.maxCopiedSize
}

// addRows makes verified rows follow those of response, and retains their views. It must be called inside their guard.
func (d *deferredRows) addRows(response any, rows []replica.StoredRow, includesVector bool, buildPart func(int, replica.StoredRow) responsePart) {
	group := rowGroup{rows: make([]replica.RowLookup, len(rows)), includesVector: includesVector, buildPart: buildPart}
	// The caller may reuse the memory of its views.
	copiedViews := map[*replica.View]*replica.View{}
	for index, row := range rows {
		if copiedViews[row.GetView()] == nil {
			copiedViews[row.GetView()] = new(*row.GetView())
		}
		group.rows[index] = replica.RowLookup{View: copiedViews[row.GetView()], Position: row.GetPosition()}
		group.size += buildPart(index, row).SizeVT()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.groups != nil {
		d.groups[response] = append(d.groups[response], group)
		for _, view := range copiedViews {
			view.Retain()
			d.views = append(d.views, view)
		}
	}
}

// completeResponse returns a message with response and its deferred rows, which is valid until releaseViews.
func (d *deferredRows) completeResponse(response any) any {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if groups := d.groups[response]; groups != nil {
		return deferredResponse{response.(transfer.Marshaler), groups}
	}
	return response
}

func (d *deferredRows) releaseViews() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	replica.ReleaseAll(d.views)
	d.groups, d.views = nil, nil
}

// deferredResponse implements transfer.Marshaler and transfer.Encoder.
type deferredResponse struct {
	header transfer.Marshaler
	groups []rowGroup
}

func (r deferredResponse) SizeVT() int {
	size := r.header.SizeVT()
	for _, group := range r.groups {
		size += group.size
	}
	return size
}

func (r deferredResponse) MarshalVT() ([]byte, error) {
	var output bytes.Buffer
	err := r.WriteProtobuf(&output)
	return output.Bytes(), err
}

func (r deferredResponse) WriteProtobuf(output io.Writer) error {
	buffered := bufio.NewWriterSize(output, transfer.MaxQueuedSize)
	encoded, err := r.header.MarshalVT()
	if err == nil {
		_, err = buffered.Write(encoded)
	}
	for _, group := range r.groups {
		for index := 0; index < len(group.rows) && err == nil; index++ {
			if encoded, err = group.encodeRow(index, encoded); err == nil {
				_, err = buffered.Write(encoded)
			}
		}
	}
	if err != nil {
		return convertCorruption(err)
	}
	return buffered.Flush()
}

// encodeRow overwrites buffer. It verifies the row again, because its pages may have been evicted while the call waited for the gateway.
func (g *rowGroup) encodeRow(index int, buffer []byte) (encoded []byte, err error) {
	lookup := g.rows[index]
	err = lookup.View.GuardRead(func() error {
		rows, err := findIntactRows(lookup.View, []uint64{lookup.Position}, g.includesVector)
		if err != nil {
			return err
		}
		part := g.buildPart(index, rows[0])
		size := part.SizeVT()
		encoded = slices.Grow(buffer[:0], size)[:size]
		_, err = part.MarshalToSizedBufferVT(encoded)
		return err
	})
	return encoded, err
}
