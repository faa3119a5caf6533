package service

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

const (
	writeStatePollInterval = 500 * time.Millisecond
	// checkpointPollInterval separates the reads of the mirror checkpoints, which are outside the catalog.
	checkpointPollInterval = 5 * time.Second
	// pendingFenceTimeout is the time for which a fence is left to the call that has stored its write state.
	pendingFenceTimeout = 2 * time.Second
	// writeStateRepairTimeout bounds one attempt of a writeStateMonitor.
	writeStateRepairTimeout = 10 * time.Second
)

// writeStateMonitor makes the transitions that no command is left to make. It commits the fence of a call that has failed,
// reopens a source whose switch has exceeded its timeout, and marks a standby whose mirror has stopped.
//
// Every gateway runs one. Each change is a compare-and-swap on the observed epoch, so a late or repeated one is harmless.
// Durations count from this process's first observation, and so need no common clock.
type writeStateMonitor struct {
	*administrator
	observations map[uint64]*writeStateObservation
	// checkpointRevisions was read at checkpointReadTime.
	checkpointRevisions map[uint64]int64
	checkpointReadTime  time.Time
}

// writeStateObservation is the history of one epoch of one collection.
type writeStateObservation struct {
	epoch, peerID uint64
	startTime     time.Time
	// The mirror checkpoint has had checkpointRevision since checkpointTime.
	checkpointRevision int64
	checkpointTime     time.Time
	// repairMutex is held during a repair, so that an unavailable collection delays no other.
	repairMutex sync.Mutex
}

func (a *administrator) monitorWriteStates(ctx context.Context) {
	var verification sync.WaitGroup
	defer verification.Wait()
	verification.Go(func() { a.verifyWriteStates(ctx) })
	m := &writeStateMonitor{administrator: a}
	for wait.Sleep(ctx, writeStatePollInterval) == nil {
		if state := a.Catalog.GetState(); state.FeatureVersion >= feature.Version6 {
			m.checkWriteStates(ctx, state)
		}
	}
}

func hasRunningMirror(stored *metapb.WriteState) bool {
	return stored.Mode == writestate.Standby && stored.PeerId != 0 && !stored.IsMirrorStopped
}

func (m *writeStateMonitor) checkWriteStates(ctx context.Context, state *metastore.CatalogState) {
	observations := make(map[uint64]*writeStateObservation, len(state.WriteStates))
	for id, stored := range state.WriteStates {
		observed := m.observations[id]
		if previous := observed; previous == nil || previous.epoch != stored.Epoch {
			observed = &writeStateObservation{epoch: stored.Epoch, peerID: stored.PeerId, startTime: time.Now(), checkpointTime: time.Now()}
			if previous != nil && previous.peerID == stored.PeerId && !stored.IsSwitching {
				// The restart of a mirror is no progress.
				observed.checkpointRevision, observed.checkpointTime = previous.checkpointRevision, previous.checkpointTime
			}
		}
		observations[id] = observed
		if state.IsDropped(id) || state.Fenced[id] {
			continue
		}
		if hasRunningMirror(stored) {
			m.observeCheckpoint(ctx, id, observed)
		} else {
			observed.checkpointTime = time.Now()
		}
		if repair := m.selectRepair(id, stored, observed); repair != nil && observed.repairMutex.TryLock() {
			go func() {
				defer observed.repairMutex.Unlock()
				ctx, cancel := context.WithTimeout(ctx, writeStateRepairTimeout)
				defer cancel()
				if err := repair(ctx); err != nil {
					m.Logger.Debug("the write state is not repaired yet", "collection", state.Collections[id].GetName(), "error", err)
				}
			}()
		}
	}
	m.observations = observations
}

func (m *writeStateMonitor) observeCheckpoint(ctx context.Context, collectionID uint64, observed *writeStateObservation) {
	if time.Since(m.checkpointReadTime) >= checkpointPollInterval {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		// After an error the map is nil.
		m.checkpointRevisions, _ = m.SnapshotStore.ListMirrorCheckpointRevisions(ctx)
		m.checkpointReadTime = time.Now()
	}
	// No mirror can store a checkpoint while the meta nodes are unavailable.
	if revision := m.checkpointRevisions[collectionID]; m.checkpointRevisions == nil || revision != observed.checkpointRevision {
		observed.checkpointRevision, observed.checkpointTime = revision, time.Now()
	}
}

// selectRepair returns nil if stored needs no change.
func (m *writeStateMonitor) selectRepair(collectionID uint64, stored *metapb.WriteState, observed *writeStateObservation) func(context.Context) error {
	switch age := time.Since(observed.startTime); {
	case stored.Mode == writestate.Fenced && age >= cmp.Or(time.Duration(stored.FenceTimeoutNs), writestate.DefaultFenceTimeout):
		return func(ctx context.Context) error { return m.reopenSource(ctx, collectionID, stored.Epoch) }
	case stored.IsPending && age >= pendingFenceTimeout:
		return func(ctx context.Context) error {
			_, err := m.commitFences(ctx, stored.Epoch)
			return err
		}
	case hasRunningMirror(stored) && m.checkpointReadTime.Sub(observed.checkpointTime) >= writestate.MirrorTimeout:
		return func(ctx context.Context) error {
			return m.SnapshotStore.SetMirrorStopped(ctx, collectionID, stored.Epoch, true)
		}
	}
	return nil
}

func (m *writeStateMonitor) reopenSource(ctx context.Context, collectionID, fenceEpoch uint64) error {
	epoch, err := m.SnapshotStore.SetWriteState(ctx, metastore.WriteStateChange{
		CollectionID: collectionID, ExpectedEpoch: &fenceEpoch,
		Transition: func(_ *metastore.CatalogState, current writestate.Collection) (*metapb.WriteState, error) {
			return writestate.Promote(current, false)
		},
	})
	if err != nil {
		return err
	}
	m.Logger.Warn("canceled a switch that has exceeded its fence timeout", "collection", m.Catalog.GetState().Collections[collectionID].GetName())
	_, err = m.commitFences(ctx, epoch)
	return err
}
