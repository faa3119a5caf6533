package logcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var errNoAnswer = errors.New("the node does not answer")

// operator runs veclog recover. It implements quorumrecovery.Operations, and checks the copy instead of storing it.
type operator struct {
	*cluster
	isStarted, isRunning bool
	// hasReplaced ends the run.
	hasReplaced bool
	// loss describes a write that the last copy lacks, although no disk that holds it was absent.
	loss error
}

// loseQuorum stops two nodes of a group, and cuts off the third for a while. The operator begins a recovery,
// during which they may return.
func (c *cluster) loseQuorum() {
	o := c.operator
	if o.isStarted || c.isDiskDetached || c.isDiskLossPending {
		return
	}
	o.isStarted, o.isRunning = true, true
	nodes := harness.DrawChoice(c.Random, c.metadata.placement.Groups...).Nodes
	survivor := c.getMachine(harness.DrawChoice(c.Random, nodes...))
	for _, name := range nodes {
		if m := c.getMachine(name); m != survivor {
			m.restart(c.DrawDuration(maxFaultDuration))
			c.cutUntil[m.endpoint][survivor.endpoint] = c.Now + c.DrawDuration(2*maxFaultDuration)
		}
	}
	c.StartTask(func() {
		for o.isRunning {
			o.isRunning = o.runRecovery() != nil
		}
	})
}

func (o *operator) runRecovery() error {
	var nodes []string
	for _, m := range o.machines {
		nodes = append(nodes, m.name)
	}
	plan, err := quorumrecovery.BuildPlan(context.Background(), o, o.schema, nodes)
	if err != nil || !plan.IsNeeded() && !o.metadata.isFrozen {
		return err
	}
	o.Sleep(o.DrawDuration(maxFaultDuration))
	_, err = quorumrecovery.Execute(context.Background(), o, plan, collectionID+1)
	o.TraceEvent("recovery: %v", err)
	o.RecordBranchIf(err != nil, branchRepeatedRecovery)
	return err
}

// reachNode returns nil if the machine does not answer. A paused node answers before the timeout.
func (o *operator) reachNode(m *machine) *logNode {
	o.Sleep(o.drawLatency())
	for m.node != nil && m.node.resumeTime > o.Now {
		o.Sleep(m.node.resumeTime - o.Now)
	}
	return m.node
}

func (o *operator) DescribeNodes(_ context.Context, nodes []string, _ uint64, freeze bool) (reports []quorumrecovery.NodeReport) {
	for _, name := range nodes {
		reports = append(reports, o.describeNode(o.getMachine(name), freeze))
	}
	return reports
}

func (o *operator) describeNode(m *machine, freeze bool) (report quorumrecovery.NodeReport) {
	n := o.reachNode(m)
	if n != nil && freeze {
		n.host.Catalog.FreezeCollection(n.host.Catalog.GetCollection(collectionID))
	}
	// The real calls wait for the workers, and a freeze also for a sync.
	for n != nil && !n.isCrashed && (n.isRoundScheduled || freeze && n.wal.syncing != nil) {
		o.Sleep(o.parameters.maxSyncDuration)
	}
	if n == nil || n.isCrashed {
		return quorumrecovery.NodeReport{Err: errNoAnswer}
	}
	report.Replicas, report.Err = n.describeReplicas()
	return report
}

func (o *operator) DescribeQuarantines(context.Context, string, *peerpb.DescribeQuarantinesRequest) (*peerpb.DescribeReplicasResponse, error) {
	return &peerpb.DescribeReplicasResponse{}, nil
}

func (o *operator) ListManifests(context.Context, uint64) (map[uint32]manifest.Manifest, error) {
	manifests := map[uint32]manifest.Manifest{}
	for _, s := range o.shards {
		manifests[s.index] = s.manifest
	}
	return manifests, nil
}

func (o *operator) FenceWrites(context.Context, *quorumrecovery.Plan, uint64) error {
	o.metadata.isFrozen = true
	o.publishCatalog()
	return nil
}

func (o *operator) CopyShards(_ context.Context, plan *quorumrecovery.Plan, _ uint64) (map[uint32]manifest.Manifest, error) {
	var lossWithQuorum, loss error
	for _, s := range o.shards {
		o.Sleep(o.drawFaultDuration())
		shardPlan := plan.UpdateShard(s.index, s.manifest)
		writeIDs, err := o.readFrozenLog(shardPlan)
		if err != nil {
			return nil, err
		}
		shardLoss := s.findLostWrite(shardPlan.Checkpoint, writeIDs)
		if loss = cmp.Or(loss, shardLoss); shardPlan.HasQuorum {
			lossWithQuorum = cmp.Or(lossWithQuorum, shardLoss)
		}
	}
	if o.loss = loss; slices.ContainsFunc(o.machines, func(m *machine) bool { return m.node == nil || m.isStopping() }) {
		o.RecordBranchIf(loss != nil, branchAcceptedLoss)
		o.loss = lossWithQuorum
	}
	return nil, nil
}

// readFrozenLog returns the write ID at each position that the plan takes from a log.
func (o *operator) readFrozenLog(plan quorumrecovery.ShardPlan) (writeIDs []int, err error) {
	if plan.SourceNode == "" {
		return nil, nil
	}
	source := o.getMachine(plan.SourceNode).getGroup(shard.GetLogGroup(plan.Index, o.schema.LogGroupCount))
	if source == nil {
		return nil, errNoAnswer
	}
	firstIndex, _ := source.GetStorage().FirstIndex()
	err = logentry.VisitStored(source.GetStorage(), firstIndex, func(_ *raftpb.Entry, records []logentry.Record) error {
		for _, r := range records {
			position := r.FirstPosition
			for index := 0; r.ShardIndex == plan.Index && index < r.WriteCount(); index++ {
				header, rowCount := r.GetWrite(index)
				if position > plan.Checkpoint {
					writeIDs = append(writeIDs, slices.Repeat([]int{int(header.PayloadHash)}, rowCount)...)
				} else if flushedID := o.shards[plan.Index].writeIDs[position]; rowCount > 0 {
					harness.CheckCondition(flushedID == int(header.PayloadHash), "the recovery continues a log with write %d at position %d of shard %d, but write %d was flushed there",
						header.PayloadHash, position, plan.Index, flushedID)
				}
				position += uint64(rowCount)
			}
		}
		return nil
	})
	count := uint64(len(writeIDs))
	harness.CheckCondition(plan.Checkpoint+count == plan.LastPosition, "%s holds %d rows of %+v", plan.SourceNode, count, plan)
	return writeIDs, err
}

// findLostWrite compares the acknowledged writes with a copy that has writeIDs at the positions after checkpoint.
func (s *shardModel) findLostWrite(checkpoint uint64, writeIDs []int) error {
	for _, w := range s.writes {
		if w.isAcknowledged && w.position > checkpoint && (w.position-checkpoint > uint64(len(writeIDs)) || writeIDs[w.position-checkpoint-1] != w.id) {
			return fmt.Errorf("the recovery loses write %d, which was acknowledged at position %d of shard %d", w.id, w.position, s.index)
		}
	}
	return nil
}

func (o *operator) PublishCopy(context.Context, *quorumrecovery.Plan, *metapb.Collection, map[uint32]manifest.Manifest) error {
	harness.CheckNoError(o.loss)
	o.RecordBranch(branchRecovery)
	o.hasReplaced = true
	return nil
}

func (o *operator) DeleteCopy(context.Context, uint64) error { return nil }
