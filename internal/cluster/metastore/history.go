package metastore

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const outdatedMetadataMessage = "ignoring outdated metadata; if the current meta disks are lost, run `veclog declare-lost`"

// historyGuard detects meta nodes whose state does not continue the history that this process has seen.
type historyGuard struct {
	logger *slog.Logger
	// onRecovery is nil or Config.OnRecovery.
	onRecovery func(error)

	mutex sync.Mutex
	// floor has the revision of the node's local copy, and the latest generation that the node has heard of. Earlier answers of that cluster are ignored.
	floor history
	seen  history
	// regression is never cleared: a cluster that lost revisions reuses their numbers, and then looks current.
	regression error
	// recovery is set by the first answer of a later generation. What this process has seen may be lost there, so it is never cleared.
	recovery error
	// foreign is set from an answer of another cluster, or of outdated metadata, until the next current answer.
	foreign bool
	// marker is nil, or the last one that the node's local copy has committed. lacksMarker is set while the answers lack it.
	marker      *metapb.HistoryMarker
	lacksMarker bool
}

type history struct {
	// clusterID is empty until the first listing of a bootstrapped cluster.
	clusterID string
	// generation is the revision that created the cluster's key. A recovery of the metadata raises it.
	generation int64
	// revision is the highest revision that this cluster has reported.
	revision int64
}

func (h history) isBelow(floor history) bool {
	return h.clusterID == floor.clusterID && (h.generation < floor.generation || h.revision < floor.revision)
}

// raiseMinGeneration makes the guard ignore the earlier generations of clusterID.
func (g *historyGuard) raiseMinGeneration(clusterID string, generation int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.floor.clusterID, g.floor.generation = clusterID, max(g.floor.generation, generation)
}

// isSuperseded reports whether the node has heard of a later generation than the one that it uses.
func (g *historyGuard) isSuperseded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.seen.isBelow(g.floor)
}

// getHistory returns what the answer to a linearizable request that starts now must continue.
func (g *historyGuard) getHistory() (history, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.seen, cmp.Or(g.regression, g.recovery)
}

// requireMarker makes the guard refuse the metadata of the marker's generation unless it has the marker.
func (g *historyGuard) requireMarker(marker *metapb.HistoryMarker) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.marker = marker
}

// getMarker returns what the answer to a linearizable request that starts now must have, or nil, and whether the last answer lacked it.
func (g *historyGuard) getMarker() (marker *metapb.HistoryMarker, isLacking bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.marker, g.lacksMarker
}

// checkMarker precedes checkAnswer. value is that of the key of marker, which getMarker returned before the request.
func (g *historyGuard) checkMarker(marker *metapb.HistoryMarker, answer history, value []byte) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The marker belongs to the cluster of the stored copy, also if the meta nodes have been bootstrapped again.
	isOwnGeneration := answer.clusterID == cmp.Or(g.floor.clusterID, g.seen.clusterID) && answer.generation == marker.Generation
	if !isOwnGeneration || hasMarker(value, marker) {
		g.lacksMarker = false
		return nil
	}
	err := fmt.Errorf("the meta node has revision %d, but lacks the history that this node has seen through revision %d", answer.revision, marker.Revision)
	if !g.lacksMarker {
		g.logger.Error(outdatedMetadataMessage, "error", err)
	}
	g.foreign, g.lacksMarker = true, true
	return err
}

// RefusesOldDisk reports whether the meta nodes that answered last lack changes of the node's local copy.
func (s *Store) RefusesOldDisk() bool {
	_, isLacking := s.etcd.history.getMarker()
	return isLacking
}

// GetHistoryMarker returns the last marker that the node's local copy has committed in the cluster that it uses, or nil.
func (s *Store) GetHistoryMarker() *metapb.HistoryMarker {
	g := &s.etcd.history
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.floor.clusterID != "" && g.floor.clusterID != g.seen.clusterID {
		return nil
	}
	return g.marker
}

// checkAnswer accepts or refuses the answer to a request that started after getHistory returned before.
func (g *historyGuard) checkAnswer(before, answer history) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.seen.clusterID != "" && answer.clusterID != g.seen.clusterID {
		// An answer that was sent just before bootstrap is only late.
		if !g.foreign && before.clusterID != "" {
			g.foreign = true
			g.logger.Error("ignoring metadata with another cluster ID")
		}
		if answer.clusterID == "" {
			return fmt.Errorf("the meta node is not bootstrapped, expected cluster ID %s", g.seen.clusterID)
		}
		return fmt.Errorf("the meta node has cluster ID %s, expected %s", answer.clusterID, g.seen.clusterID)
	}
	if answer.clusterID != "" && (answer.generation < g.seen.generation || answer.isBelow(g.floor)) {
		err := fmt.Errorf("the meta node has generation %d and revision %d, but this node has seen later metadata", answer.generation, answer.revision)
		if !g.foreign {
			g.foreign = true
			g.logger.Error(outdatedMetadataMessage, "error", err)
		}
		return err
	}
	g.foreign = false
	if g.seen.clusterID != "" && answer.generation > g.seen.generation {
		if g.recovery == nil {
			g.recovery = fmt.Errorf("the metadata was recovered as generation %d, and this process has used generation %d", answer.generation, g.seen.generation)
			if g.onRecovery != nil {
				g.onRecovery(g.recovery)
			}
		}
		return g.recovery
	}
	if answer.revision < before.revision && g.regression == nil {
		g.regression = fmt.Errorf("the metadata revision regressed from %d to %d", before.revision, answer.revision)
		g.logger.Error("ignoring metadata until this node is restarted", "error", g.regression)
	}
	if answer.clusterID != "" {
		g.seen = history{answer.clusterID, answer.generation, max(g.seen.revision, answer.revision)}
	}
	return g.regression
}

// GetLatestGeneration returns the generation that this Store uses, or a later one that a rebuild has announced to it.
func (s *Store) GetLatestGeneration() int64 {
	s.etcd.history.mutex.Lock()
	defer s.etcd.history.mutex.Unlock()
	return max(s.etcd.history.seen.generation, s.etcd.history.floor.generation)
}

// GetRebuiltGeneration returns the generation that this Store uses if a recovery has created it, and otherwise zero.
func (s *Store) GetRebuiltGeneration() int64 {
	if seen, _ := s.etcd.history.getHistory(); seen.generation >= recoveryRevisionGap {
		return seen.generation
	}
	return 0
}

// Health is the state of a Store's connection to the meta nodes.
type Health struct {
	// Reachable means that the latest probe was answered by a quorum of this cluster.
	Reachable bool
	// ForeignCluster means that the latest answer had another cluster ID or was outdated, and was ignored.
	ForeignCluster bool
	// RevisionRegressed means that the meta nodes lost committed state. The Store ignores them permanently.
	RevisionRegressed bool
}

// GetHealth returns the current Health.
func (s *Store) GetHealth() Health {
	s.etcd.history.mutex.Lock()
	defer s.etcd.history.mutex.Unlock()
	return Health{s.etcd.endpoints.quorum.IsUp(), s.etcd.history.foreign, s.etcd.history.regression != nil}
}
