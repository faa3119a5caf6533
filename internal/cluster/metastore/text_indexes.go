package metastore

import (
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

// CreateTextIndex adds a text index to a collection, unless that has an equal one. attributes must ascend. It requires feature
// version 5. It returns ErrConflict if the collection has another text index, and ErrNotFound if it is dropped.
func (c *Catalog) CreateTextIndex(ctx context.Context, collectionID uint64, attributes []string, language string) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		switch current := next.readState.TextIndexes[collectionID]; {
		case current == nil:
			next.putTextIndex(collectionID, &metapb.TextIndex{Attributes: attributes, Language: language})
		case !slices.Equal(current.Attributes, attributes) || current.Language != language:
			return fmt.Errorf("%w: the collection has a text index of the attributes %q with language %q; drop it first", ErrConflict, current.Attributes, current.Language)
		}
		return next.readState.checkLive(collectionID)
	})
	return err
}

// putTextIndex stores definition as a new index, which is not ready.
func (c *change) putTextIndex(collectionID uint64, definition *metapb.TextIndex) {
	c.putMessage(formatCollectionKey(textIndexPrefix, collectionID), &metapb.TextIndex{
		Id: NewCollectionID(), Attributes: definition.Attributes, Language: definition.Language,
		AnalyzerVersion: uint32(c.readState.GetAnalyzerVersion()),
	})
}

// GetAnalyzerVersion returns the latest version that every node of the cluster supports.
func (s *CatalogState) GetAnalyzerVersion() analyzer.Version {
	if s.FeatureVersion < feature.Version6 {
		return analyzer.OriginalVersion
	}
	return analyzer.LatestVersion
}

// DropTextIndex deletes the text index of a collection, if it has one.
func (c *Catalog) DropTextIndex(ctx context.Context, collectionID uint64) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		if next.readState.TextIndexes[collectionID] != nil {
			next.deleteKey(formatCollectionKey(textIndexPrefix, collectionID))
			next.recordSettingChange(collectionID)
		}
		return nil
	})
	return err
}

// MarkTextIndexReady does nothing unless the collection's text index has indexID.
func (c *Catalog) MarkTextIndexReady(ctx context.Context, collectionID, indexID uint64) error {
	return c.updateTextIndex(ctx, collectionID, indexID, func(index *metapb.TextIndex) { index.IsReady = true })
}

// MarkTextIndexRebuilt makes gateways split their texts with analyzer.LatestVersion, and query nodes drop the index's earlier column.
// It requires feature version 6, and does nothing unless the collection's text index has indexID.
func (c *Catalog) MarkTextIndexRebuilt(ctx context.Context, collectionID, indexID uint64) error {
	return c.updateTextIndex(ctx, collectionID, indexID, func(index *metapb.TextIndex) { index.AnalyzerVersion = uint32(analyzer.LatestVersion) })
}

func (c *Catalog) updateTextIndex(ctx context.Context, collectionID, indexID uint64, update func(*metapb.TextIndex)) error {
	return c.commitChange(ctx, func(next *change) error {
		if current := next.readState.TextIndexes[collectionID]; current != nil && current.Id == indexID {
			updated := current.CloneVT()
			if update(updated); !updated.EqualVT(current) {
				next.putMessage(formatCollectionKey(textIndexPrefix, collectionID), updated)
			}
		}
		return nil
	})
}
