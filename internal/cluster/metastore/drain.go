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
		state, err := c.Sync(ctx)
		if err != nil {
			return 0, err
		}
		if state.Draining[name] {
			return placement.CountAssignments(state.Placements)[name], c.store.removeEtcdMember(ctx, name)
		}
		if err := checkDrainable(state, name); err != nil {
			return 0, err
		}
		err = c.store.commitDecision(ctx, state, nil, clientv3.OpPut(drainPrefix+name, ""))
		if err != nil && !errors.Is(err, ErrConflict) {
			return 0, err
		}
	}
}

// CancelDrain returns a node to service. It returns ErrNotFound for an unknown node.
func (c *Catalog) CancelDrain(ctx context.Context, name string) error {
	state, err := c.Sync(ctx)
	if err != nil {
		return err
	}
	if state.Nodes[name] == nil && !state.Draining[name] {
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

func checkDrainable(state *CatalogState, name string) error {
	role := state.Nodes[name].GetRole()
	if role == "" {
		return newNodeNotFoundError(name)
	}
	remainingCount, liveCount := 0, 0
	for otherName, other := range state.Nodes {
		if other.Role == role && otherName != name && !state.Draining[otherName] {
			remainingCount++
			if state.LiveNodes[otherName] {
				liveCount++
			}
		}
	}
	requiredCount := 1
	switch role {
	case metapb.RoleMeta:
		requiredCount = remainingCount/2 + 1
	case metapb.RoleLog:
		for _, placement := range state.Placements {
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
