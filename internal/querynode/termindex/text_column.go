package termindex

import (
	"cmp"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// textIndex is the catalog's text index. Its id is 0 if the collection has none.
type textIndex struct {
	id  uint64
	key termquery.Column
	// droppedID is that of the latest text index that the catalog has lost, or 0.
	droppedID uint64
}

// SetTextIndex takes the collection's text index, or nil. Unlike the other columns, its column follows the catalog and not the lookups.
func (c *Collection) SetTextIndex(index *metapb.TextIndex) {
	next := &textIndex{id: index.GetId()}
	if current := c.text.Load(); current != nil && current.id == next.id {
		return
	} else if current != nil {
		next.droppedID = cmp.Or(current.id, current.droppedID)
	}
	if index != nil {
		next.key = termquery.NewWordColumn(analyzer.Language(index.Language), index.Attributes)
	}
	c.text.Store(next)
	select {
	case <-c.restored:
		c.adoptTextColumn()
	default:
	}
}

// adoptTextColumn leaves only the column of the text index among those of words, and renews its use time so that no other column replaces it.
// Before the first SetTextIndex it keeps a restored column, which the catalog probably still has.
func (c *Collection) adoptTextColumn() {
	c.textMutex.Lock()
	defer c.textMutex.Unlock()
	if text := c.text.Load(); text != nil {
		c.removeColumns(func(target *column) bool { return target.key.Kind == termquery.KindWords && target.key != text.key })
		if text.id != 0 {
			c.addColumn(text.key, time.Now().Unix(), nil)
		}
	}
}

// FindTextColumn returns the column of the text index with indexID, unless the node knows another text index or none.
func (c *Collection) FindTextColumn(indexID uint64) (key termquery.Column, exists bool) {
	if text := c.text.Load(); text != nil && text.id == indexID && indexID != 0 {
		return text.key, true
	}
	return key, false
}

// IsTextIndexDropped reports whether the node has seen the drop of the text index with indexID. It remembers only the latest.
func (c *Collection) IsTextIndexDropped(indexID uint64) bool {
	text := c.text.Load()
	return text != nil && text.droppedID == indexID
}

// GetBuiltTextIndexID returns the ID of the text index if it covers a shard's positions up to applied, and otherwise 0.
func (c *Collection) GetBuiltTextIndexID(shardIndex uint32, applied uint64) uint64 {
	text := c.text.Load()
	if text == nil || text.id == 0 {
		return 0
	}
	target := c.columns.Load().byKey[text.key]
	if target == nil {
		return 0
	}
	target.lock()
	defer target.unlock()
	if applied > 0 && len(target.layout.appendGaps(nil, target.appendRecentSpansLocked(nil), shardIndex, applied, applied)) > 0 {
		target.builds.request()
		return 0
	}
	return text.id
}
