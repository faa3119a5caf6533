package simulation

import (
	"bytes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// fenceShard has the contract of metastore.Store.FenceShard.
func (c *cluster) fenceShard() manifest.Manifest {
	c.epoch++
	c.TraceEvent("metadata: epoch %d", c.epoch)
	current := c.committed
	current.Epoch, current.Owner = c.epoch, "flush"
	return current
}

// commitManifest has the contract of metastore.Store.CommitManifest.
func (c *cluster) commitManifest(encoded []byte) error {
	next, err := manifest.Decode(encoded)
	harness.CheckNoError(err)
	if next.Version == c.committed.Version && bytes.Equal(encoded, c.committed.Encode()) {
		c.RecordBranch(branchRepeatedCommit)
		return nil
	}
	if next.Epoch != c.epoch || next.Version != c.committed.Version+1 {
		c.RecordBranchIf(next.Epoch != c.epoch, branchFencedCommit)
		return metastore.ErrFenced
	}
	c.TraceEvent("metadata: commit %+v", next)
	c.checkManifest(next)
	if next.Checkpoint > c.committed.Checkpoint {
		c.RecordBranchIf(!next.Segments[len(next.Segments)-1].IsSeal(), branchRenamedSeal)
	}
	c.committed = next
	c.diskImages = append(c.diskImages, c.copyDisks())
	c.result.CommitCount++
	c.scheduleTruncation(next.Checkpoint)
	for _, q := range c.queryNodes {
		// A watch that reconnects skips versions.
		if !c.DrawFault(0.1) {
			q.scheduleHandler(c.drawLatency(), func() { q.receiveManifest(next) })
		}
	}
	return nil
}
