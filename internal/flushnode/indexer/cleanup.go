package indexer

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// settingKey changes when the recorded index would no longer serve as the current one does.
type settingKey struct {
	targetRecall float64
	codebookID   uint64
}

func getSettingKey(index *metapb.Index) settingKey {
	return settingKey{index.GetTargetRecall(), index.GetCodebook().GetId()}
}

// recordSetting stores the collection's index in the bucket, so that a restore without the metadata keeps it.
func (c *Collection) recordSetting(ctx context.Context, state *metastore.CatalogState) {
	c.retryOperation(ctx, "write_index_setting", c.schema.Name, func(ctx context.Context) error {
		return bucket.IndexSetting.Write(ctx, c.Store, &metapb.CollectionSettings{Schema: c.schema, Index: state.Indexes[c.schema.Id]}, state.Revision)
	})
}

// collectCodebooks deletes the codebooks that the index no longer refers to, with their files, until ctx ends. It
// does so a grace period after its start and after each change, and at the idle interval, which finds late uploads.
func (c *Collection) collectCodebooks(ctx context.Context) {
	// The files hold entries of rows, so a change of owner must not postpone their deletion. A reader that misses one assigns the rows.
	c.retryOperation(ctx, "collect_codebooks", c.schema.Name, func(ctx context.Context) error { return c.deleteUnusedCodebooks(ctx, nil, nil) })
	for {
		state := c.Catalog.GetState()
		readState, pinnedIDs := state.Indexes[c.schema.Id], c.listPinnedCodebooks(state)
		// A query node publishes an extension after storing it, so only what is stored before the grace period is deleted.
		var storedIDs []uint64
		c.retryOperation(ctx, "collect_codebooks", c.schema.Name, func(ctx context.Context) (err error) {
			storedIDs, _, err = indexfile.ListCodebooks(ctx, c.Store, c.schema.Id)
			return err
		})
		if wait.Sleep(ctx, c.GracePeriod) != nil {
			return
		}
		c.retryOperation(ctx, "collect_codebooks", c.schema.Name, func(ctx context.Context) error { return c.deleteUnusedCodebooks(ctx, readState, storedIDs) })
		c.waitForIndexChange(ctx, readState, pinnedIDs)
	}
}

// listPinnedCodebooks returns the IDs of the codebooks of the collection's snapshots.
func (c *Collection) listPinnedCodebooks(state *metastore.CatalogState) (ids []uint64) {
	for _, record := range state.ListSnapshotsByID(c.schema.Id) {
		if codebook := record.Settings.GetIndex().GetCodebook(); codebook != nil {
			ids = append(ids, codebook.Id)
		}
	}
	return slices.Compact(ids)
}

// waitForIndexChange also returns when the pinned codebooks change, and after the idle interval at the latest.
func (c *Collection) waitForIndexChange(ctx context.Context, readState *metapb.Index, pinnedIDs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, c.IdleInterval)
	defer cancel()
	for {
		state := c.Catalog.GetState()
		if getBuildKey(state.Indexes[c.schema.Id]) != getBuildKey(readState) || !slices.Equal(c.listPinnedCodebooks(state), pinnedIDs) {
			return
		}
		select {
		case <-state.Changed():
		case <-ctx.Done():
			return
		}
	}
}

// deleteUnusedCodebooks keeps the codebooks of readState and of the current index. It keeps those of snapshots without their
// files, which hold entries of rows that no snapshot pins. Of the codebooks themselves, it deletes only storedIDs.
func (c *Collection) deleteUnusedCodebooks(ctx context.Context, readState *metapb.Index, storedIDs []uint64) error {
	_, idsWithFiles, err := indexfile.ListCodebooks(ctx, c.Store, c.schema.Id)
	if err != nil || len(storedIDs)+len(idsWithFiles) == 0 {
		return err
	}
	// Files are written only for a published codebook, so an index that is read after the listing knows theirs.
	state, err := c.Catalog.Sync(ctx)
	// A dropped collection keeps its codebook for an undrop.
	if err != nil || state.Dropped[c.schema.Id] {
		return err
	}
	index := state.Indexes[c.schema.Id]
	used := slices.Concat([]*metapb.Codebook{readState.GetCodebook(), index.GetCodebook()}, readState.GetExtensions(), index.GetExtensions())
	isUsed := func(id uint64) bool {
		return slices.ContainsFunc(used, func(codebook *metapb.Codebook) bool { return codebook.GetId() == id })
	}
	for _, id := range slices.DeleteFunc(idsWithFiles, isUsed) {
		if err := c.Store.DeleteAll(ctx, indexfile.GetFilesPrefix(c.schema.Id, id)); err != nil {
			return err
		}
	}
	if isBuilding(index) {
		// A trainer may be about to publish a listed codebook.
		return nil
	}
	pinnedIDs := c.listPinnedCodebooks(state)
	isKept := func(id uint64) bool {
		return isUsed(id) || slices.Contains(pinnedIDs, id) || indexfile.IsPublishableExtension(index, id)
	}
	for _, id := range slices.DeleteFunc(slices.Clone(storedIDs), isKept) {
		if err := c.Store.Delete(ctx, indexfile.GetCodebookKey(c.schema.Id, id)); err != nil {
			return err
		}
	}
	return nil
}
