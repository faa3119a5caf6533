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
	// minUploadProbeSize exceeds what a segment's framing adds to a few rows.
	minUploadProbeSize = 64 << 10
	// maxProbeDoublingCount bounds the time for which one lost request keeps a node without shards.
	maxProbeDoublingCount = 3
)

// storageMonitor decides after a failure whether the node can upload at all.
type storageMonitor struct {
	nodeName    string
	store       objectstore.Store
	options     objectstore.Options
	probeNeeded wait.Signal
	// uploadProbeFailureCount is the number of consecutive failures. Only probeUpload uses it.
	uploadProbeFailureCount int

	mutex sync.Mutex
	// failedSpoolSize is the largest size at which spooling has failed since the last successful probe of the spool.
	failedSpoolSize int64
	// failedUploadSize is zero, or the largest size of a failed seal upload at which no upload has succeeded since.
	failedUploadSize int64
}

func (m *storageMonitor) recordUpload(size int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.failedUploadSize = max(m.failedUploadSize, size)
	} else if size >= m.failedUploadSize {
		m.failedUploadSize = 0
	}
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
	if err := bucket.ProbeWrite(ctx, m.store); err != nil {
		return err
	}
	return bucket.ProbeRead(ctx, m.store)
}

// probeUpload stores an object as large as the seal that has failed. A link, a proxy or a quota can pass small requests only.
func (m *storageMonitor) probeUpload(ctx context.Context) error {
	m.mutex.Lock()
	size := m.failedUploadSize
	m.mutex.Unlock()
	if size == 0 {
		return nil
	}
	if err := runAttempt(ctx, size, min(m.uploadProbeFailureCount, maxProbeDoublingCount), func(ctx context.Context) error {
		return bucket.ProbeUpload(ctx, m.store, m.nodeName, max(size, minUploadProbeSize))
	}); err != nil {
		m.uploadProbeFailureCount++
		return err
	}
	m.uploadProbeFailureCount = 0
	m.recordUpload(size, nil)
	return nil
}

// monitorStorage probes the object store from any failed operation until a probe succeeds. It publishes each
// result in the node's record, so that the coordinator can move the shards to nodes that reach the store.
func (n *flushNode) monitorStorage(ctx context.Context) {
	state := probe.State{ReportChange: func(isUp bool) { n.runtime.Registration.SetStorageUnreachable(!isUp) }}
	state.MonitorTarget(ctx, storageProbeInterval, n.storage.probeNeeded, func() bool {
		err := n.storage.probeAccess(ctx)
		if err == nil {
			err = n.storage.probeUpload(ctx)
		}
		if err != nil {
			n.reportFailure(ctx, "probe_storage", "", err)
		}
		return err == nil
	})
}
