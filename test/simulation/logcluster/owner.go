package logcluster

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// owner is the flush node of one shard. Its storage and metadata requests are slow but do not fail.
type owner struct {
	subscriber
	environment shardowner.Environment
	machine     *shardowner.Machine
}

func (c *cluster) startOwner(s *shardModel) *owner {
	o := &owner{}
	o.subscriber = subscriber{
		process: process{cluster: c, endpoint: c.addEndpoint()}, shard: s, consume: o.appendRecord, onTruncated: func() {},
		getPosition: func() (uint64, bool) { return o.machine.GetReadPosition() },
	}
	o.environment.Store, o.environment.Committer = c.objects, o
	o.restart()
	o.repeatHandler(2*retryInterval, func() {
		o.reconcile()
		o.pollMachine()
	})
	return o
}

// restart discards the buffered rows and begins a new epoch.
func (o *owner) restart() {
	o.detach()
	o.shard.epoch++
	current := o.shard.manifest
	current.Epoch, current.Owner = o.shard.epoch, "flush"
	o.machine = shardowner.New(shardowner.Config{
		Shard: o.shard.log.ShardID, ShardCount: o.schema.ShardCount, Dimension: space.Dimension, SealInterval: o.parameters.sealInterval,
		SealSize: 1 << 20, GetFeatureVersion: func() feature.Version { return feature.Latest },
	}, current, o.GetTime())
}

func (o *owner) appendRecord(firstPosition uint64, committed record.Record) {
	o.machine.Append(o.GetTime(), firstPosition, o.consumedEntry, committed)
}

func (o *owner) requestSeal(position uint64) { o.machine.RequestSeal(position) }

func (o *owner) pollMachine() {
	machine := o.machine
	for _, action := range machine.Poll(o.GetTime()) {
		o.ScheduleEvent(o.drawLatency(), func() {
			if machine == o.machine {
				err := action.Execute(context.Background(), &o.environment)
				harness.CheckNoError(err)
				machine.Complete(o.GetTime(), action, nil)
				o.pollMachine()
			}
		})
	}
}

// CommitManifest implements shardowner.Committer.
func (o *owner) CommitManifest(_ context.Context, id shard.ID, next manifest.Manifest) error {
	o.TraceEvent("metadata: shard %d has checkpoint %d", id.Index, next.Checkpoint)
	o.shard.manifest = next
	o.notifyNodes(func(n *logNode) { n.host.Catalog.ObserveManifest(id, next) })
	return nil
}
