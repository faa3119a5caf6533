package lognode

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

const (
	syncCounterInterval = 500 * time.Millisecond
	invalidationTimeout = 5 * time.Second
)

func (n *logNode) getSyncCounter() *peerpb.SyncCounter {
	identity := n.store.GetIdentity()
	return &peerpb.SyncCounter{StoreId: identity.StoreID, Value: identity.SyncCounter}
}

// GetSyncCounter implements peerpb.PeerServer.
func (s *peerServer) GetSyncCounter(_ context.Context, request *peerpb.GetSyncCounterRequest) (*peerpb.SyncCounter, error) {
	if counter := s.node.state.listSyncCounters()[request.Node]; counter != nil {
		return counter, nil
	}
	return &peerpb.SyncCounter{}, nil
}

// publishSyncCounters records in the metadata this node's counter, and the last counters of failed peers.
// A node that returns while its peers are down is checked against these.
func (n *logNode) publishSyncCounters() {
	published := map[string]*peerpb.SyncCounter{}
	n.runPeriodically(syncCounterInterval, func() {
		counters := n.state.listSyncCounters()
		counters[n.name] = n.getSyncCounter()
		for name, counter := range counters {
			if counter.EqualVT(published[name]) || n.findPeer(name).isAvailable() {
				continue
			}
			// The call retries until the node stops.
			if n.runtime.Meta.RaiseSyncCounter(n.ctx, name, counter.StoreId, counter.Value) == nil {
				published[name] = counter
			}
		}
	})
}

// checkAcknowledgedLog detects an old disk that passed the startup check because its witnesses were absent.
// A heartbeat's commit index is at most the index that the recipient has acknowledged as durable.
func (g *group) checkAcknowledgedLog(heartbeat *raftpb.Message) error {
	lastIndex, err := g.storage.LastIndex()
	if err == nil && heartbeat.GetCommit() > lastIndex {
		return fmt.Errorf("%w: the log ends at index %d, but index %d was acknowledged", errOldDisk, lastIndex, heartbeat.GetCommit())
	}
	return err
}

// invalidateOldDisk makes the next start quarantine the WAL, if cause is errOldDisk.
func (n *logNode) invalidateOldDisk(cause error) error {
	if !errors.Is(cause, errOldDisk) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), invalidationTimeout)
	defer cancel()
	return n.runtime.Meta.RaiseSyncCounter(ctx, n.name, n.disk.StoreId, math.MaxUint64)
}
