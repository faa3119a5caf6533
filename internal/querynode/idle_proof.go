package querynode

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// Reading heads costs CPU for every shard. A collection whose heads stand still is instead kept fresh by one time,
// which one call per log node renews for all such collections (journal/idle-collections.md).
const (
	pollsPerConfirmation = 2
	// maxIdleProofAge is the age at which heads are read again. That isolates a failed log node's shards, and it
	// wakes the readers that wait for freshness, which a renewal does not.
	maxIdleProofAge = pollsPerConfirmation*headPollInterval + headPollInterval/2
)

// idleProof states that its shards have applied the heads of versions, and that those heads cover every write
// acknowledged before its time. A revoked proof stays true, but is not renewed.
type idleProof struct {
	versions  logclient.HeadVersions
	time      atomic.Uint64
	isRevoked atomic.Bool
}

func (p *idleProof) getTime() time.Duration { return time.Duration(p.time.Load()) }

// getFreshTime returns a time before which every acknowledged write is applied, or replica.NeverFresh.
func (s *servedShard) getFreshTime() time.Duration {
	freshTime := time.Duration(s.freshTime.Load())
	if proof := s.idleProof.Load(); proof != nil && freshTime != replica.NeverFresh {
		return max(freshTime, proof.getTime())
	}
	return freshTime
}

// idleTracker decides when one set of a collection's shards gets an idleProof.
type idleTracker struct {
	// Only pollHeads uses collection and idleTime, which is that of the latest poll that found a proof.
	collection *assignedCollection
	idleTime   time.Duration

	mutex sync.Mutex
	// versions is from the last round whose heads were all applied.
	versions logclient.HeadVersions
	proof    *idleProof
}

// followCollection reports whether next, which may be nil, has the same shards as the tracked collection.
func (t *idleTracker) followCollection(next *assignedCollection) bool {
	previous := t.collection
	t.collection = next
	return next == previous || next != nil && slices.Equal(next.loaders, previous.loaders)
}

// getProof returns nil unless the collection is idle.
func (t *idleTracker) getProof() *idleProof {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.proof != nil && t.proof.isRevoked.Load() {
		t.proof = nil
	}
	return t.proof
}

// recordAppliedRound gives the shards a proof once two rounds have returned the same versions.
func (t *idleTracker) recordAppliedRound(collection *assignedCollection, versions logclient.HeadVersions, requestTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !versions.Matches(t.versions) {
		t.versions, t.proof = versions, nil
		return
	}
	if t.proof == nil {
		t.proof = &idleProof{versions: versions}
		t.proof.time.Store(uint64(requestTime))
		for _, shardIndex := range collection.shardIndexes {
			collection.loaders[shardIndex].shard.idleProof.Store(t.proof)
		}
	}
}

func (n *queryNode) renewIdleProofs(ctx context.Context, proofs []*idleProof) {
	ctx, cancel := context.WithTimeout(ctx, headRoundTimeout)
	defer cancel()
	versions := make([]logclient.HeadVersions, len(proofs))
	for index, proof := range proofs {
		versions[index] = proof.versions
	}
	requestTime := n.readClock()
	for index, isConfirmed := range n.log.ConfirmHeads(ctx, versions) {
		if isConfirmed {
			// Calls can finish out of order.
			parallel.StoreMaximum(&proofs[index].time, uint64(requestTime))
		} else {
			proofs[index].isRevoked.Store(true)
		}
	}
}
