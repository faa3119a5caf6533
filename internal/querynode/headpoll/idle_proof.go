package headpoll

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// IdleProof states that its shards have applied the heads that one log node returned under one version, and that those heads
// cover every write acknowledged before its time. The shards share that time, so a renewal costs nothing for each shard.
type IdleProof struct {
	version *logpb.HeadVersion
	shards  []Shard
	time    atomic.Uint64
	// A revoked proof stays true, but is not renewed. Only the goroutine of Run uses isRevoked.
	isRevoked bool
}

// GetTime returns a time before which the proof's shards have applied every acknowledged write.
func (p *IdleProof) GetTime() time.Duration { return time.Duration(p.time.Load()) }

// startIdleProof makes groups idle. Their shards must have applied the heads that read has returned.
func startIdleProof(read *headRead, groups []*polledGroup) *IdleProof {
	proof := &IdleProof{version: &logpb.HeadVersion{CollectionId: read.collection.id, Version: read.version}}
	proof.time.Store(uint64(read.requestTime))
	for _, group := range groups {
		group.proof, proof.version.Groups = proof, append(proof.version.Groups, group.index)
		for _, shardIndex := range group.shardIndexes {
			proof.shards = append(proof.shards, read.collection.Shards[shardIndex])
		}
	}
	for _, target := range proof.shards {
		target.SetIdleProof(proof)
	}
	return proof
}

// startConfirmation asks node to confirm all its proofs, if that is due.
func (p *poller) startConfirmation(node *logNode, now time.Duration) {
	if now < node.confirmationDueTime || node.confirmationCount == maxConfirmationsInFlight {
		return
	}
	if node.proofs = slices.DeleteFunc(node.proofs, func(proof *IdleProof) bool { return proof.isRevoked }); len(node.proofs) == 0 {
		return
	}
	node.confirmationDueTime = getNextMultiple(now, confirmationInterval)
	node.confirmationCount++
	proofs := slices.Clone(node.proofs)
	p.startCall(func(ctx context.Context) func() {
		outdated, err := p.renewProofs(ctx, node.name, proofs)
		return func() {
			node.confirmationCount--
			for _, proof := range outdated {
				proof.isRevoked = true
				p.scheduleRetry()
			}
			p.finishCall(node, now, err)
		}
	})
}

// renewProofs returns the proofs that the log node has refused to confirm. An error says nothing about the heads, and outdates no proof.
func (c *Config) renewProofs(ctx context.Context, nodeName string, proofs []*IdleProof) (outdated []*IdleProof, err error) {
	versions := make([]*logpb.HeadVersion, len(proofs))
	for index, proof := range proofs {
		versions[index] = proof.version
	}
	requestTime := c.ReadClock()
	answers, err := c.Log.ConfirmHeads(ctx, nodeName, versions)
	if err != nil {
		return nil, err
	}
	previousTimes := make([]time.Duration, len(proofs))
	for index, proof := range proofs {
		if previousTimes[index] = proof.GetTime(); answers[index] {
			// Calls can finish out of order.
			parallel.StoreMaximum(&proof.time, uint64(requestTime))
		} else {
			outdated = append(outdated, proof)
		}
	}
	// A reader that waits has found the previous time too old, at a time before this reading of the clock.
	staleTime := c.ReadClock() - c.MaxStaleness
	for index, proof := range proofs {
		if answers[index] && previousTimes[index] < staleTime {
			for _, target := range proof.shards {
				target.WakeReaders()
			}
		}
	}
	return outdated, nil
}
