package logcluster

import (
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

var errMetadataUnavailable = errors.New("the meta nodes do not answer")

// repeatStep runs step as a task, so that its operations can take time.
func (n *logNode) repeatStep(step func()) {
	n.scheduleHandler(verification.StepInterval, func() {
		if n.hasEnded {
			return
		}
		n.runningStepCount++
		n.StartTask(func() {
			step()
			n.runningStepCount--
			n.repeatStep(step)
		})
	})
}

// finishSteps lets the running tasks end, which would otherwise keep the run's memory.
func (c *cluster) finishSteps() {
	for c.hasEnded = true; c.runningStepCount > 0; {
		c.AdvanceClock(group.TickInterval)
	}
}

// verificationOperations implements verification.Operations. A request takes effect even if its sender crashes meanwhile.
type verificationOperations struct{ *logNode }

// call runs handle after the latency of a request, and returns after that of the response and any pause.
func (o verificationOperations) call(handle func() error) error {
	if o.isCrashed {
		return errNoAnswer
	}
	o.Sleep(o.drawLatency())
	err := handle()
	for o.Sleep(o.drawLatency()); o.Now < o.resumeTime; {
		o.Sleep(o.resumeTime - o.Now)
	}
	return err
}

func (o verificationOperations) DescribeReplicas(sources []verification.Source) map[verification.Source]*peerpb.DescribeReplicasResponse {
	responses := map[verification.Source]*peerpb.DescribeReplicasResponse{}
	for _, source := range sources {
		_ = o.call(func() error { // A source without a response is omitted.
			server := o.logNode
			if source.Node != o.machine.name {
				server = o.machine.findWitness(source.Node)
			}
			if server == nil || o.isCrashed || !o.checkDiskWithLatePeer(source.Node) {
				return errNoAnswer
			}
			replicas, err := server.describeReplicas()
			if err == nil {
				stored, revoked := server.counters.ListExclusions()
				responses[source] = &peerpb.DescribeReplicasResponse{Replicas: replicas, StoredExclusions: stored, RevokedExclusions: revoked}
			}
			return err
		})
	}
	return responses
}

// describeReplicas fails where the real call would wait.
func (n *logNode) describeReplicas() (replicas []*peerpb.ReplicaDescription, err error) {
	if n.host.Catalog.IsOpeningGroups() {
		return nil, errNoAnswer
	}
	for g := range n.host.Catalog.ListGroups() {
		replica := group.DescribeReplica(g)
		if err := group.DescribeUnappliedEntries(g, replica); err != nil {
			return nil, err
		}
		replicas = append(replicas, replica)
	}
	return replicas, nil
}

func (o verificationOperations) StoreExclusion(peerName, key string, version uint64) error {
	if o.isCrashed || !o.checkDiskWithLatePeer(peerName) {
		return errNoAnswer
	}
	request := &peerpb.StoreExclusionRequest{Key: key, Version: version, Sender: o.machine.name, SyncCounter: diskcheck.GetOwnCounter(o.store)}
	return o.call(func() error {
		server := o.machine.findWitness(peerName)
		if server == nil {
			return errNoAnswer
		}
		o.RecordBranch(branchWitnessedExclusion)
		server.counters.StoreExclusion(request)
		return server.store.Sync()
	})
}

func (o verificationOperations) RevokeExclusions(nodeName string, request *peerpb.RevokeExclusionsRequest) error {
	return o.call(func() error {
		server := o.logNode
		if nodeName != o.machine.name {
			server = o.machine.findWitness(nodeName)
		}
		if server == nil || server.isCrashed {
			return errNoAnswer
		}
		o.RecordBranch(branchRevokedExclusion)
		server.counters.RevokeExclusions(request.Key, request.Version)
		return server.store.Sync()
	})
}

func (o verificationOperations) PublishSyncCounters(peerName string) error {
	own, recorded := diskcheck.GetOwnCounter(o.store), o.counters.Get(peerName)
	return o.writeMetadata(func() {
		o.machine.raiseSyncCounter(own)
		o.getMachine(peerName).raiseSyncCounter(recorded)
	})
}

func (o verificationOperations) PutExclusions(exclusions *metapb.LogExclusions) error {
	return o.writeMetadata(func() {
		if exclusions.Version > o.machine.exclusions.Version {
			o.TraceEvent("%s: excludes %v", o.machine.name, exclusions.ExcludedNodes)
			o.RecordBranchIf(len(exclusions.ExcludedNodes) > 0, branchExcludedPeer)
			o.machine.exclusions = exclusions
		}
	})
}

// writeMetadata sometimes fails although write has run.
func (o verificationOperations) writeMetadata(write func()) error {
	return o.call(func() error {
		if o.Now < o.machine.metadataCutUntil {
			return errMetadataUnavailable
		}
		if write(); o.DrawFault(0.1) {
			return errMetadataUnavailable
		}
		return nil
	})
}
