package indexer

import (
	"context"
	"errors"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// activeCodebook is a codebook that the collection's index refers to. It is loaded when the first file needs it.
type activeCodebook struct {
	reference *metapb.Codebook
	// ctx ends when the index no longer refers to the codebook.
	ctx       context.Context
	cancel    context.CancelFunc
	startLoad func()
	// loaded is closed once decoded is set.
	loaded  chan struct{}
	decoded *ivf.Codebook
}

func (c *Collection) activateCodebook(ctx context.Context, reference *metapb.Codebook) *activeCodebook {
	active := &activeCodebook{reference: reference, loaded: make(chan struct{})}
	active.ctx, active.cancel = context.WithCancel(ctx)
	active.startLoad = sync.OnceFunc(func() {
		c.goroutines.Go(func() {
			c.retryOperation(active.ctx, "load_codebook", c.schema.Name, func(ctx context.Context) error { return c.loadCodebook(ctx, active) })
		})
	})
	return active
}

func (a *activeCodebook) waitForLoad(ctx context.Context) (*ivf.Codebook, error) {
	a.startLoad()
	select {
	case <-a.loaded:
		return a.decoded, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *Collection) loadCodebook(ctx context.Context, active *activeCodebook) error {
	data, err := indexfile.LoadCodebook(ctx, c.Store, c.schema.Id, active.reference)
	if indexfile.IsLost(err) {
		return errors.Join(err, c.replaceLostCodebook(ctx, active.reference))
	}
	if err != nil {
		return err
	}
	if active.decoded, err = ivf.DecodeCodebook(data); err != nil {
		return err
	}
	close(active.loaded)
	return nil
}

// replaceLostCodebook requests a training. Query nodes that hold the codebook in memory would notice the loss only at their next start.
func (c *Collection) replaceLostCodebook(ctx context.Context, lost *metapb.Codebook) error {
	return c.Metadata.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool {
		if index.Codebook.GetId() != lost.Id || isBuilding(index) {
			return false
		}
		index.TrainingRequest = &metapb.TrainingRequest{
			LiveRowCount: lost.RowCount, Reason: "the codebook is missing or corrupt", HasSecondEntries: lost.HasSecondEntries, PreferredListCount: lost.ListCount,
		}
		return true
	})
}

func getLayout(reference *metapb.Codebook, codebook *ivf.Codebook) indexfile.Layout {
	return indexfile.Layout{CodebookID: reference.Id, ListCount: reference.ListCount, EntrySize: codebook.EntrySize()}
}
