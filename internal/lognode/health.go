package lognode

import (
	"context"
	"errors"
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
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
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
	probe := &sensor.Probe{Run: n.writeProbeFile, HungDuration: health.HungDiskDuration}
	measureDisk := func(ctx context.Context, maxAge time.Duration) *nodepb.ProbeResult {
		result := probe.Measure(ctx, maxAge)
		result.DurationNs = max(result.DurationNs, int64(n.store.GetUsage().WriteDuration))
		return result
	}
	n.runtime.AddReadinessCheck(func(ctx context.Context) error {
		if duration := time.Duration(measureDisk(ctx, readinessProbeInterval).DurationNs); duration >= health.HungDiskDuration {
			return fmt.Errorf("a disk write has taken %s", duration.Round(time.Millisecond))
		}
		if n.host.IsDroppingAppends() {
			return errors.New("the WAL has no space for the entries of a leader")
		}
		return nil
	})
	n.runtime.AddReadinessCheck(n.checkQuorums)
	n.runtime.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{Disk: measureDisk(ctx, statusProbeInterval), ErasureDelayNs: int64(n.store.GetErasureDelay())}
	})
	n.runtime.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{LogGroups: n.inspectLedGroups(ctx), UnreachableNodes: n.listUnavailablePeers()}
	})
	n.runtime.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{AwaitedLogNodes: n.listAwaitedNodes(ctx)}
	})
}

// checkQuorums fails once a replica has had no leader for longer than an election takes, as on a node that is cut off.
func (n *logNode) checkQuorums(ctx context.Context) error {
	leaderless, err := collectFromGroups(ctx, n, func(g *group.Group) (struct{}, bool) {
		replica := group.GetStatus(g)
		return struct{}{}, replica.LacksLeader && !replica.IsCatchingUp && !replica.IsFrozen && !replica.IsMoveSource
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
	for name := range n.runtime.Catalog.GetState().LiveNodes {
		if p := n.host.Peers.Find(name); p != nil && !p.IsAvailable() {
			names = append(names, name)
		}
	}
	return names
}

// listAwaitedNodes returns nil if the workers do not answer before ctx ends.
func (n *logNode) listAwaitedNodes(ctx context.Context) []string {
	lists, _ := collectFromGroups(ctx, n, func(g *group.Group) ([]string, bool) {
		nodes := group.ListAwaitedNodes(g)
		return nodes, len(nodes) > 0
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// inspectLedGroups gives the followers until ctx ends to sync the entries that are committed at the call.
func (n *logNode) inspectLedGroups(ctx context.Context) (groups []*nodepb.LogGroupHealth) {
	var latest []group.HealthReport
	for isComplete := false; !isComplete; {
		expectedIndexes := map[*group.Group]uint64{}
		for _, report := range latest {
			expectedIndexes[report.Group] = report.ExpectedIndex
		}
		reports, err := collectFromGroups(ctx, n, func(g *group.Group) (group.HealthReport, bool) {
			return group.ReportHealth(g, expectedIndexes[g])
		})
		if err != nil {
			break
		}
		latest = reports
		isComplete = !slices.ContainsFunc(reports, func(report group.HealthReport) bool { return report.AwaitsVoter }) || wait.Sleep(ctx, syncPollInterval) != nil
	}
	for _, report := range latest {
		groups = append(groups, report.LogGroupHealth)
	}
	return groups
}
