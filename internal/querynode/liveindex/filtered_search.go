package liveindex

import (
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// ComputeDistances is vector.Space.ComputeDistances for scattered rows, which may be on the disk. It needs no lists.
// runBlocking is scheduler.Core.RunBlocking.
func (c *Collection) ComputeDistances(query []float32, vectors [][]byte, distances []float32, runBlocking func(func())) {
	c.computeDistances(query, vectors, distances, runBlocking)
}

// ReadsVectorsFromDisk reports whether many of the vectors that searches have read lately were not in memory.
func (n *Node) ReadsVectorsFromDisk() bool { return n.readahead.isEnabled.Load() }

// StartSelection returns an empty postings.Query.Selection, or nil while the lists cannot locate rows. It invalidates the previous one.
func (s *Search) StartSelection() *postings.Selection {
	selection := s.searcher.StartSelection()
	if selection.IsAll() {
		return nil
	}
	return selection
}

// AddRows selects rows, which are in the views of the search.
func (s *Search) AddRows(selection *postings.Selection, rows []termindex.RowID) {
	selection.AddRows(s.searcher.slots, rows)
}

// GetScannedEntryCount returns the entries that the running call of FindHits has scanned so far.
func (s *Search) GetScannedEntryCount() int { return s.searcher.GetPartialResult().ScannedRowCount }
