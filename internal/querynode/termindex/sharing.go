package termindex

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// maxSharedNameSize bounds the metadata. A column with a longer name is built by each node that gets a filter on it.
	maxSharedNameSize = metapb.MaxTermColumnNameSize
	// useTimeRefreshInterval bounds the writes to the metadata.
	useTimeRefreshInterval = 6 * time.Hour
	sharingTimeout         = 10 * time.Second
)

// SetMetadata takes the collection's index, or nil. It lists the columns that filters have used on any node. A mirror that gets
// no searches, and a node that a shard moves to, thus have their terms before their first filter arrives.
func (c *Collection) SetMetadata(index *metapb.Index) {
	c.metadata.Store(index)
	select {
	case <-c.restored:
		c.adoptSharedColumns()
	default:
	}
}

func getSharedKey(shared *metapb.TermColumn) termquery.Column {
	return termquery.Column{Name: string(shared.Name), Kind: termquery.ColumnKind(shared.Kind)}
}

func (c *Collection) adoptSharedColumns() {
	c.adoptionMutex.Lock()
	defer c.adoptionMutex.Unlock()
	now, index := time.Now(), c.metadata.Load()
	for _, shared := range index.GetTermColumns() {
		if key := getSharedKey(shared); key.IsValid() && key.Kind != termquery.KindWords && now.Sub(time.Unix(shared.UseTime, 0)) < maxIdleTime {
			c.addColumn(key, min(shared.UseTime, now.Unix()), nil)
		}
	}
	c.adoptedUseTimeSum.Store(index.SumTermUseTimes())
}

// GetAdoptedUseTimeSum returns the SumTermUseTimes of an index whose columns every later call of LacksTerms takes into account.
func (c *Collection) GetAdoptedUseTimeSum() int64 { return c.adoptedUseTimeSum.Load() }

func (c *Collection) shareColumns() {
	if index := c.metadata.Load(); index == nil || !c.node.CanShareColumns() || !c.addUsedColumns(&metapb.Index{TermColumns: index.TermColumns}) {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, sharingTimeout)
	defer cancel()
	_ = c.node.UpdateIndex(ctx, c.id, c.addUsedColumns) // The next maintenance tries again.
}

// addUsedColumns replaces index.TermColumns if that lacks a recent use of a column.
func (c *Collection) addUsedColumns(index *metapb.Index) (isChanged bool) {
	columns := slices.Clone(index.TermColumns)
	for _, target := range c.getColumns() {
		used := &metapb.TermColumn{Name: []byte(target.key.Name), Kind: uint32(target.key.Kind), UseTime: target.useTime.Load()}
		switch index := slices.IndexFunc(columns, func(shared *metapb.TermColumn) bool { return getSharedKey(shared) == target.key }); {
		case len(used.Name) > maxSharedNameSize || target.key.Kind == termquery.KindWords:
		case index < 0:
			columns = append(columns, used)
		case time.Duration(used.UseTime-columns[index].UseTime)*time.Second > useTimeRefreshInterval:
			columns[index] = used
		}
	}
	slices.SortStableFunc(columns, func(left, right *metapb.TermColumn) int { return cmp.Compare(right.UseTime, left.UseTime) })
	columns = columns[:min(len(columns), MaxColumnCount)]
	isChanged = !slices.Equal(columns, index.TermColumns)
	index.TermColumns = columns
	return isChanged
}
