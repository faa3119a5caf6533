package metastore

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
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
		members, state, err := c.readMembersAndState(ctx)
		if err != nil {
			return 0, err
		}
		if state.Draining[name] {
			return placement.CountAssignments(state.Placements)[name], c.store.removeEtcdMember(ctx, members, state, name)
		}
		if state.Nodes[name].GetRole() == metapb.RoleMeta {
			err = c.store.checkQuorumRemains(ctx, members, state, name)
			if names := listUninformedNodes(members, state, name); err == nil && len(names) > 0 {
				if err := wait.Sleep(ctx, probeInterval); err != nil {
					return 0, fmt.Errorf("nodes %v know no meta node but %s: %w", names, name, err)
				}
				continue
			}
		} else {
			err = checkDrainable(state, name)
		}
		if err != nil {
			return 0, err
		}
		err = c.store.commitDecision(ctx, state, nil, clientv3.OpPut(FormatDrainKey(name), ""))
		if err != nil && !errors.Is(err, ErrConflict) {
			return 0, err
		}
	}
}

// readMembersAndState reads in the order that removeEtcdMember requires.
func (c *Catalog) readMembersAndState(ctx context.Context) ([]*etcdserverpb.Member, *CatalogState, error) {
	members, err := c.store.listEtcdMembers(ctx)
	if err != nil {
		return nil, nil, err
	}
	state, err := c.Sync(ctx)
	return members, state, err
}

// CancelDrain returns a node to service. It returns ErrNotFound for an unknown node.
func (c *Catalog) CancelDrain(ctx context.Context, name string) error {
	for isRetry := false; ; isRetry = true {
		members, state, err := c.readMembersAndState(ctx)
		switch {
		case err != nil:
			return err
		case !state.Draining[name] && state.Nodes[name] == nil && !isRetry:
			return newNodeNotFoundError(name)
		case !state.Draining[name]:
			return nil
		}
		// The removal of a meta node may be in flight. Completing it keeps the next drain from counting that member as a voter.
		if err := c.store.removeEtcdMember(ctx, members, state, name); err != nil {
			return err
		}
		if err := c.store.commitDecision(ctx, state, nil, clientv3.OpDelete(FormatDrainKey(name))); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// DeclareNodeStopped sets metapb.Node.HasStopped, if the node has a record. It returns ErrConflict while the node holds a lease.
func (c *Catalog) DeclareNodeStopped(ctx context.Context, name string) error {
	for {
		state, err := c.Sync(ctx)
		switch {
		case err != nil:
			return err
		case state.LiveNodes[name]:
			return fmt.Errorf("%w: node %s holds a lease, so it ran within the last %s", ErrConflict, name, LeaseTTL)
		case state.Nodes[name] == nil || state.Nodes[name].HasStopped:
			return nil
		}
		write, err := buildStoppedNodeWrite(state.Nodes[name])
		if err != nil {
			return err
		}
		err = c.store.commitDecision(ctx, state, []clientv3.Cmp{requireNoWriteAfter(nodePrefix+name, state.Revision)}, write)
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// FormatDrainKey returns the etcd key of a node's drain mark.
func FormatDrainKey(name string) string {
	return drainPrefix + name
}

// IsDraining reads a node's drain mark linearizably, for a meta node that has no Store yet.
func IsDraining(ctx context.Context, client *clientv3.Client, name string) (bool, error) {
	response, err := client.Get(ctx, FormatDrainKey(name))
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
	liveCount, requiredCount := 0, 1
	for otherName, other := range state.Nodes {
		if other.Role == role && otherName != name && !state.Draining[otherName] && state.LiveNodes[otherName] {
			liveCount++
		}
	}
	if role == metapb.RoleLog {
		// Any meta node may place the next collection.
		for otherName := range state.LiveNodes {
			requiredCount = max(requiredCount, int(state.Nodes[otherName].GetLogReplicaCount()))
		}
		for _, placement := range state.Placements {
			requiredCount = max(requiredCount, len(placement.Groups[0].Nodes))
		}
	}
	if liveCount < requiredCount {
		return newTooFewNodesError(name, role, liveCount, requiredCount)
	}
	return nil
}

func newTooFewNodesError(name, kind string, liveCount, requiredCount int) error {
	return fmt.Errorf("%w: draining %s would leave %d live %s nodes, fewer than the required %d; add a node first",
		ErrConflict, name, liveCount, kind, requiredCount)
}

// IsDrainedAndAbsent reports whether the named node is drained, has no lease, and holds no log group or shard.
func (s *CatalogState) IsDrainedAndAbsent(name string) bool {
	return s.Draining[name] && !s.LiveNodes[name] && placement.CountAssignments(s.Placements)[name] == 0
}
