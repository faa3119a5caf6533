package lognode

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/peer"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
)

const walDirectoryName = "wal"

// startEnvironment implements startup.Environment. Its calls end with ctx.
type startEnvironment struct {
	*logNode
	ctx context.Context
}

func (n *logNode) newStartMachine(ctx context.Context) *startup.Machine {
	config := startup.Config{
		ClusterID: n.runtime.Catalog.GetState().ClusterID, Counters: &n.syncCounters, Operations: &verificationOperations{node: n},
		TrustsDisk: bool(n.config.TrustsDisk),
	}
	return startup.NewMachine(config, startEnvironment{n, ctx})
}

func (e startEnvironment) ObserveTransition(_, next startup.State) {
	e.logger.Info("the start has reached a new state", "state", next)
}

func (e startEnvironment) OpenStore() (*logstore.Store, error) {
	err := e.openStore()
	return e.store, err
}

func (e startEnvironment) QuarantineStore(cause error) error {
	if err := e.closeStore(); err != nil {
		return err
	}
	e.store = nil
	path, err := quarantineWAL(e.runtime.DataDirectory, time.Now(), e.mayHoldReplica)
	if err != nil {
		return fmt.Errorf("quarantine the WAL (%w): %w", cause, err)
	}
	e.logger.Error("quarantined the WAL; this node rebuilds its replicas from its peers", "path", path, "error", cause)
	return nil
}

// ClaimName begins to serve, because all nodes may start together and need each other as witnesses.
func (e startEnvironment) ClaimName() error {
	if err := e.waitWhileReplaced(e.ctx); err != nil {
		return err
	}
	return e.runtime.ServeUnready()
}

func (e startEnvironment) ReadRegistration() (check *diskcheck.Check, err error) {
	// The registration can itself cause a placement, which no earlier disk has seen.
	check = &diskcheck.Check{}
	if check.PlacedIDs, err = e.runtime.Registration.ListEarlierPlacements(e.ctx); err == nil {
		check.Registered, check.SyncCounter, err = e.runtime.Meta.GetLogDisk(e.ctx, e.name)
	}
	return check, err
}

func (e startEnvironment) AskWitnesses(compare func(string, *peerpb.SyncCounter) error) (silentPeers []string, err error) {
	ctx, cancel := context.WithTimeout(e.ctx, e.config.PeerGracePeriod)
	defer cancel()
	checks, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	state := e.runtime.Catalog.GetState()
	for _, name := range state.ListNodeNames(metapb.RoleLog) {
		// The catalog also lists this node's process at a former address, which has no counter of this node.
		if name == e.name || state.GetSuccessor(name).GetName() == e.name {
			continue
		}
		checks.Go(func() error {
			if recorded := e.pollRecordedCounter(ctx, name); recorded != nil {
				return compare(name, recorded)
			}
			mutex.Lock()
			defer mutex.Unlock()
			silentPeers = append(silentPeers, name)
			return nil
		})
	}
	if err := cmp.Or(checks.Wait(), e.ctx.Err()); err != nil {
		return nil, err
	}
	for _, name := range silentPeers {
		e.logger.Warn("a log peer did not answer the disk check", "peer", name)
	}
	return silentPeers, nil
}

// pollRecordedCounter returns nil if the peer has not answered when ctx ends.
func (n *logNode) pollRecordedCounter(ctx context.Context, peerName string) *peerpb.SyncCounter {
	for ; ctx.Err() == nil; time.Sleep(peer.ReconnectDelay) {
		if client, err := n.connectPeer(peerName); err == nil {
			if recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name}); err == nil {
				return recorded
			}
		}
	}
	return nil
}

func (e startEnvironment) RegisterDisk(previous, disk *metapb.LogDisk) error {
	if disk.Generation <= disk.HighestEarlierGeneration {
		e.logger.Warn("reinstating the disk that this node used before its last one", "generation", disk.Generation)
	} else if previous != nil {
		e.logger.Warn("the disk is empty; this node rebuilds its replicas from its peers")
	}
	return e.runtime.Meta.RegisterLogDisk(e.ctx, e.runtime.Registration, previous, disk, e.store.GetIdentity().SyncCounter)
}

func (e startEnvironment) ReadRecords() (records startup.Records, err error) {
	// A leader that has lost flushed entries must know the checkpoints before it assigns a position.
	if err := e.runtime.Meta.VisitManifests(e.ctx, e.host.Catalog.ObserveManifest); err != nil {
		return records, err
	}
	records.Host = e.host
	if records.Exclusions, records.FirstVersion, err = e.runtime.Meta.RecordLogStart(e.ctx); err != nil {
		return records, err
	}
	// Every successor then has higher versions.
	return records, e.runtime.Registration.ConfirmLogNodeName(e.ctx)
}

func (e startEnvironment) PutExclusions(record *metapb.LogExclusions) error {
	return e.runtime.Meta.PutLogExclusions(e.ctx, e.name, record)
}

func (n *logNode) openStore() error {
	directory := filepath.Join(n.runtime.DataDirectory, walDirectoryName)
	store, err := logstore.Open(logstore.Config{
		ErasureTime:    n.erasureTime.loadTime(),
		OnErased:       n.erasureTime.setTime,
		Directory:      directory,
		FileSystem:     n.config.FileSystem,
		FileSize:       int64(n.config.FileSize),
		CacheBytes:     int64(n.config.CacheSize),
		BufferedWrites: n.config.BufferedWrites,
		CommitInterval: n.config.CommitInterval,
		Faults:         n.runtime.Faults,
		Logger:         n.logger,
	})
	if err != nil {
		return err
	}
	n.store = store
	if stored, expected := store.GetIdentity().ClusterID, n.runtime.Catalog.GetState().ClusterID; stored != "" && stored != expected {
		return fmt.Errorf("directory %s belongs to cluster %s, but the meta nodes serve cluster %s", directory, stored, expected)
	}
	if err := n.syncCounters.Load(store.GetMetadata(), n.name); err != nil {
		return fmt.Errorf("directory %s: %w", directory, err)
	}
	return nil
}

func (n *logNode) closeStore() error {
	if n.store == nil {
		return nil
	}
	return n.store.Close()
}
