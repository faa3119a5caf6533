package metastore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// DrainNode marks a node so that the coordinator moves everything off it, and returns how many log groups
// and shards still depend on it. A meta node is removed from etcd. Repeat the call until the count is zero.
// The mark stays, also across restarts, until CancelDrain or newDrainRelease.
//
// It returns ErrNotFound for an unknown node, and ErrConflict if too few live nodes of its role would remain, or two meta voters.
func (c *Catalog) DrainNode(ctx context.Context, name string) (assignmentCount int, err error) {
	if err := c.markDrained(ctx, name); err != nil {
		return 0, err
	}
	return c.continueDrain(ctx, name)
}

// DrainMetaNodePair is DrainNode for two meta nodes in one decision, which takes three voters to one.
func (c *Catalog) DrainMetaNodePair(ctx context.Context, firstName, secondName string) error {
	if err := c.markDrained(ctx, firstName, secondName); err != nil {
		return err
	}
	// If one of the two has failed, the other can leave only after it.
	_, firstErr := c.continueDrain(ctx, firstName)
	_, err := c.continueDrain(ctx, secondName)
	if err == nil && firstErr != nil {
		_, err = c.continueDrain(ctx, firstName)
	}
	return err
}

// markDrained stores the marks of one node, or of several meta nodes.
func (c *Catalog) markDrained(ctx context.Context, names ...string) error {
	return c.commitDrainChange(ctx, func(next *change, members []*etcdserverpb.Member, state *CatalogState) error {
		for _, name := range names {
			if !state.Draining[name] {
				next.writes = append(next.writes, clientv3.OpPut(FormatDrainKey(name), ""))
			}
		}
		if len(next.writes) == 0 {
			return nil
		}
		for _, name := range names {
			// A meta node joins etcd before it registers.
			isMember := name != "" && slices.ContainsFunc(members, func(member *etcdserverpb.Member) bool { return member.Name == name })
			switch role := state.Nodes[name].GetRole(); {
			case role == metapb.RoleMeta || role == "" && isMember:
			case role == "" || len(names) == 1:
				return checkDrainable(state, name)
			default:
				return fmt.Errorf("%w: %s is a %s node, and only meta nodes are drained together", ErrConflict, name, role)
			}
		}
		return c.checkMetaDrain(ctx, members, state, names)
	})
}

// checkMetaDrain returns once the named meta nodes can leave etcd.
func (c *Catalog) checkMetaDrain(ctx context.Context, members []*etcdserverpb.Member, state *CatalogState, names []string) (err error) {
	isLeaving := maps.Clone(state.Draining)
	for _, name := range names {
		isLeaving[name] = true
	}
	for _, firstName := range names {
		if err = c.store.checkQuorumRemains(ctx, members, isLeaving, firstName); err == nil {
			break
		}
	}
	if err := cmp.Or(err, checkNotTwoVoters(members, isLeaving, names)); err != nil {
		return err
	}
	endpoints := listOtherVoterEndpoints(members, names[0], isLeaving)
	if _, err := c.WaitUntil(ctx, func(current *CatalogState) bool { return len(listUninformedNodes(current, endpoints)) == 0 }); err != nil {
		return fmt.Errorf("nodes %v know no meta node but %s: %w", listUninformedNodes(c.GetState(), endpoints), strings.Join(names, " and "), err)
	}
	return nil
}

// continueDrain removes a marked meta node from etcd, and counts the assignments of any other node.
func (c *Catalog) continueDrain(ctx context.Context, name string) (assignmentCount int, err error) {
	members, state, err := c.readMembersAndState(ctx)
	if err != nil {
		return 0, err
	}
	if !state.Draining[name] {
		return 0, fmt.Errorf("%w: the drain of %s has been canceled", ErrConflict, name)
	}
	return placement.CountAssignments(state.Placements)[name], c.store.removeEtcdMember(ctx, members, state, name)
}

// commitDrainChange is commitCall for a decision that must be made again if a drain follows its state.
func (c *Catalog) commitDrainChange(ctx context.Context, decide func(*change, []*etcdserverpb.Member, *CatalogState) error) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		members, state, err := c.readMembersAndState(ctx)
		if err != nil {
			return err
		}
		next.conditions = append(next.conditions, requireNoWriteAfter(drainPrefix, state.Revision).WithPrefix())
		return decide(next, members, state)
	})
	return err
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
	isKnown := false
	return c.commitDrainChange(ctx, func(next *change, members []*etcdserverpb.Member, state *CatalogState) error {
		if isKnown = isKnown || state.Draining[name] || state.Nodes[name] != nil; !isKnown {
			return newNodeNotFoundError(name)
		}
		if !state.Draining[name] {
			return nil
		}
		next.deleteKey(FormatDrainKey(name))
		// The removal of a meta node may be in flight. Completing it keeps the next drain from counting that member as a voter.
		return c.store.removeEtcdMember(ctx, members, state, name)
	})
}

// DeclareNodeStopped sets metapb.Node.HasStopped, if the node has a record. It returns ErrConflict while the node holds a lease.
// It leaves the Call of ctx for DrainNode to complete.
func (c *Catalog) DeclareNodeStopped(ctx context.Context, name string) error {
	_, err := c.commitCall(ctx, func(next *change) error {
		state := next.readState
		if state.LiveNodes[name] {
			return fmt.Errorf("%w: node %s holds a lease, so it ran within the last %s", ErrConflict, name, LeaseTTL)
		}
		next.isPartial = true
		if node := state.Nodes[name]; node != nil && !node.HasStopped {
			node = node.CloneVT()
			node.HasStopped = true
			next.conditions = append(next.conditions, requireNoWriteAfter(nodePrefix+name, state.Revision))
			next.putMessage(nodePrefix+name, node)
		}
		return nil
	})
	return err
}

// checkNotTwoVoters refuses the drain of a voter that leaves two, at once or when the learners are promoted.
// Two voters need each other for a quorum, so they fail twice as often as one.
func checkNotTwoVoters(members []*etcdserverpb.Member, isLeaving map[string]bool, names []string) error {
	removesVoter, voterCount, memberCount := false, 0, 0
	for _, member := range members {
		removesVoter = removesVoter || !member.IsLearner && slices.Contains(names, member.Name)
		if !isLeaving[member.Name] {
			if memberCount++; !member.IsLearner {
				voterCount++
			}
		}
	}
	if !removesVoter || voterCount != 2 && memberCount != 2 {
		return nil
	}
	return fmt.Errorf("%w: draining %s would leave two meta voters, and the failure of either would end the quorum; "+
		"add a meta node first, or go from three to one with `veclog drain NODE OTHER_NODE`", ErrConflict, strings.Join(names, " and "))
}

// FormatDrainKey returns the etcd key of a node's drain mark.
func FormatDrainKey(name string) string {
	return drainPrefix + name
}

// newDrainRelease returns an operation that deletes the drain mark of name if it belongs to a removed node with another directoryID.
// A new machine can thus take the name, whereas a removed one that restarts by mistake receives nothing.
func newDrainRelease(name, directoryID string) clientv3.Op {
	mark := clientv3.Value(FormatDrainKey(name))
	isOfAnotherDirectory := []clientv3.Cmp{clientv3.Compare(mark, "!=", ""), clientv3.Compare(mark, "!=", directoryID)}
	return clientv3.OpTxn(isOfAnotherDirectory, []clientv3.Op{clientv3.OpDelete(FormatDrainKey(name))}, nil)
}

// ClaimNodeName is newDrainRelease for a meta node that has no Store yet. It reports whether the name is still drained.
func ClaimNodeName(ctx context.Context, client *clientv3.Client, name, directoryID string) (isDrained bool, _ error) {
	response, err := client.Txn(ctx).Then(newDrainRelease(name, directoryID), clientv3.OpGet(FormatDrainKey(name))).Commit()
	return err == nil && response.Responses[1].GetResponseRange().Count > 0, err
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
