package restore

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// readSettings adds the indexes, the schedule and the tombstone retention that a cluster's store records for each collection. No row
// depends on them, so a lost document is only a warning.
func (s *sourceInspector) readSettings(ctx context.Context) error {
	for _, collection := range s.collections {
		index, err := shardcopy.RetryWithResult(ctx, func() (*metapb.Index, error) {
			return bucket.ReadIndexSetting(ctx, s.config.Source, collection.schema.ID)
		})
		if bucket.IsMissingOrCorrupt(err) {
			s.addWarning("Collection %q may lack its index; add it with `veclog index create`: %v", collection.schema.Name, err)
		} else if err != nil {
			return err
		} else if index != nil && index.Codebook == nil {
			index.Codebook = collection.findCodebook(ctx, s.config.Source)
		}
		collection.settings.Index = index
		collection.settings.TextIndex, err = shardcopy.RetryWithResult(ctx, func() (*metapb.TextIndex, error) {
			return bucket.ReadTextIndexSetting(ctx, s.config.Source, collection.schema.ID)
		})
		if bucket.IsMissingOrCorrupt(err) {
			s.addWarning("Collection %q may lack its text index; add it with `veclog text-index create`: %v", collection.schema.Name, err)
		} else if err != nil {
			return err
		}
		collection.settings.Schedule, err = shardcopy.RetryWithResult(ctx, func() (*metapb.SnapshotSchedule, error) {
			return bucket.ReadScheduleSetting(ctx, s.config.Source, collection.schema.ID)
		})
		if bucket.IsMissingOrCorrupt(err) {
			s.addWarning("Collection %q may lack its snapshot schedule; set it with `veclog snapshot schedule`: %v", collection.schema.Name, err)
		} else if err != nil {
			return err
		}
		retention, err := shardcopy.RetryWithResult(ctx, func() (time.Duration, error) {
			return bucket.ReadTombstoneSetting(ctx, s.config.Source, collection.settings.Schema)
		})
		if bucket.IsMissingOrCorrupt(err) {
			s.addWarning("Collection %q gets the tombstone retention of its creation; set it with `veclog collection tombstone-retention`: %v", collection.schema.Name, err)
		} else if err != nil {
			return err
		} else {
			collection.settings.Schema.TombstoneRetentionNs = int64(retention)
		}
	}
	return nil
}

// findCodebook serves a setting that names no codebook. It returns nil, which makes the index train again,
// unless exactly one codebook has files and is intact.
func (c *sourceCollection) findCodebook(ctx context.Context, store objectstore.Store) *metapb.Codebook {
	_, ids, err := indexfile.ListCodebooks(ctx, store, c.schema.ID)
	if err != nil || len(ids) != 1 {
		return nil
	}
	data, err := objectstore.ReadAll(ctx, store, indexfile.GetCodebookKey(c.schema.ID, ids[0]))
	if err != nil {
		return nil
	}
	decoded, err := ivf.DecodeCodebook(data)
	if err != nil {
		return nil
	}
	codebook := &metapb.Codebook{Id: ids[0], Size: uint64(len(data)), Checksum: xxhash.Sum64(data), ListCount: uint32(decoded.ListCount())}
	codebook.HasSecondEntries = decoded.GetEntriesPerRow() > 1
	for _, segments := range c.segments {
		codebook.RowCount += uint64(compaction.SumRowCounts(segments))
	}
	return codebook
}
