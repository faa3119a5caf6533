package liveindex

// ComputeDistances is vector.Space.ComputeDistances for scattered rows, which may be on the disk. It needs no lists.
// runBlocking is scheduler.Core.RunBlocking.
func (c *Collection) ComputeDistances(query []float32, vectors [][]byte, distances []float32, runBlocking func(func())) {
	c.computeDistances(query, vectors, distances, runBlocking)
}

// ReadsVectorsFromDisk reports whether many of the vectors that searches have read lately were not in memory.
func (n *Node) ReadsVectorsFromDisk() bool { return n.readahead.isEnabled.Load() }
