package group

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// applyEntry applies one committed entry.
func (g *Group) applyEntry(entry *raftpb.Entry) error {
	g.state.appliedIndex, g.state.appliedTerm = entry.GetIndex(), entry.GetTerm()
	if logentry.HoldsRecords(entry) {
		if err := g.state.applyRecords(entry.Data, g.isServing()); err != nil {
			return err
		}
		if g.isServing() {
			g.leader.acknowledgeBatch()
		}
	} else if membership.IsChange(entry) {
		if err := g.applyMembershipChange(entry); err != nil {
			return err
		}
	}
	if g.role == raft.StateLeader && !g.isServing() && entry.GetTerm() == g.term.Load() && !g.collection.frozen.Load() {
		g.beginLeadership()
	}
	if g.state.appliedBytes-g.state.getLastIndexEntry().appliedBytes >= g.state.getIndexInterval() {
		g.state.addIndexEntry()
	}
	return nil
}

func (g *Group) applyMembershipChange(entry *raftpb.Entry) error {
	change, next, err := membership.DecodeChange(entry)
	if err != nil {
		return err
	}
	g.raft.ApplyConfChange(change)
	g.state.membership = next
	g.router.updateRoutes()
	// With a lower commit index, a restarted replica would count the votes of the previous membership.
	g.worker.output.updates = append(g.worker.output.updates, logstore.Update{Group: g.storage, SyncsCommit: true})
	if g.isServing() {
		g.leader.publishLeadership()
	}
	return nil
}

// restoreSnapshot replaces the applied state.
func (g *Group) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	state, err := DecodeState(snapshot.GetData())
	if err != nil {
		return err
	}
	return g.restoreState(state, snapshot.GetMetadata().GetIndex())
}

func (g *Group) restoreState(state *peerpb.GroupState, index uint64) error {
	if err := g.state.restore(state, index); err != nil {
		return err
	}
	g.router.updateRoutes()
	for _, s := range g.state.shards {
		s.reattachSubscriptions()
	}
	g.reattachWaitingSubscriptions()
	return nil
}

// runMaintenance follows the checkpoints, expires retry entries and truncates the log.
func (g *Group) runMaintenance() {
	g.postponeRequestExpiry()
	g.state.followCheckpoints()
	if g.isServing() {
		g.leader.expireTrackers()
		g.leader.recordLogTime()
		if slices.ContainsFunc(g.state.shards, g.host.admission.needsEarlySeal) {
			g.host.Usage.HasFullShard.Store(true)
			g.activate()
		}
	}
	g.updateErasureDeadline()
	if err := g.truncateLog(); err != nil {
		g.abort(err)
		return
	}
	g.state.countStoredEntries()
}

// maxTruncationDelay bounds the wait for getMinFreedBytes, so that the rows of an idle group can be erased.
const maxTruncationDelay = time.Hour

// getMinFreedBytes returns how much a truncation must free to justify its snapshot, which rewrites the retry tables:
// several times their size, if spareBytes permits. The result varies by replica and by snapshot, because groups
// with equal loads would otherwise write large snapshots at the same moment.
func (g *Group) getMinFreedBytes(spareBytes int64) int64 {
	tableBytes := g.state.retryEntryCount * retrytable.EncodedEntrySize
	meanBytes := max(tableBytes, min(snapshotAmortization*tableBytes, spareBytes))
	variation := rand.New(rand.NewPCG(g.state.sparseIndex[0].index, g.replicaID<<32+uint64(g.id.Index))).Float64()
	return int64(float64(meanBytes) * (0.5 + variation))
}

func (g *Group) truncateLog() error {
	config := g.host.config
	groupCount, spareBytes := int64(len(g.host.Workers)*len(g.worker.groups)), g.host.GetPinnedLimit().Bytes/2
	marginBytes := min(config.RetentionBytes, spareBytes) / groupCount
	chosen := chooseTruncation(g.state.sparseIndex, g.worker.now, marginBytes, config.RetentionTime)
	freedBytes := g.state.sparseIndex[chosen].appliedBytes - g.state.sparseIndex[0].appliedBytes
	if chosen == 0 {
		return nil
	}
	if g.state.truncationDeadline.IsZero() {
		g.state.truncationDeadline = g.worker.now.Add(maxTruncationDelay)
	}
	if freedBytes < g.getMinFreedBytes(spareBytes/groupCount) && g.worker.now.Before(g.state.truncationDeadline) {
		return nil
	}
	g.state.truncationDeadline = time.Time{}
	g.state.sparseIndex = slices.Delete(g.state.sparseIndex, 0, chosen)
	first := &g.state.sparseIndex[0]
	data, err := g.state.encodeState(first, g.isServing())
	if err != nil {
		return err
	}
	g.host.metrics.Truncations.Inc()
	return g.storage.Truncate(first.index, membership.BuildConfState(first.membership), data)
}
