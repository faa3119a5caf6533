package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// owner is a flush process that drives one shardowner.Machine for one epoch.
type owner struct {
	process
	environment shardowner.Environment
	// machine is nil until the fence has returned.
	machine *shardowner.Machine
	// receivedHead is the last position that the subscription has delivered.
	receivedHead  uint64
	timerDeadline time.Time
}

func (c *cluster) startOwner() {
	o := &owner{process: process{cluster: c}, receivedHead: c.log.Head()}
	c.owners = append(c.owners, o)
	c.StartTask(func() {
		var current manifest.Manifest
		err := o.callServer(branchAmbiguousFence, func() error {
			if c.hasTombstone {
				return metastore.ErrFenced
			}
			current = c.fenceShard()
			return nil
		})
		if err != nil {
			o.crash()
			return
		}
		o.environment.Store, o.environment.Committer, o.environment.Pins = remoteStore{&o.process, current.Epoch}, o, o.newPins(current.Epoch)
		config := c.parameters.owner
		if c.parameters.retention > 0 {
			config.Retention = ownerRetention{&o.process, c.DrawDuration(24 * time.Hour)}
		}
		o.machine = shardowner.New(config, current, c.GetTime())
		o.advanceMachine()
	})
}

// replaceMissingOwner starts a flush process unless one holds the current epoch.
func (c *cluster) replaceMissingOwner() {
	if !slices.ContainsFunc(c.owners, func(o *owner) bool { return o.machine != nil && o.machine.GetManifest().Epoch == c.epoch }) {
		c.startOwner()
	}
}

// requestFlush reaches deposed owners too, as a gateway with an old placement would.
func (c *cluster) requestFlush() {
	head := c.log.Head()
	for _, o := range c.owners {
		if o.machine != nil {
			o.scheduleHandler(c.drawLatency(), func() {
				o.machine.RequestSeal(head)
				o.advanceMachine()
			})
		}
	}
}

func (o *owner) crash() {
	o.isCrashed = true
	o.owners = slices.DeleteFunc(o.owners, func(other *owner) bool { return other == o })
}

// CommitManifest implements shardowner.Committer.
func (o *owner) CommitManifest(_ context.Context, _ shard.ID, next manifest.Manifest) error {
	encoded := next.Encode()
	return o.callServer(branchAmbiguousCommit, func() error { return o.commitManifest(encoded) })
}

func (o *owner) receiveRecords(head uint64) {
	if o.receivedHead = max(o.receivedHead, head); o.machine != nil {
		o.advanceMachine()
	}
}

func (o *owner) advanceMachine() {
	for isAppended := true; isAppended && !o.isCrashed; isAppended = o.appendNextRecord() {
		for _, action := range o.machine.Poll(o.GetTime()) {
			o.StartTask(func() { o.executeAction(action) })
		}
		o.observeFlushedPosition(o.machine.GetFlushedPosition())
	}
	if o.machine.IsFenced() {
		o.crash()
	}
	if deadline := o.machine.GetDeadline(); !deadline.IsZero() && !deadline.Equal(o.timerDeadline) {
		o.timerDeadline = deadline
		o.scheduleHandler(deadline.Sub(o.GetTime()), o.advanceMachine)
	}
}

func (o *owner) appendNextRecord() (isAppended bool) {
	position, isReady := o.machine.GetReadPosition()
	if !isReady || position >= o.receivedHead || o.machine.IsFull() {
		return false
	}
	if position < o.truncatedPosition {
		harness.CheckCondition(o.machine.GetManifest().Epoch < o.epoch, "the current owner needs truncated position %d", position+1)
		o.RecordBranch(branchTruncatedOwner)
		o.crash()
		return false
	}
	o.machine.Append(o.GetTime(), position+1, shard.EntryID{Term: 1, Index: position + 1}, o.log.GetRecordAfter(position))
	return true
}

func (o *owner) executeAction(action *shardowner.Action) {
	err := action.Execute(context.Background(), &o.environment)
	if o.isCrashed {
		return
	}
	o.RecordBranchIf(action.Kind == shardowner.Adopt && o.environment.Counters.AdoptedRows.Load() > 0, branchAdoption)
	o.RecordBranchIf(action.Kind == shardowner.Estimate && err == nil, branchSpaceEstimate)
	o.RecordBranchIf(action.Kind == shardowner.CompactTail && err == nil, branchTailMerge)
	o.RecordBranchIf(action.Kind == shardowner.Compact && err != nil, branchAbandonedMerge)
	o.machine.Complete(o.GetTime(), action, err)
	o.advanceMachine()
}
