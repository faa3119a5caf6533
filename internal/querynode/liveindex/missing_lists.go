package liveindex

// MissingListsCause is why a node has no lists for a shard.
type MissingListsCause uint8

const (
	// IndexIsUntrained means that the collection has no trained index.
	IndexIsUntrained MissingListsCause = iota
	BuildIsRunning
	// BuildHasFailed means that the node cannot build the lists.
	BuildHasFailed
)

// GetMissingListsCause explains a shard that the lists do not cover.
func (c *Collection) GetMissingListsCause() MissingListsCause {
	switch {
	case c.metadata.Load().GetCodebook() == nil:
		return IndexIsUntrained
	case c.problem.Load() != nil:
		return BuildHasFailed
	default:
		return BuildIsRunning
	}
}

// RecordExactFallback counts a search that becomes an exact scan although the lists serve.
func (c *Collection) RecordExactFallback() { c.metrics.exactFallbacks.Inc() }
