package flushnode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/bucket"
	"github.com/gunnarsen-visual/veclog/internal/wait"
)

const (
	storageProbeInterval = time.Second
	storageProbeTimeout  = 5 * time.Second
)

// monitorStorage probes the object store from any failed operation until a probe succeeds. It publishes each
// result in the node's record, so that the coordinator can move the shards to nodes that reach the store.
func (n *flushNode) monitorStorage(ctx context.Context) {
	for wait.Sleep(ctx, storageProbeInterval) == nil {
		select {
		case <-n.storageProbeNeeded:
		case <-ctx.Done():
			return
		}
		probeContext, cancel := context.WithTimeout(ctx, storageProbeTimeout)
		err := bucket.ProbeWrite(probeContext, n.environment.Store)
		cancel()
		n.runtime.Registration.SetStorageUnreachable(err != nil)
		if err != nil {
			n.reportFailure(ctx, "probe_storage", "", err)
		}
	}
}
