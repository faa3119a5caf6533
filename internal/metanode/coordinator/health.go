package coordinator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/membership"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	// FaultDiskProbe is the fault point of the write by which a meta node checks its disk.
	FaultDiskProbe = "meta.disk_probe"

	diskProbeFileName = "disk-probe"
	diskProbeInterval = 2 * time.Second
	quorumReadTimeout = time.Second
)

// healthMonitor observes the disk and the etcd member. A member whose Raft loop is blocked in a write keeps reporting its last leader.
type healthMonitor struct {
	member    *membership.Member
	diskProbe sensor.Probe
}

func newHealthMonitor(ctx context.Context, runtime *node.Runtime, member *membership.Member) *healthMonitor {
	return &healthMonitor{member: member, diskProbe: sensor.Probe{Run: func() error {
		if err := runtime.Faults.Inject(ctx, FaultDiskProbe, diskProbeFileName); err != nil {
			return err
		}
		return disk.ReplaceFileThroughSpare(filepath.Join(runtime.DataDirectory, diskProbeFileName), []byte{0})
	}}}
}

func (h *healthMonitor) probeDiskPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, diskProbeInterval) == nil {
		h.diskProbe.Measure(ctx, 0)
	}
}

// findDiskFault returns nil unless the disk fails or hangs. A slow disk delays no insert or search.
func (h *healthMonitor) findDiskFault(ctx context.Context) *nodepb.ProbeResult {
	if result := h.diskProbe.Measure(ctx, diskProbeInterval); result.Error != "" || time.Duration(result.DurationNs) >= health.HungDiskDuration {
		return result
	}
	return nil
}

func (h *healthMonitor) reportHealth(ctx context.Context) *nodepb.NodeHealth {
	etcd := h.member.GetEtcd()
	report := &nodepb.NodeHealth{LacksEtcdLeader: etcd == nil || etcd.Server.Lead() == 0, Disk: h.findDiskFault(ctx)}
	if !report.LacksEtcdLeader {
		report.EtcdVoterCount, report.SilentMetaEndpoints = uint32(etcd.CountVoters()), h.member.GetSilentEndpoints()
	}
	return report
}

func (h *healthMonitor) checkReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumReadTimeout)
	defer cancel()
	etcd := h.member.GetEtcd()
	if etcd == nil {
		return errors.New("the etcd member is not running")
	}
	if err := etcd.CheckServing(); err != nil {
		return err
	}
	if err := etcd.Server.LinearizableReadNotify(ctx); err != nil {
		return fmt.Errorf("the etcd member has not caught up with a quorum: %w", err)
	}
	if h.findDiskFault(ctx) != nil {
		return errors.New("a write to the disk has failed or hangs")
	}
	return nil
}
