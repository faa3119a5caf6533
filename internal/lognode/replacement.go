package lognode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/peer"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// A successor is a later process with this node's name and another directory. The replaced process exits when it learns of its
// successor, but a supervisor then restarts it. This file keeps it from taking the name back.
//
// Invariant: a directory whose process has seen a running successor registers again only after an operator has deleted
// replacedFileName from it. If the process remembered that only in memory:
//
//  1. Two of a group's three nodes are replaced. Their earlier processes are restarted, and stay idle.
//  2. All machines restart, and the earlier processes start before their successors.
//  3. Each takes its name, finds that its disk is old, and registers an empty one.
//  4. The successors now count as replaced, and the group is left with one replica and no quorum.

// replacedFileName is an empty file in the data directory.
const replacedFileName = "replaced"

// waitWhileReplaced must precede this process's registration. It does not return an error for a replaced directory, because an exit
// would only cause another start.
func (n *logNode) waitWhileReplaced(ctx context.Context) error {
	path := filepath.Join(n.runtime.DataDirectory, replacedFileName)
	isUnmarked := func() bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	}
	for {
		if isUnmarked() {
			if hasSuccessor, err := n.hasRunningSuccessor(ctx); err != nil || !hasSuccessor {
				return err
			}
			if err := disk.ReplaceFile(path, nil); err != nil {
				return fmt.Errorf("record that this node was replaced: %w", err)
			}
		}
		n.logger.Error("this node was replaced and stays idle; stop it and delete its directory. If its successor is a mistake, stop that and delete the file at path", "path", path)
		if err := wait.PollUntil(ctx, peer.ReconnectDelay, isUnmarked); err != nil {
			return err
		}
	}
}

// hasRunningSuccessor is false for an empty disk, which takes the name at once. If a later disk is registered, it waits until that
// disk's process answers or has no lease.
func (n *logNode) hasRunningSuccessor(ctx context.Context) (hasAnswered bool, err error) {
	identity, record := n.store.GetIdentity(), n.runtime.Catalog.GetState().Nodes[n.name]
	if identity.ClusterID == "" {
		return false, nil
	}
	registered, _, err := n.runtime.Meta.GetLogDisk(ctx, n.name)
	if err != nil || registered == nil {
		return false, err
	}
	if registered.StoreId == identity.StoreID {
		// A process that runs at another address has a copy of this disk.
		isElsewhere := record.GetAddress() != cmp.Or(n.runtime.AdvertiseAddress, n.runtime.ListenAddress)
		return isElsewhere && !record.GetHasStopped() && n.isSuccessorAnswering(ctx), nil
	}
	n.logger.Warn("a later disk is registered under this name; waiting until its process answers or has no lease", "address", record.GetAddress())
	err = wait.PollUntil(ctx, peer.ReconnectDelay, func() bool {
		hasAnswered = n.isSuccessorAnswering(ctx)
		return hasAnswered || !n.runtime.Catalog.GetState().LiveNodes[n.name]
	})
	return hasAnswered, err
}

func (n *logNode) isSuccessorAnswering(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	client, err := n.connectPeer(n.name)
	if err == nil {
		_, err = client.GetSyncCounter(ctx, &peerpb.GetSyncCounterRequest{Node: n.name})
	}
	return err == nil
}
