package flushnode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	storageProbeInterval = time.Second
	storageProbeTimeout  = 5 * time.Second
)

// storageMonitor decides after a failure whether the node can upload at all.
type storageMonitor struct {
	store       objectstore.Store
	options     objectstore.Options
	probeNeeded wait.Signal

	mutex sync.Mutex
	// failedSpoolSize is the largest size at which spooling has failed since the last successful probe of the spool.
	failedSpoolSize int64
}

func (m *storageMonitor) recordFailure(err error) {
	if spoolError, ok := errors.AsType[*objectstore.SpoolError](err); ok {
		m.mutex.Lock()
		m.failedSpoolSize = max(m.failedSpoolSize, spoolError.Size)
		m.mutex.Unlock()
	}
	m.probeNeeded.Notify()
}

// probeUpload tests both steps of an upload. A small object alone would not reach the spool disk.
func (m *storageMonitor) probeUpload(ctx context.Context) error {
	m.mutex.Lock()
	size := m.failedSpoolSize
	m.failedSpoolSize = 0
	m.mutex.Unlock()
	if size > 0 {
		if err := objectstore.ProbeSpool(ctx, m.options, size); err != nil {
			return err
		}
	}
	return bucket.ProbeWrite(ctx, m.store)
}

// monitorStorage probes the object store from any failed operation until a probe succeeds. It publishes each
// result in the node's record, so that the coordinator can move the shards to nodes that reach the store.
func (n *flushNode) monitorStorage(ctx context.Context) {
	state := probe.State{ReportChange: func(isUp bool) { n.runtime.Registration.SetStorageUnreachable(!isUp) }}
	state.MonitorTarget(ctx, storageProbeInterval, n.storage.probeNeeded, func() bool {
		return probe.Send(ctx, storageProbeTimeout, n.storage, func(probeContext context.Context, storage *storageMonitor) bool {
			err := storage.probeUpload(probeContext)
			if err != nil {
				n.reportFailure(ctx, "probe_storage", "", err)
			}
			return err == nil
		})
	})
}
