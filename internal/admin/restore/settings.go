package restore

import (
	"context"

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
		if err := s.readCollectionSettings(ctx, collection); err != nil {
			return err
		}
	}
	return nil
}

func (s *sourceInspector) readCollectionSettings(ctx context.Context, collection *sourceCollection) error {
	source, id, settings := s.config.Source, collection.schema.ID, collection.settings
	for _, setting := range []struct {
		warning string
		read    func() error
	}{
		{"may lack its index; add it with `veclog index create`", func() (err error) {
			if settings.Index, err = bucket.ReadIndexSetting(ctx, source, id); err == nil && settings.Index != nil && settings.Index.Codebook == nil {
				settings.Index.Codebook = collection.findCodebook(ctx, source)
			}
			return err
		}},
		{"may lack its text index; add it with `veclog text-index create`", func() (err error) {
			settings.TextIndex, err = bucket.ReadTextIndexSetting(ctx, source, id)
			return err
		}},
		{"may lack its snapshot schedule; set it with `veclog snapshot schedule`", func() (err error) {
			settings.Schedule, err = bucket.ReadScheduleSetting(ctx, source, id)
			return err
		}},
		{"gets the tombstone retention of its creation; set it with `veclog collection tombstone-retention`", func() error {
			retention, err := bucket.ReadTombstoneSetting(ctx, source, settings.Schema)
			if err == nil {
				settings.Schema.TombstoneRetentionNs = int64(retention)
			}
			return err
		}},
	} {
		if err := shardcopy.Retry(ctx, setting.read); bucket.IsMissingOrCorrupt(err) {
			s.addWarning("Collection %q %s: %v", collection.schema.Name, setting.warning, err)
		} else if err != nil {
			return err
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
