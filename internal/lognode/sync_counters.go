package lognode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
)

const (
	syncCounterInterval = 500 * time.Millisecond
	lateWitnessTimeout  = 2 * time.Second
	invalidationTimeout = 5 * time.Second
)

// checkDiskWithLatePeer stops the node if startup.CompareLateWitness fails. One call must succeed before the node sends that peer a counter.
func (n *logNode) checkDiskWithLatePeer(ctx context.Context, peerName string, client peerpb.PeerClient) error {
	stored, _ := n.lateCheckMutexes.LoadOrStore(peerName, &sync.Mutex{})
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	if n.syncCounters.GetUnconfirmedStart(peerName) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lateWitnessTimeout)
	defer cancel()
	recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
	if err != nil {
		return err
	}
	if err := startup.CompareLateWitness(&n.syncCounters, peerName, recorded); err != nil {
		n.abort(err)
		return err
	}
	n.syncCounters.ConfirmStart(peerName)
	return n.store.Sync()
}

// publishSyncCounters records in the metadata this node's counter, and the last counters of failed peers.
// A node that returns while its peers are down is checked against these.
func (n *logNode) publishSyncCounters() {
	published := map[string]*peerpb.SyncCounter{}
	n.runPeriodically(syncCounterInterval, func() {
		counters := n.syncCounters.List()
		counters[n.name] = diskcheck.GetOwnCounter(n.store)
		for name, counter := range counters {
			if counter.EqualVT(published[name]) || n.host.Peers.Find(name).IsAvailable() {
				continue
			}
			// The call retries until the node stops, and ignores a store that is not the registered one.
			for _, stored := range counter.ListStores() {
				if n.runtime.Meta.RaiseSyncCounter(n.ctx, name, stored.StoreId, stored.Value) != nil {
					return
				}
			}
			published[name] = counter
		}
	})
}

// invalidateOldDisk makes the next start quarantine the WAL, if cause is diskcheck.ErrOldDisk.
func (n *logNode) invalidateOldDisk(cause error) error {
	if !errors.Is(cause, diskcheck.ErrOldDisk) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), invalidationTimeout)
	defer cancel()
	return n.runtime.Meta.RaiseSyncCounter(ctx, n.name, n.start.Disk.StoreId, diskcheck.InvalidSyncCounter)
}
