package lognode

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// erasureFileName is an empty file whose modification time is logstore.Config.ErasureTime.
	erasureFileName = "wal-erasure-time"
	// quarantineRetention leaves time to inspect a quarantined WAL, within the deadline for erasing its rows.
	quarantineRetention     = 6 * time.Hour
	quarantineCheckInterval = 5 * time.Second
)

// loadErasureTime creates the file at the first start.
func (n *logNode) loadErasureTime() time.Time {
	if info, err := os.Stat(filepath.Join(n.runtime.DataDirectory, erasureFileName)); err == nil {
		return info.ModTime()
	}
	n.saveErasureTime(time.Now())
	return time.Now()
}

func (n *logNode) saveErasureTime(erasureTime time.Time) {
	path := filepath.Join(n.runtime.DataDirectory, erasureFileName)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, erasureTime, erasureTime)); err != nil {
		n.logger.Warn("could not store the time of the WAL's last erasure", "error", err)
	}
}

// deleteExpiredQuarantine deletes the oldest quarantined WAL once it has expired and no recovery can need it.
func (n *logNode) deleteExpiredQuarantine() {
	names, err := listQuarantines(n.runtime.DataDirectory)
	if err != nil || len(names) == 0 {
		return
	}
	created, err := time.Parse(quarantineTimeLayout, strings.TrimPrefix(names[0], quarantinePrefix))
	if err != nil || time.Since(created) < quarantineRetention || !n.isQuarantineObsolete(names[0]) {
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
