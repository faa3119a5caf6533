package lognode

import (
	"context"
	"iter"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/peer"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
)

// peerServer serves other log nodes.
type peerServer struct {
	peerpb.UnimplementedPeerServer
	node *logNode
}

// Replicate implements peerpb.PeerServer.
func (s *peerServer) Replicate(call peerpb.Peer_ReplicateServer) error {
	if err := s.node.waitUntilStarted(call.Context()); err != nil {
		return err
	}
	receiver := &peer.Receiver{Host: s.node.host, Counters: &s.node.syncCounters}
	tasks := newDispatcher(s.node.scheduler, (*group.ReceivedMessage).Run)
	addTask := func(task group.ReceivedMessage, size int) { tasks.add(task.GetWorker(), task, size) }
	return serveStream(s.node, call.Recv, func(batch *peerpb.MessageBatch) error {
		if err := receiver.HandleBatch(batch, addTask); err != nil {
			return err
		}
		return tasks.flush(call.Context())
	}, nil, nil)
}

// Probe implements peerpb.PeerServer.
func (s *peerServer) Probe(call peerpb.Peer_ProbeServer) error {
	if err := s.node.waitUntilStarted(call.Context()); err != nil {
		return err
	}
	isFirst := true
	return serveStream(s.node, call.Recv, func(request *peerpb.ProbeRequest) error {
		// The disk of a replaced process would contradict its successor's, which then receives no replica.
		registration := s.node.runtime.Catalog.GetState().Nodes[request.Sender]
		if request.SenderAddress != "" && request.SenderAddress != registration.GetAddress() ||
			request.SenderDirectoryId != "" && request.SenderDirectoryId != registration.GetDirectoryId() {
			request.StoreId = 0
		}
		response, err := s.node.host.AnswerProbe(request, isFirst)
		if err != nil {
			return err
		}
		isFirst = false
		return call.Send(response)
	}, nil, nil)
}

// GetSyncCounter implements peerpb.PeerServer.
func (s *peerServer) GetSyncCounter(_ context.Context, request *peerpb.GetSyncCounterRequest) (*peerpb.SyncCounter, error) {
	return s.node.syncCounters.Get(request.Node), nil
}

// DeclareLost implements peerpb.PeerServer.
func (s *peerServer) DeclareLost(ctx context.Context, request *peerpb.DeclareLostRequest) (*peerpb.StartProgress, error) {
	s.node.start.DeclareLost(request.Nodes)
	state := s.node.start.GetState()
	progress := &peerpb.StartProgress{State: string(state), IsComplete: state == startup.Voting, CatalogRevision: s.node.runtime.Catalog.GetState().Revision}
	if state == startup.VerifyingReplicas {
		progress.AwaitedNodes = s.node.listAwaitedNodes(ctx)
	}
	return progress, nil
}

// StoreExclusion implements peerpb.PeerServer.
func (s *peerServer) StoreExclusion(ctx context.Context, request *peerpb.StoreExclusionRequest) (*peerpb.StoreExclusionResponse, error) {
	request.Key, request.Sender = strings.Clone(request.Key), strings.Clone(request.Sender)
	counters := &s.node.syncCounters
	err := s.node.storeVersion(ctx, &counters.DurableExclusions, request.Key, request.Version, func() { counters.StoreExclusion(request) })
	return &peerpb.StoreExclusionResponse{}, err
}

// RevokeExclusions implements peerpb.PeerServer.
func (s *peerServer) RevokeExclusions(ctx context.Context, request *peerpb.RevokeExclusionsRequest) (*peerpb.RevokeExclusionsResponse, error) {
	return &peerpb.RevokeExclusionsResponse{}, s.node.storeRevocation(ctx, request)
}

func (n *logNode) storeRevocation(ctx context.Context, request *peerpb.RevokeExclusionsRequest) error {
	counters := &n.syncCounters
	return n.storeVersion(ctx, &counters.DurableRevocations, request.Key, request.Version, func() { counters.RevokeExclusions(request.Key, request.Version) })
}

// storeVersion returns once version, which update adds to n.syncCounters, is durable. It does not sync a durable version again,
// so a retry succeeds even if each sync outlasts the caller's timeout.
func (n *logNode) storeVersion(ctx context.Context, durable *diskcheck.DurableVersions, key string, version uint64, update func()) error {
	// Before the start, the disk check can still reject the store that was loaded.
	if err := n.waitUntilStarted(ctx); err != nil || durable.HasVersion(key, version) {
		return err
	}
	// Each retry would otherwise leave a goroutine behind for as long as the disk hangs.
	if duration := n.store.GetUsage().WriteDuration; duration > peerCallTimeout {
		return status.Errorf(codes.Unavailable, "a disk write has taken %s", duration)
	}
	update()
	if err := n.store.Sync(); err != nil {
		return err
	}
	durable.AddVersion(key, version)
	return nil
}

// DescribeReplicas implements peerpb.PeerServer.
func (s *peerServer) DescribeReplicas(ctx context.Context, request *peerpb.DescribeReplicasRequest) (*peerpb.DescribeReplicasResponse, error) {
	return s.node.describeReplicas(ctx, request.CollectionId)
}

func (n *logNode) describeReplicas(ctx context.Context, collectionID uint64) (*peerpb.DescribeReplicasResponse, error) {
	type replica struct {
		group       *group.Group
		description *peerpb.ReplicaDescription
		isReplaying bool
	}
	var replicas []replica
	listGroups := func(w *group.Worker) iter.Seq[*group.Group] { return w.ListCollectionGroups(collectionID) }
	for {
		var err error
		replicas, err = collectFromListedGroups(ctx, n, listGroups, func(g *group.Group) (replica, bool) {
			return replica{g, group.DescribeReplica(g), group.IsReplayingLog(g)}, true
		})
		if err != nil {
			return nil, err
		}
		// During the replay, each call would read the whole backlog again.
		if !slices.ContainsFunc(replicas, func(r replica) bool { return r.isReplaying }) {
			break
		}
		if err := wait.Sleep(ctx, syncPollInterval); err != nil {
			return nil, err
		}
	}
	response := &peerpb.DescribeReplicasResponse{}
	response.StoredExclusions, response.RevokedExclusions = n.syncCounters.ListExclusions()
	for _, r := range replicas {
		if err := group.DescribeUnappliedEntries(r.group, r.description); err != nil {
			return nil, status.Errorf(codes.Unavailable, "read group %s: %v", r.group.GetID(), err)
		}
		response.Replicas = append(response.Replicas, r.description)
	}
	return response, nil
}
