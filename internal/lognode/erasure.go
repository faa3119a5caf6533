package lognode

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// erasureFileName is an empty file whose modification time is logstore.Config.ErasureTime. That of clockFileName is the wall
	// clock when the first was last set, so their difference is an age that no later change of the wall clock can reduce.
	erasureFileName, clockFileName = "wal-erasure-time", "wal-erasure-clock"
	erasureSaveInterval            = time.Minute
	// quarantineRetention leaves time to inspect a quarantined WAL, within the deadline for erasing its rows.
	quarantineRetention     = 6 * time.Hour
	quarantineCheckInterval = 5 * time.Second
)

// erasureTimeFile stores the time of the WAL's last erasure. It is safe for concurrent use.
type erasureTimeFile struct {
	directory string
	logger    *slog.Logger

	mutex sync.Mutex
	// erasureTime has a monotonic reading.
	erasureTime time.Time
}

// loadTime creates the files at the first start. Only the node's downtime depends on the wall clock, and it is at least 0.
func (f *erasureTimeFile) loadTime() time.Time {
	now := time.Now()
	erasureTime := now
	if erasure, err := os.Stat(filepath.Join(f.directory, erasureFileName)); err == nil {
		age := now.Sub(erasure.ModTime())
		if saved, err := os.Stat(filepath.Join(f.directory, clockFileName)); err == nil {
			age = max(age, saved.ModTime().Sub(erasure.ModTime()))
		}
		erasureTime = now.Add(-max(age, 0))
	}
	f.setTime(erasureTime)
	return erasureTime
}

func (f *erasureTimeFile) setTime(erasureTime time.Time) {
	f.mutex.Lock()
	f.erasureTime = erasureTime
	f.mutex.Unlock()
	f.saveTime()
}

// saveTime stores the erasure's age as of the present wall clock.
func (f *erasureTimeFile) saveTime() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	age := clock.FromTime(now).Sub(clock.FromTime(f.erasureTime))
	if err := errors.Join(f.setModificationTime(clockFileName, now), f.setModificationTime(erasureFileName, now.Add(-age))); err != nil {
		f.logger.Warn("could not store the time of the WAL's last erasure", "error", err)
	}
}

func (f *erasureTimeFile) setModificationTime(name string, modificationTime time.Time) error {
	path := filepath.Join(f.directory, name)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Chtimes(path, modificationTime, modificationTime))
}

// deleteExpiredQuarantine deletes the oldest quarantined WAL once it has expired and no recovery can need it.
func (n *logNode) deleteExpiredQuarantine() {
	names, err := listQuarantines(n.runtime.DataDirectory)
	if err != nil || len(names) == 0 {
		return
	}
	created, err := time.Parse(quarantineTimeLayout, strings.TrimPrefix(names[0], quarantinePrefix))
	// Only a start quarantines a WAL, so the uptime is a lower bound of the age that does not depend on the wall clock.
	if err != nil || max(time.Since(created), time.Since(n.startTime)) < quarantineRetention || !n.isQuarantineObsolete(names[0]) {
		return
	}
	err = os.RemoveAll(filepath.Join(n.runtime.DataDirectory, names[0]))
	n.quarantines.replicas.Store(nil)
	n.logger.Info("deleted a quarantined WAL", "name", names[0], "error", err)
}

// isQuarantineObsolete reports whether each replica of a quarantined WAL was dropped, or rebuilt by a quorum of its group.
func (n *logNode) isQuarantineObsolete(name string) bool {
	behind, err := collectFromGroups(n.ctx, n, func(g *group.Group) (struct{}, bool) {
		replica := group.GetStatus(g)
		return struct{}{}, replica.IsCatchingUp || replica.LacksLeader
	})
	if err != nil || len(behind)+len(n.host.Catalog.ListMissingReplicas()) > 0 {
		return false
	}
	quarantines, err := n.loadQuarantines()
	state := n.runtime.Catalog.GetState()
	// The source of a move is no longer placed, although the group may lack the quorum to complete the move.
	for _, placement := range state.Placements {
		if slices.ContainsFunc(placement.Groups, func(g *metapb.GroupPlacement) bool { return g.Move != nil }) {
			return false
		}
	}
	for id := range quarantines[name] {
		state, err = n.runtime.Meta.AddArchivedTombstones(n.ctx, state, []uint64{id.Collection})
		if err != nil || !state.Dropped[id.Collection] && (n.host.Catalog.GetCollection(id.Collection) == nil || state.Fenced[id.Collection]) {
			return false
		}
	}
	return err == nil
}
