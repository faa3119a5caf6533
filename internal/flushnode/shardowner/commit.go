package shardowner

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/bucket"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
)

// commit swaps the manifest for its next version.
type commit struct {
	next manifest.Manifest
}

func (m *Machine) planCommit() {
	if m.slots[commitSlot] == nil && m.sealing.uncommitted != nil {
		m.startAction(Commit, &commit{next: m.manifest.AppendSeal(*m.sealing.uncommitted)})
	}
}

func (c *commit) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	subject := objects.ID.String()
	if err := environment.Faults.Inject(ctx, FaultBeforeCommit, subject); err != nil {
		return err
	}
	if err := environment.Committer.CommitManifest(ctx, objects.ID, c.next); err != nil {
		return err
	}
	if err := environment.Faults.Inject(ctx, FaultAfterCommit, subject); err != nil {
		return err
	}
	environment.Counters.Seals.Add(1)
	return nil
}

func (c *commit) applyResult(m *Machine, _ time.Time) {
	m.manifest, m.sealing.uncommitted = c.next, nil
}
