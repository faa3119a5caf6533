package snapshots

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// fenceLifetime bounds the time for which the fence of a crashed node refuses writes.
const fenceLifetime = 15 * time.Second

// replaceFencedCollection publishes a restore in place of the collection of fence, or else removes the fence.
func (m *Manager) replaceFencedCollection(ctx context.Context, settings *metapb.CollectionSettings, manifests map[uint32]manifest.Manifest, fence *metapb.ReplacementFence) (err error) {
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), initialAttemptTimeout)
			defer cancel()
			_ = m.Metadata.RemoveReplacementFence(ctx, settings.Schema.Id, fence) // Otherwise expireFence removes it.
		}
	}()
	catalog := m.Metadata.GetState()
	replaced := catalog.Collections[fence.CollectionId]
	if replaced == nil || !catalog.Restores[settings.Schema.Id].GetFence().EqualVT(fence) {
		return errors.New("the replaced collection or its fence has changed")
	}
	if err := m.CheckNeverWritten(ctx, replaced); err != nil {
		return err
	}
	if err := shardcopy.CompleteSchema(ctx, m.Store, settings.Schema, manifests, catalog.Revision); err != nil {
		return err
	}
	return m.Metadata.PublishReplacement(ctx, settings, fence)
}

func (m *Manager) expireFence(ctx context.Context, restoreID uint64, fence *metapb.ReplacementFence) error {
	if err := wait.Sleep(ctx, fenceLifetime); err != nil {
		return err
	}
	return m.Metadata.RemoveReplacementFence(ctx, restoreID, fence)
}
