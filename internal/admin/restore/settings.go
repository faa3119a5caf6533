package restore

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// readSettings adds the settings that a cluster's store records for each collection. It follows readRecords, because documents only
// get later.
func (s *sourceInspector) readSettings(ctx context.Context) error {
	for _, collection := range s.collections {
		revisions := bucket.SettingRevisions{Required: collection.record.SettingsRevision}
		for _, setting := range bucket.Settings {
			isStored, err := shardcopy.RetryWithResult(ctx, func() (bool, error) {
				return setting.Read(ctx, s.config.Source, collection.settings, revisions)
			})
			if bucket.IsMissingOrCorrupt(err) {
				s.reportLostSetting(collection, setting, err)
			} else if err != nil {
				return err
			}
			if setting.Name == bucket.TombstoneSetting.Name {
				collection.hasTombstoneSetting = isStored
			}
		}
	}
	return nil
}

func (s *sourceInspector) reportLostSetting(collection *sourceCollection, setting bucket.Setting, cause error) {
	setting.ReplaceLost(collection.settings)
	s.addGap("collection %q has lost its latest %s (%v); after a restore, %s", collection.schema.Name, setting.Name, cause, setting.Remedy)
}

// completeSettings derives from the segments what the documents of earlier releases lack. Below feature version 6, no record shows
// that a setting is missing, but a collection accepts versions only while it has a tombstone retention.
func (s *sourceInspector) completeSettings(ctx context.Context) error {
	for _, collection := range s.collections {
		schema := collection.settings.Schema
		hasWrittenVersions := !schema.HasInitialVersions && slices.ContainsFunc(collection.segments, manifest.HaveVersions)
		if hasWrittenVersions && schema.TombstoneRetentionNs == 0 && !collection.hasTombstoneSetting {
			s.reportLostSetting(collection, bucket.TombstoneSetting, errors.New("its rows have versions, but the source records no retention"))
		}
		if index := collection.settings.Index; index != nil && index.Codebook == nil {
			index.Codebook = collection.findCodebook(ctx, s.config.Source)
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
