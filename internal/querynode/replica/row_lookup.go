package replica

import "runtime"

// RowLookup names a row that FindLiveRow will be asked for.
type RowLookup struct {
	View     *View
	Position uint64
}

// PrefetchLookups loads what FindLiveRow reads for each of lookups. One call of that takes about eight dependent cache
// misses, and has too many branches to overlap with the next. Each loop here follows one pointer of many rows, and does not branch
// on what it loads, so the CPU overlaps their misses. The result has no meaning, but keeps the loads.
//
//go:noinline
func PrefetchLookups(lookups []RowLookup) (sum byte) {
	// With slices.Chunk, lookups would escape to the heap.
	for start := 0; start < len(lookups); start += PrefetchRowCount {
		group := lookups[start:min(start+PrefetchRowCount, len(lookups))]
		sum += prefetchSupersededBits(group) + prefetchPositions(group)
	}
	return sum
}

func prefetchSupersededBits(lookups []RowLookup) (sum byte) {
	var branches [PrefetchRowCount]*setBranch
	maxHeight := 0
	for index, lookup := range lookups {
		branches[index], maxHeight = lookup.View.superseded.root, max(maxHeight, lookup.View.superseded.height)
	}
	for level := maxHeight; level > 0; level-- {
		for index, lookup := range lookups {
			if branches[index] != nil && level <= lookup.View.superseded.height {
				branches[index] = branches[index].branches[getChildIndex(lookup.Position, level)]
			}
		}
	}
	var leaves [PrefetchRowCount]*setLeaf
	for index, lookup := range lookups {
		if branches[index] != nil {
			leaves[index] = branches[index].leaves[getChildIndex(lookup.Position, 0)]
		}
	}
	for index, lookup := range lookups {
		if leaves[index] != nil {
			wordIndex, _ := getWordAndMask(lookup.Position)
			sum += byte(leaves[index].words[wordIndex])
		}
	}
	return sum
}

func prefetchPositions(lookups []RowLookup) (sum byte) {
	for _, lookup := range lookups {
		if positions := lookup.View.layout.firstPositions; len(positions) > 0 {
			sum += byte(positions[0] + positions[len(positions)/2] + positions[len(positions)-1])
		}
	}
	var parts [PrefetchRowCount]*part
	for index, lookup := range lookups {
		parts[index] = lookup.View.layout.findPart(lookup.Position)
	}
	var fields [PrefetchRowCount]rowFields
	for index, p := range parts[:len(lookups)] {
		if p != nil {
			fields[index] = p.fields
		}
	}
	for _, loaded := range fields[:len(lookups)] {
		if sealed, isSealed := loaded.(*sealedRows); isSealed {
			sum += byte(len(sealed.positions) + len(sealed.omissions))
		}
	}
	var addresses [2 * PrefetchRowCount]*byte
	pending := addresses[:0]
	for index, lookup := range lookups {
		switch loaded := fields[index].(type) {
		case *sealedRows:
			pending = loaded.appendPositionAddresses(pending, lookup.Position)
		case *Chunk:
			pending = loaded.appendPositionAddresses(pending, lookup.Position)
		}
	}
	for _, address := range pending {
		sum += *address
	}
	return sum
}

// AppendLiveLookups appends the rows of those of lookups that are live.
func AppendLiveLookups(rows []StoredRow, lookups []RowLookup) []StoredRow {
	runtime.KeepAlive(PrefetchLookups(lookups))
	for _, lookup := range lookups {
		if row, isLive := lookup.View.FindLiveRow(lookup.Position); isLive {
			rows = append(rows, row)
		}
	}
	return rows
}

// PrefetchFields overlaps the cache misses of the keys and attributes of up to PrefetchRowCount scattered rows.
func PrefetchFields(rows []StoredRow) {
	var sum byte
	for _, row := range rows {
		sum += row.PrefetchFields()
	}
	runtime.KeepAlive(sum)
}
