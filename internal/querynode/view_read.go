package querynode

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// viewRead keeps the views of a search valid. A read epoch is cheaper than references, but delays the release of every
// view that the collection replaces, so a search that may wait long leaves it.
type viewRead struct {
	views []*replica.View
	// epoch is nil once the views are retained.
	epoch *epoch.Epoch
}

var viewReadPool = sync.Pool{New: func() any { return new(viewRead) }}

func beginViewRead(readers *epoch.Readers) *viewRead {
	read := viewReadPool.Get().(*viewRead)
	read.epoch = readers.BeginRead()
	return read
}

func (r *viewRead) leaveEpoch() {
	if r.epoch != nil {
		for _, view := range r.views {
			view.Retain()
		}
		r.epoch.EndRead()
		r.epoch = nil
	}
}

func (r *viewRead) end() {
	if r.epoch != nil {
		r.epoch.EndRead()
	} else {
		for _, view := range r.views {
			view.Release()
		}
	}
	clear(r.views)
	*r = viewRead{views: r.views[:0]}
	viewReadPool.Put(r)
}
