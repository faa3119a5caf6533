package replica

import "runtime"

// RowLookup names a row that FindLiveRow will be asked for.
type RowLookup struct {
	View     *View
	Position uint64
}

// PrefetchLookups loads what FindLiveRow reads for each of lookups. One call of that takes about eight dependent cache
// misses, and has too many branches to overlap with the next. Each loop here is short enough for the CPU to overlap
// the misses of many rows. The result has no meaning, but keeps the loads.
//
//go:noinline
func PrefetchLookups(lookups []RowLookup) (sum byte) {
	for _, lookup := range lookups {
		if positions := lookup.View.layout.firstPositions; len(positions) > 0 {
			sum += byte(positions[0] + positions[len(positions)/2] + positions[len(positions)-1])
		}
	}
	for _, lookup := range lookups {
		if lookup.View.superseded.contains(lookup.Position) {
			sum++
		}
	}
	const groupSize = 32
	for ; len(lookups) > 0; lookups = lookups[min(groupSize, len(lookups)):] {
		var parts [groupSize]*part
		group := lookups[:min(groupSize, len(lookups))]
		for index, lookup := range group {
			parts[index] = lookup.View.layout.findPart(lookup.Position)
		}
		var fields [groupSize]rowFields
		for index, p := range parts[:len(group)] {
			if p != nil {
				fields[index] = p.fields
			}
		}
		for index, lookup := range group {
			if fields[index] != nil {
				sum += fields[index].prefetchPosition(lookup.Position)
			}
		}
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
