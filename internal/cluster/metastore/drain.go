package metastore

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// DrainNode marks a node so that the coordinator moves everything off it, and returns how many log groups
// and shards still depend on it. A meta node is removed from etcd. Repeat the call until the count is zero.
// The mark stays, also across restarts, until CancelDrain.
//
// It returns ErrNotFound for an unknown node, and ErrConflict if too few live nodes of its role would remain.
func (c *Catalog) DrainNode(ctx context.Context, name string) (assignmentCount int, err error) {
	for {
		snapshot, err := c.Sync(ctx)
		if err != nil {
			return 0, err
		}
		if snapshot.Draining[name] {
			return placement.CountAssignments(snapshot.Placements)[name], c.store.removeEtcdMember(ctx, name)
		}
		if err := checkDrainable(snapshot, name); err != nil {
			return 0, err
		}
		err = c.store.commitDecision(ctx, snapshot, nil, clientv3.OpPut(drainPrefix+name, ""))
		if err != nil && !errors.Is(err, ErrConflict) {
			return 0, err
		}
	}
}

// CancelDrain returns a node to service. It returns ErrNotFound for an unknown node.
func (c *Catalog) CancelDrain(ctx context.Context, name string) error {
	snapshot, err := c.Sync(ctx)
	if err != nil {
		return err
	}
	if snapshot.Nodes[name] == nil && !snapshot.Draining[name] {
		return newNodeNotFoundError(name)
	}
	_, err = c.store.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpDelete(drainPrefix + name)}})
	return err
}

// IsDraining reads a node's drain mark linearizably, for a meta node that has no Store yet.
func IsDraining(ctx context.Context, client *clientv3.Client, name string) (bool, error) {
	response, err := client.Get(ctx, drainPrefix+name)
	return err == nil && response.Count > 0, err
}

func newNodeNotFoundError(name string) error {
	return fmt.Errorf("node %.128q: %w", name, ErrNotFound)
}

func checkDrainable(snapshot *Snapshot, name string) error {
	role := snapshot.Nodes[name].GetRole()
	if role == "" {
		return newNodeNotFoundError(name)
	}
	remainingCount, liveCount := 0, 0
	for otherName, other := range snapshot.Nodes {
		if other.Role == role && otherName != name && !snapshot.Draining[otherName] {
			remainingCount++
			if snapshot.LiveNodes[otherName] {
				liveCount++
			}
		}
	}
	requiredCount := 1
	switch role {
	case metapb.RoleMeta:
		requiredCount = remainingCount/2 + 1
	case metapb.RoleLog:
		for _, placement := range snapshot.Placements {
			requiredCount = max(requiredCount, len(placement.Groups[0].Nodes))
		}
	}
	if liveCount < requiredCount {
		return fmt.Errorf("%w: draining %s would leave %d live %s nodes, fewer than the required %d; add a node first",
			ErrConflict, name, liveCount, role, requiredCount)
	}
	return nil
}

// removeEtcdMember does nothing if no member has the given name.
func (s *Store) removeEtcdMember(ctx context.Context, name string) error {
	return s.etcd.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) error {
		list, err := client.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, member := range list.Members {
			if member.Name == name {
				_, err = client.MemberRemove(ctx, member.ID)
			}
		}
		return err
	})
}
