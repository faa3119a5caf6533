package metamember

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/etcdserver"
)

// maxLearnerStartAttempts covers nodes that join at the same time: etcd refuses to start when the
// member list changed after it was read.
const maxLearnerStartAttempts = 10

const (
	minChangeTimeout = 200 * time.Millisecond
	maxChangeTimeout = 5 * time.Second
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

// addLearner removes any earlier member with this node's name or peer address, whose log this node no
// longer has, and adds a learner with a new member ID. It needs a quorum of the other members.
func (m *Member) addLearner(ctx context.Context) (learnerID uint64, err error) {
	client, members, err := m.peers.listMembers(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := m.withChangeTimeout(ctx)
	defer cancel()
	peerURL := m.config.Etcd.GetPeerURL()
	for _, member := range members {
		if member.Name != m.config.Etcd.Name && !slices.Contains(member.PeerURLs, peerURL) {
			continue
		}
		m.config.Logger.Warn("removing this node's earlier etcd member", "member_id", strconv.FormatUint(member.ID, 16))
		if _, err := client.MemberRemove(ctx, member.ID); err != nil {
			return 0, fmt.Errorf("remove etcd member %x: %w", member.ID, err)
		}
	}
	added, err := client.MemberAddAsLearner(ctx, []string{peerURL})
	if err != nil {
		return 0, fmt.Errorf("add etcd learner %s: %w", peerURL, err)
	}
	return added.Member.ID, nil
}

func (m *Member) startLearner(ctx context.Context, learnerID uint64) (*etcdserver.Member, error) {
	for attempt := 1; ; attempt++ {
		learner, err := m.tryStartLearner(ctx, learnerID)
		if err == nil || attempt == maxLearnerStartAttempts || ctx.Err() != nil {
			return learner, err
		}
	}
}

func (m *Member) tryStartLearner(ctx context.Context, learnerID uint64) (*etcdserver.Member, error) {
	_, members, err := m.peers.listMembers(ctx)
	if err != nil {
		return nil, err
	}
	config := m.config.Etcd
	config.OtherMembers = map[string]string{}
	for _, member := range members {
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
	if !m.Server.IsLearner() {
		return nil
	}
	ctx, cancel := m.withChangeTimeout(ctx)
	defer cancel()
	_, err := m.Server.PromoteMember(ctx, uint64(m.Server.MemberID()))
	return err
}
