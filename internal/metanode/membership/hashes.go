package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// checkLearnerHash keeps a learner that has copied a corrupt database from becoming a voter. Unlike a voter, a learner
// can discard its data at no risk, so one voter with another hash is enough for errMustRejoin.
func (m *Member) checkLearnerHash(ctx context.Context) error {
	etcd := m.GetEtcd()
	if self := etcd.Server.Cluster().Member(etcd.Server.MemberID()); self != nil && !self.IsLearner {
		return nil
	}
	local, err := etcd.HashDatabase()
	if err != nil {
		return fmt.Errorf("hash the etcd database: %w", err)
	}
	var endpoints []string
	for _, member := range etcd.Server.Cluster().Members() {
		if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); endpoint != "" && !member.IsLearner {
			endpoints = append(endpoints, endpoint)
		}
	}
	hashes, err := m.readPeerHashes(ctx, endpoints, local)
	for index, hash := range hashes {
		if hash != nil && *hash != local.Hash {
			return fmt.Errorf("%w: the copied database has hash %08x at revision %d, but meta endpoint %s has %08x", errMustRejoin, local.Hash, local.Revision, endpoints[index], *hash)
		}
	}
	if cmp.Or(hashes...) == nil {
		return fmt.Errorf("no voter reports a hash at revision %d: %w", local.Revision, err)
	}
	return nil
}

// waitForMatchingHash returns once another voter has the same key space, or with errMustRejoin.
func (m *Member) waitForMatchingHash(ctx context.Context) error {
	for {
		// The member already votes, so its sync counter must advance.
		if err := m.recordProgress(); err != nil {
			return err
		}
		m.announceCounter(ctx)
		if err := m.verifyDatabase(ctx); err != nil || m.GetEtcd().IsConfirmed() {
			return err
		}
		if err := wait.Sleep(ctx, announceInterval); err != nil {
			return err
		}
	}
}

// verifyDatabase asks the other voters to confirm a database that they have not confirmed yet. Its only error is errMustRejoin.
func (m *Member) verifyDatabase(ctx context.Context) error {
	etcd := m.GetEtcd()
	if evidence := etcd.GetCorruption(); evidence != nil {
		return m.handleCorruption(ctx, evidence)
	}
	if etcd.IsConfirmed() {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := etcd.ConfirmDatabase(readContext, func() error { return m.compareHashes(ctx) })
	if err == nil || errors.Is(err, errMustRejoin) {
		return err
	}
	m.waitLog.Do(func() {
		m.config.Logger.Warn("refusing clients until another meta node confirms the database", "reason", err)
	})
	return nil
}

// compareHashes returns errMustRejoin if a majority of the voters agree on a hash of the key space that differs from the local
// one, or have a later revision with the same log. Otherwise it fails if there are other voters and none reports the local hash.
func (m *Member) compareHashes(ctx context.Context) error {
	voterEndpoints := m.state.getState().listVoterEndpoints()
	// A member that has skipped entries has the right hash at an earlier revision, so the peers' revisions are read first.
	revisions, revisionErr := callPeers(ctx, m.peers, voterEndpoints, readCurrentRevision)
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := m.checkCaughtUp(readContext); err != nil {
		return err
	}
	local, err := m.GetEtcd().HashDatabase()
	if err != nil {
		return fmt.Errorf("hash the etcd database: %w", err)
	}
	var endpoints []string
	var aheadCount int
	for index, revision := range revisions {
		if revision != nil && *revision > local.Revision {
			revisionErr = errors.Join(revisionErr, fmt.Errorf("meta endpoint %s has revision %d, but the same log gives this member %d", voterEndpoints[index], *revision, local.Revision))
			aheadCount++
		} else if revision != nil {
			endpoints = append(endpoints, voterEndpoints[index])
		}
	}
	if aheadCount >= getQuorumSize(voterEndpoints) {
		return fmt.Errorf("%w: %w", errMustRejoin, revisionErr)
	}
	hashes, err := m.readPeerHashes(ctx, endpoints, local)
	voteCounts := map[uint32]int{}
	for index, hash := range hashes {
		if hash == nil {
			continue
		}
		if voteCounts[*hash]++; *hash == local.Hash {
			continue
		}
		if voteCounts[*hash] >= getQuorumSize(voterEndpoints) {
			return fmt.Errorf("%w: the database hash at revision %d is %08x, but the other members have %08x", errMustRejoin, local.Revision, local.Hash, *hash)
		}
		err = errors.Join(err, fmt.Errorf("meta endpoint %s has hash %08x", endpoints[index], *hash))
	}
	if len(voterEndpoints) > 0 && voteCounts[local.Hash] == 0 {
		return fmt.Errorf("no other voter confirms the database hash %08x at revision %d: %w", local.Hash, local.Revision, errors.Join(revisionErr, err))
	}
	return nil
}

// readCurrentRevision includes every write that was committed before the call. A peer refuses reads until it is confirmed
// itself, and one of an earlier release panics in Status after its removal.
func readCurrentRevision(ctx context.Context, client *clientv3.Client) (*int64, error) {
	if _, err := readMemberList(ctx, client); err != nil {
		return nil, err
	}
	response, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).HashKV(ctx, &etcdserverpb.HashKVRequest{})
	if err != nil {
		return nil, err
	}
	return &response.Header.Revision, nil
}

func (m *Member) readPeerHashes(ctx context.Context, endpoints []string, local mvcc.KeyValueHash) ([]*uint32, error) {
	return callPeers(ctx, m.peers, endpoints, func(ctx context.Context, client *clientv3.Client) (*uint32, error) {
		return readPeerHash(ctx, client, local)
	})
}

// readPeerHash returns a peer's hash of the revisions that local covers.
func readPeerHash(ctx context.Context, client *clientv3.Client, local mvcc.KeyValueHash) (*uint32, error) {
	// The linearizable read makes the peer apply local.Revision first.
	if _, err := readMemberList(ctx, client); err != nil {
		return nil, err
	}
	// For its compacted revision, etcd returns the cached hash from before that compaction. Zero selects the current revision without the cache.
	for _, revision := range []int64{local.Revision, 0} {
		response, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).HashKV(ctx, &etcdserverpb.HashKVRequest{Revision: revision})
		if err != nil {
			return nil, err
		}
		if response.HashRevision == local.Revision && response.CompactRevision == local.CompactRevision {
			return &response.Hash, nil
		}
	}
	return nil, fmt.Errorf("its compacted revision is not %d", local.CompactRevision)
}
