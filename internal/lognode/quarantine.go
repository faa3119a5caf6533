package lognode

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const (
	quarantinePrefix     = "quarantine-"
	quarantineTimeLayout = "20060102T150405.000000000Z"
	// maxQuarantineCount bounds the disk space of quarantined WALs, except for those that a recovery may need.
	maxQuarantineCount = 2
)

// listQuarantines returns the names of the quarantined WALs, oldest first.
func listQuarantines(dataDirectory string) (names []string, err error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), quarantinePrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// quarantineWAL deletes the oldest quarantined WALs beyond maxQuarantineCount. It keeps one that alone has the most committed
// entries of a group for which isNeeded is true, because that group may have lacked a quorum ever since.
func quarantineWAL(dataDirectory string, now time.Time, isNeeded func(shard.GroupID) bool) (path string, err error) {
	path = filepath.Join(dataDirectory, quarantinePrefix+now.UTC().Format(quarantineTimeLayout))
	if err := os.Rename(filepath.Join(dataDirectory, walDirectoryName), path); err != nil {
		return "", err
	}
	names, err := listQuarantines(dataDirectory)
	if err != nil || len(names) <= maxQuarantineCount {
		return path, err
	}
	var obsoleteNames []string
	commitIndexes := map[shard.GroupID]uint64{}
	for _, name := range slices.Backward(names) {
		replicas, _ := logstore.Salvage(filepath.Join(dataDirectory, name)) // An unreadable WAL is of no use to a recovery.
		isObsolete := true
		for id, replica := range replicas {
			if laterIndex, exists := commitIndexes[id]; isNeeded(id) && (!exists || replica.GetCommitIndex() > laterIndex) {
				commitIndexes[id], isObsolete = replica.GetCommitIndex(), false
			}
		}
		if isObsolete && name != filepath.Base(path) {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	for _, name := range obsoleteNames[max(len(obsoleteNames)-(len(names)-maxQuarantineCount), 0):] {
		if err := os.RemoveAll(filepath.Join(dataDirectory, name)); err != nil {
			return "", err
		}
	}
	return path, nil
}

// mayHoldReplica reports whether the group's placement includes this node, or a move away from it is incomplete.
func (n *logNode) mayHoldReplica(id shard.GroupID) bool {
	groups := n.runtime.Catalog.GetState().Placements[id.Collection].GetGroups()
	return int(id.Index) < len(groups) && slices.Contains(slices.Concat(groups[id.Index].Nodes, groups[id.Index].Move.ListSources()), n.name)
}

// quarantinedReplicas maps the name of each readable quarantined WAL to its replicas.
type quarantinedReplicas map[string]map[shard.GroupID]logstore.SalvagedGroup

// quarantineCache holds the quarantinedReplicas from a recovery's first request until a collection is dropped.
type quarantineCache struct {
	// loadMutex makes concurrent requests share one scan.
	loadMutex sync.Mutex
	replicas  atomic.Pointer[quarantinedReplicas]
}

func (n *logNode) loadQuarantines() (quarantinedReplicas, error) {
	n.quarantines.loadMutex.Lock()
	defer n.quarantines.loadMutex.Unlock()
	if cached := n.quarantines.replicas.Load(); cached != nil {
		return *cached, nil
	}
	names, err := listQuarantines(n.runtime.DataDirectory)
	if err != nil {
		return nil, err
	}
	replicas := quarantinedReplicas{}
	for _, name := range names {
		if replicas[name], err = logstore.Salvage(filepath.Join(n.runtime.DataDirectory, name)); err != nil {
			n.logger.Error("cannot read a quarantined WAL", "name", name, "error", err)
		}
	}
	n.quarantines.replicas.Store(&replicas)
	return replicas, nil
}

// DescribeQuarantines implements peerpb.PeerServer.
func (s *peerServer) DescribeQuarantines(_ context.Context, request *peerpb.DescribeQuarantinesRequest) (*peerpb.DescribeReplicasResponse, error) {
	if request.LogGroupCount == 0 {
		return nil, status.Error(codes.InvalidArgument, "log_group_count is 0, expected at least 1")
	}
	quarantines, err := s.node.loadQuarantines()
	if err != nil {
		return nil, err
	}
	response := &peerpb.DescribeReplicasResponse{}
	for name, replicas := range quarantines {
		for id, replica := range replicas {
			if id.Collection != request.CollectionId {
				continue
			}
			description := &peerpb.ReplicaDescription{Group: id.Index, Quarantine: name, AppliedIndex: replica.GetCommitIndex()}
			if err := describeSalvagedGroup(description, replica, request); err != nil {
				return nil, status.Errorf(codes.Unavailable, "read group %s of %s: %v", id, name, err)
			}
			response.Replicas = append(response.Replicas, description)
		}
	}
	return response, nil
}

// describeSalvagedGroup sets the positions through which each shard's records continue its checkpoint without a hole.
func describeSalvagedGroup(description *peerpb.ReplicaDescription, replica logstore.SalvagedGroup, request *peerpb.DescribeQuarantinesRequest) error {
	snapshot, err := replica.ReadSnapshot()
	if err != nil {
		return err
	}
	state, err := group.DecodeState(snapshot.Data)
	if err != nil {
		return err
	}
	slotCount := (len(request.Checkpoints) + int(request.LogGroupCount) - 1) / int(request.LogGroupCount)
	committed, last := make([]uint64, slotCount), make([]uint64, slotCount)
	for slot, shardState := range state.Shards {
		committed[slot], last[slot] = shardState.Position, shardState.Position
	}
	description.AppliedPositions, description.LastPositions, description.LastPositionTerms = committed, last, make([]uint64, slotCount)
	return replica.VisitEntries(logentry.DecodeBeforeVisit(func(entry *raftpb.Entry, records []logentry.Record) error {
		description.AppendEntry(entry.GetTerm(), entry.GetIndex())
		isCommitted := entry.GetIndex() <= replica.GetCommitIndex()
		for _, r := range records {
			slot := r.ShardIndex / request.LogGroupCount
			if r.FirstPosition == last[slot]+1 || isCommitted && r.FirstPosition <= request.Checkpoints[r.ShardIndex]+1 {
				description.LastPositionTerms[slot] = entry.GetTerm()
				if last[slot] = r.GetLastPosition(); isCommitted {
					committed[slot] = last[slot]
				}
			}
		}
		return nil
	}))
}

func (n *logNode) visitQuarantinedEntries(request *peerpb.ReadFrozenLogRequest, visit logentry.Visitor) error {
	quarantines, err := n.loadQuarantines()
	if err != nil {
		return err
	}
	if c := n.host.Catalog.GetCollection(request.CollectionId); c != nil {
		id := shard.GroupID{Collection: request.CollectionId, Index: shard.GetLogGroup(request.Shard, c.GetSchema().LogGroupCount)}
		if replica, exists := quarantines[request.Quarantine][id]; exists {
			return replica.VisitEntries(logentry.DecodeBeforeVisit(visit))
		}
	}
	return status.Errorf(codes.FailedPrecondition, "%q of node %s holds no replica of shard %d", request.Quarantine, n.name, request.Shard)
}
