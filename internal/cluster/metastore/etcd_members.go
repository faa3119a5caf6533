package metastore

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// voterProbeTimeout allows for the election that follows the removal of a leader.
const voterProbeTimeout = 2 * probeTimeout

// listEtcdMembers is linearizable.
func (s *Store) listEtcdMembers(ctx context.Context) (members []*etcdserverpb.Member, err error) {
	err = s.etcd.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) error {
		list, err := client.MemberList(ctx)
		if err == nil {
			members = list.Members
		}
		return err
	})
	return members, err
}

// removeEtcdMember does nothing if none of members has the given name. members must be older than the drain mark's
// presence in state, so that a late call cannot remove a member that joined after CancelDrain.
func (s *Store) removeEtcdMember(ctx context.Context, members []*etcdserverpb.Member, state *CatalogState, name string) error {
	for _, member := range members {
		if member.Name != name {
			continue
		}
		if err := s.checkQuorumRemains(ctx, members, state.Draining, name); err != nil {
			return err
		}
		err := s.etcd.callWithRetry(ctx, func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.MemberRemove(ctx, member.ID)
			return err
		})
		if err != nil && !errors.Is(err, rpctypes.ErrMemberNotFound) {
			return err
		}
	}
	return nil
}

// listOtherVoterEndpoints omits the voter with the given name, and those in isExcluded.
func listOtherVoterEndpoints(members []*etcdserverpb.Member, name string, isExcluded map[string]bool) (endpoints []string) {
	for _, member := range members {
		if !member.IsLearner && member.Name != name && !isExcluded[member.Name] {
			endpoints = append(endpoints, GetMemberEndpoint(member.ClientURLs))
		}
	}
	return endpoints
}

// checkQuorumRemains returns ErrConflict unless a majority of the voters other than the named one serves reads, both
// with and without those that other drains are about to remove. A lease shows neither that a node votes nor that it still runs.
func (s *Store) checkQuorumRemains(ctx context.Context, members []*etcdserverpb.Member, isLeaving map[string]bool, name string) error {
	for _, endpoints := range [][]string{listOtherVoterEndpoints(members, name, isLeaving), listOtherVoterEndpoints(members, name, nil)} {
		requiredCount := len(endpoints)/2 + 1
		servingCount := s.countServingMembers(ctx, endpoints, requiredCount)
		if err := ctx.Err(); err != nil {
			return err
		}
		if servingCount < requiredCount {
			return newTooFewNodesError(name, "voting meta", servingCount, requiredCount)
		}
	}
	return nil
}

// countServingMembers returns how many of endpoints, up to maxCount, answer a linearizable read.
func (s *Store) countServingMembers(ctx context.Context, endpoints []string, maxCount int) (servingCount int) {
	ctx, cancel := context.WithTimeout(ctx, voterProbeTimeout)
	defer cancel()
	results := make(chan error, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			client, err := NewEtcdClient(endpoint, s.etcd.endpoints.dialOptions)
			if err == nil {
				defer client.Close()
				err = wait.PollUntil(ctx, retryDelay, func() bool { return s.etcd.probeClient(ctx, client) == nil })
			}
			results <- err
		}()
	}
	for pendingCount := len(endpoints); pendingCount > 0 && servingCount < maxCount; pendingCount-- {
		if <-results == nil {
			servingCount++
		}
	}
	return servingCount
}

// listUninformedNodes returns the live nodes that know none of remainingEndpoints.
// Nodes of earlier releases do not report their endpoints.
func listUninformedNodes(state *CatalogState, remainingEndpoints []string) (names []string) {
	isRemaining := func(endpoint string) bool { return slices.Contains(remainingEndpoints, endpoint) }
	for otherName := range state.LiveNodes {
		if known := state.Nodes[otherName].GetMetaEndpoints(); len(known) > 0 && !slices.ContainsFunc(known, isRemaining) {
			names = append(names, otherName)
		}
	}
	slices.Sort(names)
	return names
}
