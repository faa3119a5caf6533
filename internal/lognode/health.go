package lognode

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

const (
	diskProbeFileName = "disk-probe"
	// An orchestrator asks for readiness all the time, so it causes fewer probes than a status request.
	readinessProbeInterval = 5 * time.Second
	statusProbeInterval    = time.Second
	syncPollInterval       = 20 * time.Millisecond
)

func (n *logNode) registerHealthChecks() {
	probe := &sensor.Probe{Run: n.writeProbeFile}
	measureDisk := func(ctx context.Context, maxAge time.Duration) *nodepb.ProbeResult {
		result := probe.Measure(ctx, maxAge)
		result.DurationNs = max(result.DurationNs, int64(n.store.GetUsage().WriteDuration))
		return result
	}
	n.runtime.AddReadinessCheck(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, health.HungDiskDuration+tickInterval)
		defer cancel()
		if duration := time.Duration(measureDisk(ctx, readinessProbeInterval).DurationNs); duration >= health.HungDiskDuration {
			return fmt.Errorf("a disk write has taken %s", duration.Round(time.Millisecond))
		}
		return nil
	})
	n.runtime.AddReadinessCheck(n.checkQuorums)
	n.runtime.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{Disk: measureDisk(ctx, statusProbeInterval)}
	})
	n.runtime.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{LogGroups: n.inspectLedGroups(ctx), UnreachableNodes: n.listUnavailablePeers()}
	})
}

// checkQuorums fails once a replica has had no leader for longer than an election takes, as on a node that is cut off.
func (n *logNode) checkQuorums(ctx context.Context) error {
	leaderless, err := collectFromGroups(ctx, n, func(g *group) (struct{}, bool) {
		return struct{}{}, g.lacksLeader() && !g.isCatchingUp() && !g.collection.frozen.Load()
	})
	if len(leaderless) > 0 {
		return node.ErrNoQuorum
	}
	return err
}

// writeProbeFile reveals a hung disk while the WAL is idle. Syncing a WAL file instead could consume the error
// of a failed write, which the WAL's own sync must see.
func (n *logNode) writeProbeFile() error {
	path := filepath.Join(n.runtime.DataDirectory, diskProbeFileName)
	for _, point := range []string{wal.FaultPointWrite, wal.FaultPointSync} {
		if err := n.runtime.Faults.Inject(n.ctx, point, path); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write([]byte{0})
	return err
}

func (n *logNode) listUnavailablePeers() (names []string) {
	for name := range n.runtime.Catalog.Snapshot().LiveNodes {
		if p := n.findPeer(name); p != nil && !p.isAvailable() {
			names = append(names, name)
		}
	}
	return names
}

// ledGroupReport describes a group as of a commit index that its followers are expected to reach.
type ledGroupReport struct {
	*nodepb.LogGroupHealth
	group         *group
	expectedIndex uint64
	awaitsVoter   bool
}

// inspectLedGroups gives the followers until ctx ends to sync the entries that are committed at the call.
func (n *logNode) inspectLedGroups(ctx context.Context) (groups []*nodepb.LogGroupHealth) {
	var latest []ledGroupReport
	for isComplete := false; !isComplete; {
		expectedIndexes := map[*group]uint64{}
		for _, report := range latest {
			expectedIndexes[report.group] = report.expectedIndex
		}
		reports, err := collectFromGroups(ctx, n, func(g *group) (ledGroupReport, bool) {
			if !g.isServing() {
				return ledGroupReport{}, false
			}
			if expectedIndex, exists := expectedIndexes[g]; exists {
				return g.describeHealth(expectedIndex), true
			}
			return g.describeHealth(g.commitIndex), true
		})
		if err != nil {
			break
		}
		latest = reports
		isComplete = !slices.ContainsFunc(reports, func(report ledGroupReport) bool { return report.awaitsVoter }) || wait.Sleep(ctx, syncPollInterval) != nil
	}
	for _, report := range latest {
		groups = append(groups, report.LogGroupHealth)
	}
	return groups
}

func (g *group) describeHealth(expectedIndex uint64) ledGroupReport {
	report := ledGroupReport{LogGroupHealth: &nodepb.LogGroupHealth{CollectionId: g.id.Collection}, group: g, expectedIndex: expectedIndex}
	for _, member := range g.listMembers(expectedIndex) {
		switch {
		case member.Learner || member.lost || !member.available:
		case member.caughtUp:
			report.SyncedNodes = append(report.SyncedNodes, member.Node)
		default:
			report.awaitsVoter = true
		}
	}
	for _, s := range g.shards {
		report.Shards = append(report.Shards, &nodepb.LogShardHealth{
			Shard: s.id.Index, CheckpointAgeNs: int64(s.stall.GetAge(time.Now())), IsCheckpointOverdue: s.stall.IsStalled(),
			InsertRefusal: g.node.admission.predictRefusal(g, s),
		})
	}
	return report
}

// predictRefusal returns the message with which the shard would refuse an insert like the last one that it refused,
// or "". A full queue is left out: it empties within milliseconds.
func (a *admissionControl) predictRefusal(g *group, s *shardLog) string {
	switch verdict := a.checkSize(g, s, s.refusedSize); {
	case verdict.indexRefusal != nil:
		return verdict.indexRefusal.message
	case verdict.insertReason != admission.Admitted && verdict.insertReason != admission.Queue:
		return a.refusals[verdict.insertReason].message
	case !a.insertLimits.AdmitsRetryEntry(verdict.retryEntries):
		return a.refusals[admission.RetryEntries].message
	default:
		return ""
	}
}
