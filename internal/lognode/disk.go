package lognode

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const walDirectoryName = "wal"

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
	if err := n.waitWhileReplaced(ctx); err != nil {
		return err
	}
	if err := n.runtime.ServeUnready(); err != nil {
		return err
	}
	// The registration can itself cause a placement, which no earlier disk has seen.
	check := &diskcheck.Check{}
	if check.PlacedIDs, err = n.runtime.Registration.ListEarlierPlacements(ctx); err != nil {
		return err
	}
	if check.Registered, check.SyncCounter, err = n.runtime.Meta.GetLogDisk(ctx, n.name); err == nil {
		err = n.checkDisk(ctx, check)
	}
	if errors.Is(err, diskcheck.ErrOldDisk) {
		check.RejectStore(n.store.GetIdentity())
		err = n.replaceStore(err)
	}
	if err != nil {
		return err
	}
	startCounter := diskcheck.GetOwnCounter(n.store)
	if err := n.registerDisk(ctx, check); err != nil {
		return err
	}
	// A leader that has lost flushed entries must know the checkpoints before it assigns a position.
	if err := n.runtime.Meta.VisitManifests(ctx, n.host.Catalog.ObserveManifest); err != nil {
		return err
	}
	if err := n.prepareVerification(ctx, check, startCounter); err != nil {
		return err
	}
	n.store.AllowReclamation()
	return nil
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

// replaceStore quarantines the WAL and opens an empty one.
func (n *logNode) replaceStore(cause error) error {
	if err := n.closeStore(); err != nil {
		return err
	}
	n.store = nil
	path, err := quarantineWAL(n.runtime.DataDirectory, time.Now(), n.mayHoldReplica)
	if err != nil {
		return fmt.Errorf("quarantine the WAL (%w): %w", cause, err)
	}
	n.logger.Error("quarantined the WAL; this node rebuilds its replicas from its peers", "path", path, "error", cause)
	return n.openStore()
}
