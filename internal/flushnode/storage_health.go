package flushnode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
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
	state       probe.State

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

// probeAccess tests the spool after its failure, a small write and a read.
func (m *storageMonitor) probeAccess(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storageProbeTimeout)
	defer cancel()
	m.mutex.Lock()
	size := m.failedSpoolSize
	m.failedSpoolSize = 0
	m.mutex.Unlock()
	if size > 0 {
		if err := disk.RunDetachedAction(ctx, func() error { return objectstore.ProbeSpool(ctx, m.options, size) }); err != nil {
			return err
		}
	}
	// A full store is no fault of this node, and only a usable node deletes the expired snapshots that fill it.
	if err := bucket.ProbeWrite(ctx, m.store); err != nil && !objectstore.IsFull(err) {
		return err
	}
	return bucket.ProbeRead(ctx, m.store)
}

// monitorStorage probes the object store from any failed operation until a probe succeeds. It publishes each
// result in the node's record, so that the coordinator can move the shards to nodes that reach the store.
func (n *flushNode) monitorStorage(ctx context.Context) {
	n.storage.state.ReportChange = func(isUp bool) { n.runtime.Registration.SetStorageUnreachable(!isUp) }
	n.storage.state.MonitorTarget(ctx, storageProbeInterval, n.storage.probeNeeded, func() bool {
		err := n.storage.probeAccess(ctx)
		if err != nil {
			n.reportFailure(ctx, "probe_storage", "", err)
		}
		return err == nil
	})
}
