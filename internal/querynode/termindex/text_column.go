package termindex

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// textIndex is the catalog's text index. Its id is 0 if the collection has none.
type textIndex struct {
	id  uint64
	key termquery.Column
}

// SetTextIndex takes the collection's text index, or nil. Unlike the other columns, its column follows the catalog and not the lookups.
func (c *Collection) SetTextIndex(index *metapb.TextIndex) {
	if current := c.text.Load(); current != nil && current.id == index.GetId() {
		return
	}
	next := &textIndex{id: index.GetId()}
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
