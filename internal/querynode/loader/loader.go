// Package loader decides when a shard's replica is rebuilt, subscribed to the log and handed off to a new manifest.
// It waits and performs I/O only through a Driver, so the simulation runs the same code as a query node.
package loader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// checkpointTimeout is when a lagging replica stops replaying the log and rebuilds at the checkpoint.
	checkpointTimeout = 2 * time.Second
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDelay     = 3 * time.Second
)

var (
	errBehindCheckpoint = errors.New("replica is behind the checkpoint of its loaded segments")
	errReplicaDiscarded = errors.New("replica was discarded to free memory and disk space")
)

// Driver connects a Loader to one shard of a node. The Loader calls it from one goroutine.
type Driver interface {
	// Sleep has the contract of wait.Sleep.
	Sleep(ctx context.Context, duration time.Duration) error
	// ReadManifest reads linearizably, with a timeout.
	ReadManifest(ctx context.Context) (manifest.Manifest, error)
	// ReceiveManifest returns the latest watched manifest that it has not yet returned, or the zero value.
	// It blocks only if mayWait is set.
	ReceiveManifest(ctx context.Context, mayWait bool) (manifest.Manifest, error)
	// PrepareCache deletes the cached files that m does not name. It fails if the node refuses the space for the others.
	PrepareCache(ctx context.Context, m manifest.Manifest) error
	// LoadSegment returns the first reference to a verified segment.
	LoadSegment(ctx context.Context, entry manifest.Segment) (*replica.Segment, error)
	// Subscribe applies the records after position to the replica, until it calls fail or the Loader unsubscribes.
	Subscribe(ctx context.Context, position uint64, fail context.CancelCauseFunc) (unsubscribe func())
	// WaitForPosition returns once the shard has applied position, or after timeout.
	WaitForPosition(ctx context.Context, position uint64, timeout time.Duration)

	// AccessReplica calls access with exclusive use of the replica, unless the shard has none.
	AccessReplica(access func(*replica.Replica))
	// RebuildReplica detaches the replica, or creates one, passes it to rebuild and attaches it.
	RebuildReplica(ctx context.Context, rebuild func(*replica.Replica) (isChanged bool)) error
	// DiscardReplicaIfCorrupt leaves the shard without a replica and without loaded segments, or does nothing.
	DiscardReplicaIfCorrupt()
	// DiscardReplicaIfExhausted is called after a failed load, which the replica's growing rows may have caused.
	DiscardReplicaIfExhausted() (isDiscarded bool)

	// ReportAttempt receives the result of each rebuild and handoff. failureCount includes this attempt.
	ReportAttempt(operation string, failureCount int, err error)
	// ReportInstall follows the replacement of the manifest previous by installed.
	ReportInstall(previous, installed manifest.Manifest)
	// ReportSubscriptionEnd precedes the rebuild that cause makes necessary.
	ReportSubscriptionEnd(cause error)
}

// Loader is not safe for concurrent use.
type Loader struct {
	driver           Driver
	latestManifest   manifest.Manifest
	installedVersion uint64
	// segments holds one reference to each loaded segment, so that a retry resumes a partial load.
	segments map[manifest.SegmentID]*replica.Segment
	// loadCount is the number of successful segment loads.
	loadCount int
}

// New returns a Loader without segments.
func New(driver Driver) *Loader {
	return &Loader{driver: driver, segments: map[manifest.SegmentID]*replica.Segment{}}
}

// Run returns when ctx ends or the collection is dropped. The caller must then call ReleaseSegments.
func (l *Loader) Run(ctx context.Context) {
	for l.retryOperation(ctx, "rebuild", l.rebuildReplica) {
		err := l.followLog(ctx)
		if ctx.Err() != nil || errors.Is(err, logclient.ErrDropped) {
			return
		}
		l.driver.ReportSubscriptionEnd(err)
		_ = l.driver.Sleep(ctx, minRetryDelay) // The next retryOperation checks ctx.
	}
}

// retryOperation calls operation until it succeeds. It returns false if ctx ends first. An attempt that loads a
// segment resets the backoff, because a shard with many segments meets many transient errors.
func (l *Loader) retryOperation(ctx context.Context, name string, operation func(context.Context) error) bool {
	var loadCount int
	err := wait.RetryPolicy{
		Backoff: wait.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}, Sleep: l.driver.Sleep,
		HasProgressed: func() bool { return l.loadCount > loadCount },
		ReportFailure: func(err error, failureCount int) { l.driver.ReportAttempt(name, failureCount, err) },
	}.Run(ctx, func(ctx context.Context) error {
		loadCount = l.loadCount
		return operation(ctx)
	})
	if err == nil {
		l.driver.ReportAttempt(name, 0, nil)
	}
	return err == nil
}

// HasManifest reports whether a rebuild can continue after Driver.ReadManifest fails.
func (l *Loader) HasManifest() bool { return l.latestManifest.Version != 0 }

func (l *Loader) observeManifest(m manifest.Manifest) {
	if m.Version > l.latestManifest.Version {
		l.latestManifest = m
	}
}

func (l *Loader) getApplied() (position uint64) {
	l.driver.AccessReplica(func(r *replica.Replica) { position = r.Applied() })
	return position
}

// rebuildReplica leaves a replica attached whose applied position is at least the latest known checkpoint.
func (l *Loader) rebuildReplica(ctx context.Context) error {
	l.driver.DiscardReplicaIfCorrupt()
	// Any committed manifest gives correct views. With an old one the log may turn out to be truncated, which
	// causes another rebuild.
	if m, err := l.driver.ReadManifest(ctx); err == nil {
		l.observeManifest(m)
	} else if !l.HasManifest() {
		return fmt.Errorf("read manifest: %w", err)
	}
	m := l.latestManifest
	if applied := l.getApplied(); applied > 0 && applied >= m.Checkpoint {
		return nil
	}
	segments, err := l.LoadSegments(ctx, m)
	if err != nil {
		l.driver.DiscardReplicaIfExhausted()
		return err
	}
	return l.driver.RebuildReplica(ctx, func(r *replica.Replica) (isChanged bool) {
		if isChanged = m.Checkpoint > r.Applied(); isChanged {
			r.Rebuild(m, segments)
		}
		l.installedVersion = r.Manifest().Version
		return isChanged
	})
}

// followLog subscribes from the applied position, hands off until the subscription ends, and returns the cause.
func (l *Loader) followLog(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer l.driver.Subscribe(ctx, l.getApplied(), fail)()
	for l.retryOperation(ctx, "handoff", func(ctx context.Context) error { return l.installNextManifest(ctx, fail) }) {
	}
	return context.Cause(ctx)
}

// installNextManifest waits for a version above the installed one and hands off to it. It keeps that
// version while it waits for the log, or a lagging replica would follow ever newer ones and install none.
func (l *Loader) installNextManifest(ctx context.Context, requestRebuild context.CancelCauseFunc) error {
	for isFirst := true; isFirst || l.latestManifest.Version <= l.installedVersion; isFirst = false {
		m, err := l.driver.ReceiveManifest(ctx, !isFirst)
		if err != nil {
			return err
		}
		l.observeManifest(m)
	}
	m := l.latestManifest
	segments, err := l.LoadSegments(ctx, m)
	if err != nil {
		if l.driver.DiscardReplicaIfExhausted() {
			requestRebuild(errReplicaDiscarded)
		}
		return err
	}
	l.driver.WaitForPosition(ctx, m.Checkpoint, checkpointTimeout)
	if err = l.installManifest(m, segments); errors.Is(err, replica.ErrCheckpointAhead) {
		requestRebuild(errBehindCheckpoint)
	}
	return err
}

func (l *Loader) installManifest(m manifest.Manifest, segments []*replica.Segment) (err error) {
	// Holding the previous view moves the release of its chunks out of the critical section.
	var previous replica.View
	l.driver.AccessReplica(func(r *replica.Replica) {
		previous = r.AcquireView()
		err = r.Install(m, segments)
	})
	defer previous.Release()
	if err == nil {
		l.installedVersion = m.Version
		l.driver.ReportInstall(previous.Manifest(), m)
	}
	return err
}

// LoadSegments returns the segments of m in order. They are valid until the next call.
func (l *Loader) LoadSegments(ctx context.Context, m manifest.Manifest) ([]*replica.Segment, error) {
	l.releaseSegmentsExcept(m)
	if err := l.driver.PrepareCache(ctx, m); err != nil {
		return nil, err
	}
	segments := make([]*replica.Segment, len(m.Segments))
	for index, entry := range m.Segments {
		if l.segments[entry.SegmentID] == nil {
			loaded, err := l.driver.LoadSegment(ctx, entry)
			if err != nil {
				return nil, err
			}
			l.segments[entry.SegmentID] = loaded
			l.loadCount++
		}
		segments[index] = l.segments[entry.SegmentID]
	}
	return segments, nil
}

// ReleaseSegments releases the Loader's references, so that it loads every segment again.
func (l *Loader) ReleaseSegments() { l.releaseSegmentsExcept(manifest.Manifest{}) }

func (l *Loader) releaseSegmentsExcept(m manifest.Manifest) {
	for id, loaded := range l.segments {
		if !m.Contains(id) {
			loaded.Release()
			delete(l.segments, id)
		}
	}
}
