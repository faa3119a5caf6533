package termindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// textIndex is the catalog's text index. Its id is 0 if the collection has none.
//
// Invariant: the words of a query meet only a column of the analyzer.Version that has produced them. An index of an earlier version
// therefore has two columns while it is rebuilt. The catalog names the later version only once the nodes have completed its column.
type textIndex struct {
	id      uint64
	version analyzer.Version
	// keys[i] is the column of version + i.
	keys []termquery.Column
	// droppedID is that of the latest text index that the catalog has lost, or 0.
	droppedID uint64
}

// SetTextIndex takes the collection's text index, or nil. Unlike the other columns, its column follows the catalog and not the lookups.
// maxVersion is the latest that the cluster's feature version permits. An index of an earlier version gets a column of that too.
func (c *Collection) SetTextIndex(index *metapb.TextIndex, maxVersion analyzer.Version) {
	next := &textIndex{id: index.GetId(), version: analyzer.Version(index.GetAnalyzerVersion())}
	for version := next.version; index != nil && version <= max(maxVersion, next.version); version++ {
		settings := analyzer.Settings{Version: version, Language: analyzer.Language(index.Language)}
		next.keys = append(next.keys, termquery.NewWordColumn(settings, index.Attributes))
	}
	switch current := c.text.Load(); {
	case current == nil:
	case current.id != next.id:
		next.droppedID = cmp.Or(current.id, current.droppedID)
	case slices.Equal(current.keys, next.keys):
		return
	default:
		next.droppedID = current.droppedID
	}
	c.text.Store(next)
	select {
	case <-c.restored:
		c.adoptTextColumn()
	default:
	}
}

// adoptTextColumn leaves only the text index's columns among those of words, and renews their use times so that no other replaces them.
// Before the first SetTextIndex it keeps a restored column, which the catalog probably still has.
func (c *Collection) adoptTextColumn() {
	c.textMutex.Lock()
	defer c.textMutex.Unlock()
	if text := c.text.Load(); text != nil {
		c.removeColumns(func(target *column) bool {
			return target.key.Kind == termquery.KindWords && !slices.Contains(text.keys, target.key)
		})
		for _, key := range text.keys {
			c.addColumn(key, time.Now().Unix(), nil)
		}
	}
}

// The errors of FindTextColumn.
var (
	// ErrTextIndexDropped applies only to the latest text index whose drop the node has seen.
	ErrTextIndexDropped = errors.New("the text index was dropped during the call")
	ErrTextIndexRebuilt = errors.New("the text index has been rebuilt with a later version of the analyzer")
	ErrTextIndexUnknown = errors.New("the node's catalog lacks the text index")
)

// FindTextColumn returns the column that the text index with indexID has for the words of version.
func (c *Collection) FindTextColumn(indexID uint64, version analyzer.Version) (termquery.Column, error) {
	switch text := c.text.Load(); {
	case text == nil:
	case text.id != indexID && text.droppedID == indexID:
		return termquery.Column{}, ErrTextIndexDropped
	case text.id == indexID && version < text.version:
		return termquery.Column{}, ErrTextIndexRebuilt
	case text.id == indexID && int(version-text.version) < len(text.keys):
		return text.keys[version-text.version], nil
	}
	return termquery.Column{}, fmt.Errorf("%w with ID %016x and analyzer version %d", ErrTextIndexUnknown, indexID, version)
}

// GetBuiltTextIndexID returns the ID of the text index if it covers a shard's positions up to applied, and otherwise 0.
func (c *Collection) GetBuiltTextIndexID(shardIndex uint32, applied uint64) uint64 {
	if text := c.text.Load(); text != nil && text.id != 0 && c.isColumnBuilt(text.keys[0], shardIndex, applied) {
		return text.id
	}
	return 0
}

// HasLatestTextColumn reports whether the column of analyzer.LatestVersion of the text index with indexID covers a shard's positions up to applied.
func (c *Collection) HasLatestTextColumn(indexID uint64, shardIndex uint32, applied uint64) bool {
	key, err := c.FindTextColumn(indexID, analyzer.LatestVersion)
	return err == nil && c.isColumnBuilt(key, shardIndex, applied)
}

// isColumnBuilt requests the build of a column that lacks positions of the shard up to applied. See getToleratedPositionCount.
func (c *Collection) isColumnBuilt(key termquery.Column, shardIndex uint32, applied uint64) bool {
	target := c.columns.Load().byKey[key]
	if target == nil {
		return false
	}
	missingCount := target.countMissingPositions(shardIndex, applied)
	if missingCount > 0 {
		target.builds.request()
	}
	return missingCount <= target.getToleratedPositionCount()
}
