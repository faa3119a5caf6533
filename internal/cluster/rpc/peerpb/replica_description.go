package peerpb

import "slices"

// AppendEntry makes the entry with term and index the end of the described log. AppliedIndex must be set first.
func (d *ReplicaDescription) AppendEntry(term, index uint64) {
	d.LastTerm, d.LastIndex = term, index
	if index <= d.AppliedIndex {
		return
	}
	if count := len(d.UnappliedTermEnds); count > 0 && d.UnappliedTermEnds[count-1].Term == term {
		d.UnappliedTermEnds[count-1].Index = index
	} else {
		d.UnappliedTermEnds = append(d.UnappliedTermEnds, &EntryID{Term: term, Index: index})
	}
}

// MatchesCommittedEntry reports whether the described log is known to hold the committed entry with term and index, or
// to be a prefix of a log that holds it. An applied entry is committed, and so it is not compared.
//
// Only the leader of a term creates entries of that term. A log with one of them therefore equals that leader's log
// through that entry.
func (d *ReplicaDescription) MatchesCommittedEntry(term, index uint64) bool {
	return index <= d.AppliedIndex || d.LastTerm == term ||
		slices.ContainsFunc(d.UnappliedTermEnds, func(end *EntryID) bool { return end.Term == term && end.Index >= index })
}
