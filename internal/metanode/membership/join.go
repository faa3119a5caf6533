package membership

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

const (
	maxLearnerStartAttempts = 10
	minChangeTimeout        = 200 * time.Millisecond
	maxChangeTimeout        = 5 * time.Second
)

// withChangeTimeout bounds one membership change. Raft silently drops a change that overlaps another, so
// the timeout starts short; it doubles on each expiry, in case the cause is a slow disk.
func (m *Member) withChangeTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	m.changeTimeout = max(m.changeTimeout, minChangeTimeout)
	ctx, cancel := context.WithTimeout(ctx, m.changeTimeout)
	return ctx, func() {
		if ctx.Err() != nil {
			m.changeTimeout = min(2*m.changeTimeout, maxChangeTimeout)
		}
		cancel()
	}
}

// joinIfNeeded returns the ID of a new learner, or zero if the node is to start from its own data or to
// create a cluster.
func (m *Member) joinIfNeeded(ctx context.Context, condition diskCondition, reason error) (learnerID uint64, err error) {
	message := "waiting to rejoin the etcd cluster; if most meta disks are lost, run `veclog declare-lost`"
	switch condition {
	case diskIntact:
		return 0, nil
	case diskSuspect:
		// A full disk also ends starts. Removing this voter would then leave the cluster without it until a quorum can add it again.
		if err := etcdserver.CheckSpaceForCopy(m.state.directory); err != nil {
			m.config.Logger.Warn("using suspect etcd data, because its replacement would not fit", "reason", reason, "error", err)
			return 0, nil
		}
		if err := m.waitForQuorum(ctx); err != nil {
			m.config.Logger.Warn("using suspect etcd data, because no quorum can replace it", "reason", reason)
			return 0, nil
		}
	case diskUnusable:
		// Later members need this node's answer to start, even if it knows none of their endpoints.
		if endpoints := m.listEndpoints(); len(endpoints) == 1 && endpoints[0] == m.config.Etcd.ClientAddress && m.state.getState().LaterMemberID == 0 {
			return 0, fmt.Errorf("no other meta node can replace this node's data, so start it with an empty directory and run `veclog declare-lost`: %s", reason.Error())
		}
	case diskEmpty:
		message = "no etcd data: waiting for a cluster to join, for `veclog bootstrap` to create one, or for `veclog declare-lost` to recover one"
		m.service.phase.Store(phaseEmpty)
		defer m.service.phase.Store(phaseStarting)
	}
	if condition != diskEmpty {
		m.service.phase.Store(phaseRejoining)
		defer m.service.phase.Store(phaseStarting)
		m.config.Logger.Warn("rejoining the etcd cluster under a new member ID", "reason", reason)
	}
	err = m.retryUntilSuccess(ctx, message, func(ctx context.Context) (err error) {
		if m.service.phase.Load() != phaseCreating {
			learnerID, err = m.addLearner(ctx)
		}
		return err
	})
	// The old data stays in place until a quorum has shown that it is not needed.
	if learnerID != 0 && (etcdserver.HasData(m.config.Etcd.Directory) || m.state.getState().MemberID != 0) {
		err = m.state.quarantine(m.getQuarantineDirectory())
	}
	return learnerID, err
}

func (m *Member) getQuarantineDirectory() string {
	return m.config.Etcd.Directory + ".quarantine"
}

func (m *Member) listEndpoints() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.config.Endpoints, m.state.getState().PeerEndpoints, m.quorumEndpoints))))
}

// findQuorum refuses members of an etcd cluster other than the one that the local data belongs to.
func (m *Member) findQuorum(ctx context.Context) (*quorum, error) {
	found, err := m.peers.findQuorum(ctx, m.listEndpoints())
	state := m.state.getState()
	if err == nil && state.IsSuperseded && found.Header.ClusterId == state.EtcdClusterID {
		return nil, fmt.Errorf("the other meta nodes have etcd cluster ID %x, which a recovery has replaced", found.Header.ClusterId)
	}
	if expectedID := state.getLatestEtcdClusterID(); err == nil && expectedID != 0 && found.Header.ClusterId != expectedID {
		return nil, fmt.Errorf("the other meta nodes have etcd cluster ID %x, but the data in %s has %x",
			found.Header.ClusterId, m.config.Etcd.Directory, expectedID)
	}
	if err == nil {
		m.quorumEndpoints = nil
		for _, member := range found.Members {
			if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); endpoint != "" {
				m.quorumEndpoints = append(m.quorumEndpoints, endpoint)
			}
		}
	}
	return found, err
}

// waitForQuorum allows for the election that follows this node's own failure.
func (m *Member) waitForQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, absentPeerGracePeriod)
	defer cancel()
	return pollUntilSuccess(ctx, func() error {
		_, err := m.findQuorum(ctx)
		return err
	})
}

// addLearner replaces any earlier member of this node by a learner with a new member ID. It needs a
// quorum of the other members.
func (m *Member) addLearner(ctx context.Context) (learnerID uint64, err error) {
	cluster, err := m.findQuorum(ctx)
	if err != nil {
		return 0, err
	}
	for _, check := range []func(context.Context, *quorum) error{m.checkNameIsAvailable, m.checkOnlyVoterListsJoiner} {
		if err := check(ctx, cluster); err != nil {
			return 0, err
		}
	}
	ctx, cancel := m.withChangeTimeout(ctx)
	defer cancel()
	peerURL := m.config.Etcd.GetPeerURL()
	for _, member := range cluster.Members {
		if member.Name != m.config.Etcd.Name && !slices.Contains(member.PeerURLs, peerURL) {
			continue
		}
		m.config.Logger.Warn("removing this node's earlier etcd member", "member_id", strconv.FormatUint(member.ID, 16))
		if _, err := cluster.client.MemberRemove(ctx, member.ID); err != nil {
			return 0, fmt.Errorf("remove etcd member %x: %w", member.ID, err)
		}
	}
	added, err := cluster.client.MemberAddAsLearner(ctx, []string{peerURL})
	if err != nil {
		return 0, fmt.Errorf("add etcd learner %s: %w", peerURL, err)
	}
	return added.Member.ID, nil
}

// checkNameIsAvailable fails while this node's name is drained or belongs to a member running elsewhere.
func (m *Member) checkNameIsAvailable(ctx context.Context, cluster *quorum) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	name := m.config.Etcd.Name
	if draining, err := metastore.ClaimNodeName(ctx, cluster.client, name, m.config.DirectoryID); err != nil {
		return err
	} else if draining {
		return m.newDrainedError()
	}
	for _, member := range cluster.Members {
		if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); member.Name == name {
			if statuses, _ := m.peers.getStatuses(ctx, []string{endpoint}); statuses[0].GetVoter() {
				return fmt.Errorf("another meta node named %s is running at %s", name, endpoint)
			}
		}
	}
	return nil
}

// startLearner retries because etcd refuses to start if the member list changed after it was read, which
// happens when nodes join together.
func (m *Member) startLearner(ctx context.Context, learnerID uint64) (learner *etcdserver.Member, err error) {
	orderDeadline := time.Now().Add(requestTimeout)
	for range maxLearnerStartAttempts {
		var cluster *quorum
		err = m.retryUntilSuccess(ctx, "waiting to start as an etcd learner", func(ctx context.Context) (err error) {
			cluster, err = m.findQuorum(ctx)
			if err == nil && time.Now().Before(orderDeadline) {
				return checkStartOrder(cluster, learnerID)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if learner, err = m.tryStartLearner(cluster, learnerID); err == nil {
			break
		}
	}
	return learner, err
}

// checkStartOrder makes learners start in the order of their IDs. A starting member listens but does not
// answer while it asks every other member for its version, so two that start together block for 14 s.
func checkStartOrder(cluster *quorum, learnerID uint64) error {
	for _, member := range cluster.Members {
		if member.ID < learnerID && member.Name == "" {
			return fmt.Errorf("learner %x has not started", member.ID)
		}
	}
	return nil
}

func (m *Member) tryStartLearner(cluster *quorum, learnerID uint64) (*etcdserver.Member, error) {
	config := m.config.Etcd
	config.OtherMembers = map[string]string{}
	for _, member := range cluster.Members {
		if member.ID != learnerID {
			// A member that has not started has no name; etcd matches members by peer URL.
			config.OtherMembers[strconv.FormatUint(member.ID, 16)] = member.PeerURLs[0]
		}
	}
	if err := os.RemoveAll(config.Directory); err != nil {
		return nil, err
	}
	return etcdserver.Start(config)
}

// promoteLearner fails until the leader sees that this member has caught up.
func (m *Member) promoteLearner(ctx context.Context) error {
	if !m.GetEtcd().IsLearner() {
		return nil
	}
	ctx, cancel := m.withChangeTimeout(ctx)
	defer cancel()
	// A drain removes only a member that has published its name, so one that came before that must stop the promotion.
	mark, err := m.GetEtcd().Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(metastore.FormatDrainKey(m.config.Etcd.Name))})
	if err != nil {
		return err
	} else if mark.Count > 0 {
		return m.newDrainedError()
	}
	_, err = m.GetEtcd().Server.PromoteMember(ctx, uint64(m.GetEtcd().Server.MemberID()))
	return err
}

func (m *Member) newDrainedError() error {
	return fmt.Errorf("node %s is drained; `veclog drain --cancel %[1]s` returns it to service", m.config.Etcd.Name)
}
