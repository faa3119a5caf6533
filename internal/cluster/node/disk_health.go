package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// FaultDiskProbe is the fault injection point of each probe of MonitorDataDirectory. It has no subject.
const FaultDiskProbe = "disk.probe"

const (
	diskProbeInterval = 2 * time.Second
	// diskProbeSize is large enough for the kernel to throttle the write if writeback is stuck.
	diskProbeSize = 1 << 20
	// hungProbeDuration is long because no acknowledgement waits for the disk of a query or flush node.
	hungProbeDuration = 10 * time.Second
)

// MonitorDataDirectory makes /readyz fail, and the status report a fault, while a write to the data directory hangs.
// It does not report errors, which reach the node's own writes. The probes end with ctx.
func (r *Runtime) MonitorDataDirectory(ctx context.Context) (isHung func() bool) {
	var startTime atomic.Pointer[time.Time]
	go func() {
		data := make([]byte, diskProbeSize)
		for wait.Sleep(ctx, diskProbeInterval) == nil {
			startTime.Store(new(time.Now()))
			_ = r.Faults.Inject(ctx, FaultDiskProbe, "")
			if file, err := disk.CreateUnlinkedFile(r.DataDirectory); err == nil {
				_, _ = file.Write(data)
				_ = file.Close()
			}
			startTime.Store(nil)
		}
	}()
	getHangDuration := func() time.Duration {
		if start := startTime.Load(); start != nil && time.Since(*start) >= hungProbeDuration {
			return time.Since(*start)
		}
		return 0
	}
	r.AddReadinessCheck(func(context.Context) error {
		if duration := getHangDuration(); duration > 0 {
			return fmt.Errorf("a disk write has taken %s", duration.Round(time.Millisecond))
		}
		return nil
	})
	r.AddHealthReporter(func(context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{Disk: &nodepb.ProbeResult{DurationNs: int64(getHangDuration())}}
	})
	return func() bool { return getHangDuration() > 0 }
}
