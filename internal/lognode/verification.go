package lognode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

const (
	// peerCallTimeout bounds one call of verificationOperations to a peer.
	peerCallTimeout = 2 * time.Second
	// maxDescribeCalls is the number of concurrent DescribeReplicas calls to one node. Each waits for a round of every worker,
	// which is long while thousands of groups elect a leader.
	maxDescribeCalls     = 128
	metadataWriteTimeout = 3 * time.Second
)

var (
	errMetadataUnreachable  = errors.New("the node reaches no quorum of meta nodes")
	errMetadataWritePending = errors.New("the meta nodes have not yet answered the write")
)

// recordCleanStop runs after the workers have stopped.
func (n *logNode) recordCleanStop() {
	// No retry follows, so unlike writeMetadata this does not trust the last probe of the meta nodes.
	ctx, cancel := context.WithTimeout(context.Background(), metadataWriteTimeout)
	defer cancel()
	put := func(record *metapb.LogExclusions) error { return n.runtime.Meta.PutLogExclusions(ctx, n.name, record) }
	if err := n.start.Excluder.RecordCleanStop(diskcheck.GetOwnCounter(n.store), put); err != nil {
		n.logger.Info("could not record the clean stop; the next start compares the replicas with their peers", "error", err)
	}
}

// verificationOperations implements verification.Operations.
type verificationOperations struct {
	node *logNode
	// pendingRecord is the record whose write will send its error to pendingResult, or nil. Only PutExclusions uses them.
	pendingRecord *metapb.LogExclusions
	pendingResult <-chan error
}

func (o *verificationOperations) DescribeReplicas(sources []verification.Source) map[verification.Source]*peerpb.DescribeReplicasResponse {
	sourcesByNode := map[string][]verification.Source{}
	for _, source := range sources {
		sourcesByNode[source.Node] = append(sourcesByNode[source.Node], source)
	}
	responses := map[verification.Source]*peerpb.DescribeReplicasResponse{}
	var mutex sync.Mutex
	var nodes sync.WaitGroup
	for _, nodeSources := range sourcesByNode {
		nodes.Go(func() {
			calls, ctx := errgroup.WithContext(o.node.ctx)
			calls.SetLimit(maxDescribeCalls)
			for _, source := range nodeSources {
				calls.Go(func() error {
					response, err := o.describeSource(ctx, source)
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						responses[source] = response
					} else if errors.Is(err, context.DeadlineExceeded) || status.Code(err) == codes.DeadlineExceeded {
						return err // This cancels the node's other calls, so that it costs one timeout.
					}
					return nil
				})
			}
			if err := calls.Wait(); err != nil {
				o.node.logger.Debug("a log node did not describe its replicas", "peer", nodeSources[0].Node, "error", err)
			}
		})
	}
	nodes.Wait()
	return responses
}

func (o *verificationOperations) describeSource(ctx context.Context, source verification.Source) (*peerpb.DescribeReplicasResponse, error) {
	n := o.node
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	if source.Node == n.name {
		return n.describeReplicas(ctx, source.CollectionID)
	}
	client, err := n.connectReachablePeer(source.Node)
	if err == nil {
		err = n.checkDiskWithLatePeer(ctx, source.Node, client)
	}
	if err != nil {
		return nil, err
	}
	return client.DescribeReplicas(ctx, &peerpb.DescribeReplicasRequest{CollectionId: source.CollectionID})
}

// connectReachablePeer spares a call to a failed peer its timeout.
func (n *logNode) connectReachablePeer(name string) (peerpb.PeerClient, error) {
	if !n.host.Peers.Get(name).IsReachable() {
		return nil, status.Errorf(codes.Unavailable, "log node %s answers no probe", name)
	}
	return n.connectPeer(name)
}

func (o *verificationOperations) StoreExclusion(peerName, key string, version uint64) error {
	n := o.node
	client, err := n.connectReachablePeer(peerName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, peerCallTimeout)
	defer cancel()
	if err := n.checkDiskWithLatePeer(ctx, peerName, client); err != nil {
		return err
	}
	_, err = client.StoreExclusion(ctx, &peerpb.StoreExclusionRequest{Key: key, Version: version, Sender: n.name, SyncCounter: diskcheck.GetOwnCounter(n.store)})
	return err
}

func (o *verificationOperations) RevokeExclusions(nodeName string, request *peerpb.RevokeExclusionsRequest) error {
	ctx, cancel := context.WithTimeout(o.node.ctx, peerCallTimeout)
	defer cancel()
	if nodeName == o.node.name {
		return o.node.storeOwnRevocation(ctx, request)
	}
	client, err := o.node.connectReachablePeer(nodeName)
	if err != nil {
		return err
	}
	_, err = client.RevokeExclusions(ctx, request)
	return err
}

// storeOwnRevocation returns at the end of ctx even if the disk hangs.
func (n *logNode) storeOwnRevocation(ctx context.Context, request *peerpb.RevokeExclusionsRequest) error {
	result := make(chan error, 1)
	go func() { result <- n.storeRevocation(ctx, request) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// PublishSyncCounters fails as soon as an excluded peer returns, because its readmission must not wait for a metadata timeout.
func (o *verificationOperations) PublishSyncCounters(peerName string) error {
	n := o.node
	absentPeers := slices.DeleteFunc(slices.Clone(n.host.Peers.List()), func(p *group.Peer) bool { return !p.IsExcluded() || p.IsReachable() })
	return o.writeMetadata(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			_ = wait.PollUntil(ctx, verification.StepInterval, func() bool { return slices.ContainsFunc(absentPeers, (*group.Peer).IsReachable) })
		}()
		own, recorded := diskcheck.GetOwnCounter(n.store), n.syncCounters.Get(peerName)
		return errors.Join(n.runtime.Meta.RaiseSyncCounter(ctx, n.name, own.StoreId, own.Value), n.runtime.Meta.RaiseSyncCounter(ctx, peerName, recorded.StoreId, recorded.Value))
	})
}

// PutExclusions waits for only one step interval, because the probes of the meta nodes take seconds to detect an outage, and a
// revocation must not wait for that. The write continues, and a later call with the same record returns its result.
func (o *verificationOperations) PutExclusions(exclusions *metapb.LogExclusions) error {
	if o.pendingRecord != exclusions {
		result := make(chan error, 1)
		o.pendingRecord, o.pendingResult = exclusions, result
		go func() {
			result <- o.writeMetadata(func(ctx context.Context) error {
				return o.node.runtime.Meta.PutLogExclusions(ctx, o.node.name, exclusions)
			})
		}()
	}
	select {
	case err := <-o.pendingResult:
		o.pendingRecord = nil
		return err
	case <-time.After(verification.StepInterval):
		return errMetadataWritePending
	}
}

// writeMetadata fails at once without a quorum, so that a revocation is not delayed.
func (o *verificationOperations) writeMetadata(write func(context.Context) error) error {
	if !o.node.runtime.Meta.GetHealth().Reachable {
		return errMetadataUnreachable
	}
	ctx, cancel := context.WithTimeout(o.node.ctx, metadataWriteTimeout)
	defer cancel()
	return write(ctx)
}
