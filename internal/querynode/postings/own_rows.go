package postings

import (
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// ownRowFinder finds the rows that have the entry of a query's vector, as group.go requires.
type ownRowFinder struct {
	groups       []*group
	members      [][]byte
	prefetchSink byte
}

// appendOwnRows appends the rows of a list whose first entry is entry, and the members that have its hash.
func (f *ownRowFinder) appendOwnRows(rows []reference, l *Lists, list uint32, entry []byte) []reference {
	state := l.getList(list).state.Load()
	entryCount := int(state.entryCount.Load())
	f.groups, f.members = f.groups[:0], f.members[:0]
	for start := 0; start < entryCount; start += ivf.BlockRowCount {
		equalRows := l.codebook.MatchEntry(l.layout.getListBlock(state, start), entry)
		candidates := equalRows | findGroupRows(l.layout.getRadii(state.pages[start/pageRowCount])[start%pageRowCount:][:ivf.BlockRowCount])
		for candidates &= blockMask >> max(start+ivf.BlockRowCount-entryCount, 0); candidates != 0; candidates &= candidates - 1 {
			index := start + bits.TrailingZeros16(candidates)
			switch named := l.layout.getReference(state, index); {
			case named.isGroup() && !named.isSecondGroupEntry():
				f.groups = append(f.groups, l.groups.getGroup(named.getGroupID()))
			case equalRows>>(index-start)&1 != 0 && !l.isSecondEntry(state, index):
				rows = append(rows, named)
			}
		}
	}
	// Each of these short loops lets the CPU overlap the cache misses of all the groups.
	for _, g := range f.groups {
		f.prefetchSink += byte(g.first.Load())
	}
	for _, g := range f.groups {
		f.members = append(f.members, cast.Slice[byte](g.members.Load().getMembers()))
	}
	f.prefetchSink += vector.PrefetchSlices(f.members)
	first, _ := l.codebook.SplitEntry(list, entry)
	own := newMember(0, &first)
	for _, members := range f.members {
		for _, candidate := range cast.Slice[member](members) {
			if candidate.entryHash == own.entryHash && candidate.factor == own.factor {
				rows = append(rows, candidate.row)
			}
		}
	}
	return rows
}

// findGroupRows returns a mask of the positive radii of a block.
func findGroupRows(radii []ivf.GroupRadius) (rows uint16) {
	for index, radius := range radii {
		rows |= uint16(min(radius, 1)) << index
	}
	return rows
}

// appendUnsettledOwnRows appends the rows that have the entry which an earlier layer gives the vector, from the last settled one on.
func (f *ownRowFinder) appendUnsettledOwnRows(rows []reference, l *Lists, values []float32, settledLayerCount int, encoders *[ivf.MaxLayerCount]*ivf.Encoder) []reference {
	layers, entry := l.codebook.ListLayers(), make([]byte, l.codebook.EntrySize())
	for layer := settledLayerCount - 1; layer < len(layers)-1; layer++ {
		if encoders[layer] == nil {
			encoders[layer] = layers[layer].NewEncoder()
		}
		rows = f.appendOwnRows(rows, l, encoders[layer].EncodeRow(values, entry), entry)
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}
