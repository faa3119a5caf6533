package lognode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/logstore"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/rpc/peerpb"
)

const (
	walDirectoryName = "wal"
	quarantinePrefix = "quarantine-"
	// maxQuarantineCount bounds the disk space of quarantined WALs. The oldest is deleted first.
	maxQuarantineCount = 2
)

var errOldDisk = errors.New("the disk is older than one that this node has used")

// openVerifiedStore sets n.store and n.disk. A WAL that is corrupt, or lacks a write that this node has
// announced, is quarantined: its replicas could otherwise vote twice or elect a leader without
// acknowledged rows. The node answers its peers' checks meanwhile, because all nodes may start together.
func (n *logNode) openVerifiedStore(ctx context.Context) error {
	err := n.openStore()
	if errors.Is(err, logstore.ErrCorrupt) {
		err = n.replaceStore(err)
	}
	if err != nil {
		return err
	}
	// The registration can itself cause a placement, which no earlier disk has seen.
	placedIDs := slices.Sorted(maps.Keys(n.runtime.Catalog.Snapshot().Placements))
	if err := n.runtime.ServeUnready(); err != nil {
		return err
	}
	registered, syncCounter, err := n.runtime.Meta.GetLogDisk(ctx, n.name)
	if err == nil && registered != nil {
		err = n.checkDisk(ctx, registered, syncCounter)
	}
	if errors.Is(err, errOldDisk) {
		err = n.replaceStore(err)
	}
	if err != nil {
		return err
	}
	return n.registerDisk(ctx, registered, placedIDs)
}

func (n *logNode) openStore() error {
	directory := filepath.Join(n.runtime.DataDirectory, walDirectoryName)
	store, err := logstore.Open(logstore.Config{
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
	if stored, expected := store.GetIdentity().ClusterID, n.runtime.Catalog.Snapshot().ClusterID; stored != "" && stored != expected {
		return fmt.Errorf("directory %s belongs to cluster %s, but the meta nodes serve cluster %s", directory, stored, expected)
	}
	if err := n.state.load(store.GetMetadata(), n.name); err != nil {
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

// replaceStore quarantines the WAL and opens an empty one.
func (n *logNode) replaceStore(cause error) error {
	if err := n.closeStore(); err != nil {
		return err
	}
	n.store = nil
	path, err := quarantineWAL(n.runtime.DataDirectory, time.Now())
	if err != nil {
		return fmt.Errorf("quarantine the WAL (%w): %w", cause, err)
	}
	n.logger.Error("quarantined the WAL; this node rebuilds its replicas from its peers", "path", path, "error", cause)
	return n.openStore()
}

func quarantineWAL(dataDirectory string, now time.Time) (path string, err error) {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return "", err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasPrefix(entry.Name(), quarantinePrefix) })
	for ; len(entries) >= maxQuarantineCount; entries = entries[1:] {
		if err := os.RemoveAll(filepath.Join(dataDirectory, entries[0].Name())); err != nil {
			return "", err
		}
	}
	path = filepath.Join(dataDirectory, quarantinePrefix+now.UTC().Format("20060102T150405.000000000Z"))
	return path, os.Rename(filepath.Join(dataDirectory, walDirectoryName), path)
}

// checkDisk returns errOldDisk if the meta nodes or a peer know of a later state of this node's disk.
func (n *logNode) checkDisk(ctx context.Context, registered *metapb.LogDisk, syncCounter uint64) error {
	identity := n.store.GetIdentity()
	switch {
	case identity.StoreID != registered.StoreId && identity.ClusterID == "":
		n.logger.Warn("the disk is empty; this node rebuilds its replicas from its peers")
		return nil
	case identity.StoreID != registered.StoreId:
		return fmt.Errorf("%w: store ID is %016x, expected %016x", errOldDisk, identity.StoreID, registered.StoreId)
	case identity.SyncCounter < syncCounter:
		return fmt.Errorf("%w: sync counter is %d, and the meta nodes recorded %d", errOldDisk, identity.SyncCounter, syncCounter)
	}
	graceContext, cancel := context.WithTimeout(ctx, n.config.PeerGracePeriod)
	defer cancel()
	checks, graceContext := errgroup.WithContext(graceContext)
	for name, registration := range n.runtime.Catalog.Snapshot().Nodes {
		if registration.Role == metapb.RoleLog && name != n.name {
			checks.Go(func() error { return n.checkDiskWithPeer(graceContext, name, identity) })
		}
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// checkDiskWithPeer returns nil if the peer has not answered when ctx ends.
func (n *logNode) checkDiskWithPeer(ctx context.Context, peerName string, identity logstore.Identity) error {
	for ; ctx.Err() == nil; time.Sleep(reconnectDelay) {
		client, err := n.connectPeer(peerName)
		if err != nil {
			continue
		}
		recorded, err := client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
		if err != nil {
			continue
		}
		if recorded.StoreId == identity.StoreID && recorded.Value > identity.SyncCounter {
			return fmt.Errorf("%w: sync counter is %d, and node %s recorded %d", errOldDisk, identity.SyncCounter, peerName, recorded.Value)
		}
		return nil
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		n.logger.Warn("a log peer did not answer the disk check", "peer", peerName)
	}
	return nil
}

// registerDisk makes the store the node's registered disk, before it holds any replica.
func (n *logNode) registerDisk(ctx context.Context, registered *metapb.LogDisk, placedIDs []uint64) error {
	n.disk = registered
	if storeID := n.store.GetIdentity().StoreID; storeID != registered.GetStoreId() {
		n.disk = &metapb.LogDisk{StoreId: storeID, Generation: registered.GetGeneration() + 1}
		if registered != nil {
			n.disk.EarlierCollectionIds = placedIDs
		}
		if err := n.runtime.Meta.RegisterLogDisk(ctx, n.name, registered, n.disk); err != nil {
			return err
		}
	}
	n.state.attach(n.store)
	if n.store.GetIdentity().ClusterID != "" {
		return nil
	}
	return n.store.SetClusterID(n.runtime.Catalog.Snapshot().ClusterID)
}
