package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A disk cannot show that it has lost entries. Only a witness can: another member of a quorum that committed them.

// peerReport is a peer's answer to a starting member.
type peerReport struct {
	*metapb.MemberStatus
	// announcedCounter is the highest sync counter that the peer has received from that member.
	announcedCounter uint64
	// isStopping marks an outdated only voter, whose quorum confirms nothing.
	isStopping bool
}

func (r peerReport) followsLeader() bool {
	return r.GetRunsEtcd() && r.LastEntry == nil
}

// waitForWitnesses returns the highest sync counter of this member that its peers have recorded. It waits until that
// proves the disk old, until no committed entry can be lost by a vote with the log that ends at lastEntry, or until ctx ends.
// It sets electionLimit. It ignores the peers with removedIDs, which the state file lists until its first write after their removal.
// acknowledgedIndex is the last entry that a leader knows this member to have stored.
func (m *Member) waitForWitnesses(ctx context.Context, lastEntry *metapb.RaftEntryID, removedIDs ...uint64) (announcedCounter, acknowledgedIndex uint64) {
	_ = m.retryUntilSuccess(ctx, "waiting for the other meta nodes to confirm this disk", func(ctx context.Context) error {
		state := m.state.getState()
		isRemoved := func(endpoint string) bool { return slices.Contains(removedIDs, state.PeerIDs[endpoint]) }
		state.PeerEndpoints = slices.DeleteFunc(slices.Clone(state.PeerEndpoints), isRemoved)
		state.LearnerEndpoints = slices.DeleteFunc(slices.Clone(state.LearnerEndpoints), isRemoved)
		reports := m.collectReports(ctx, state)
		for endpoint, report := range reports {
			if err := m.compareLineage(report.MemberStatus); err != nil {
				return err
			}
			if report.isStopping {
				return fmt.Errorf("the meta node at %s still runs with an old disk", endpoint)
			}
			announcedCounter = max(announcedCounter, report.announcedCounter)
			acknowledgedIndex = max(acknowledgedIndex, report.GetAcknowledgedIndexes()[state.MemberID])
		}
		if announcedCounter > state.SyncCounter {
			return nil
		}
		voterEndpoints := state.listVoterEndpoints()
		if state.MemberID == 0 {
			voterEndpoints = slices.DeleteFunc(slices.Clone(m.config.Endpoints), func(endpoint string) bool {
				return endpoint == m.config.Etcd.ClientAddress || reports[endpoint].GetName() == m.config.Etcd.Name
			})
		}
		err := cmp.Or(m.checkWitnessesAnswered(state, voterEndpoints, reports), checkLogsReported(voterEndpoints, reports))
		if err == nil {
			m.electionLimit.Store(computeElectionLimit(lastEntry, voterEndpoints, reports))
		} else if _, quorumErr := m.findQuorum(ctx); quorumErr == nil {
			// A quorum without this member has every committed entry.
			return nil
		}
		return err
	})
	return announcedCounter, acknowledgedIndex
}

// collectReports returns the answers of the other meta nodes by endpoint.
func (m *Member) collectReports(ctx context.Context, state memberState) map[string]peerReport {
	endpoints := slices.DeleteFunc(m.listEndpoints(), func(endpoint string) bool { return endpoint == m.config.Etcd.ClientAddress })
	results, _ := callPeers(ctx, m.peers, endpoints, func(ctx context.Context, client *clientv3.Client) (*peerReport, error) {
		peer := metapb.NewMembershipClient(client.ActiveConnection())
		counter, err := peer.ExchangeSyncCounter(ctx, &metapb.SyncCounter{MemberId: state.MemberID, EtcdClusterId: state.EtcdClusterID})
		if isLearnerRefusal(err) {
			return &peerReport{}, nil
		} else if status.Code(err) == codes.Aborted {
			return &peerReport{isStopping: true}, nil
		} else if err != nil {
			return nil, err
		}
		memberStatus, err := peer.GetMemberStatus(ctx, &metapb.GetMemberStatusRequest{IncludesLastEntry: true})
		if err != nil {
			return nil, err
		}
		return &peerReport{MemberStatus: memberStatus, announcedCounter: counter.Value}, nil
	})
	reports := map[string]peerReport{}
	for index, report := range results {
		if report != nil {
			reports[endpoints[index]] = *report
		}
	}
	return reports
}

// getQuorumSize counts this member too.
func getQuorumSize(otherVoterEndpoints []string) int {
	return (len(otherVoterEndpoints)+1)/2 + 1
}

// mayStartWithout reports whether the operator has vouched that this member lacks nothing that only the silent endpoint holds.
func (m *Member) mayStartWithout(endpoint string) bool {
	return m.config.TrustsDisk || m.service.lostEndpoints.contains(endpoint)
}

// checkWitnessesAnswered fails if this member can have formed a quorum with peers that have not answered. A learner may have been promoted since.
func (m *Member) checkWitnessesAnswered(state memberState, voterEndpoints []string, reports map[string]peerReport) error {
	isSilent := func(endpoint string) bool {
		_, hasAnswered := reports[endpoint]
		return !hasAnswered && endpoint != m.config.Etcd.ClientAddress && !m.mayStartWithout(endpoint)
	}
	selectSilent := func(endpoints ...[]string) []string {
		return slices.DeleteFunc(slices.Concat(endpoints...), func(endpoint string) bool { return !isSilent(endpoint) })
	}
	// An only voter has no peer that would know of later members. only_voter.go has the argument.
	if endpoints := selectSilent(m.config.Endpoints); len(voterEndpoints) == 0 && len(endpoints) > 0 {
		return newOnlyVoterWaitError(endpoints)
	}
	// A trusted disk needs a majority anyway, whose counters may still show it to be old.
	unansweredEndpoints := slices.DeleteFunc(slices.Clone(voterEndpoints), func(endpoint string) bool { _, hasAnswered := reports[endpoint]; return hasAnswered })
	if m.config.TrustsDisk && len(voterEndpoints)-len(unansweredEndpoints)+1 < getQuorumSize(voterEndpoints) {
		return fmt.Errorf("the meta nodes at %v do not answer: start them, or, if they are lost, run `veclog declare-lost`", unansweredEndpoints)
	}
	silentEndpoints := selectSilent(voterEndpoints, state.LearnerEndpoints)
	// An absent peer can have completed a quorum, but only under a leader that is not absent.
	awaitedEndpoints := slices.DeleteFunc(slices.Clone(silentEndpoints), state.isAbsent)
	if len(awaitedEndpoints) == 0 || len(silentEndpoints)+1 < getQuorumSize(voterEndpoints) {
		return nil
	}
	return fmt.Errorf("the meta nodes at %v may hold the only copy of committed changes: start them, or, if they are lost, run `veclog declare-lost`",
		awaitedEndpoints)
}

func checkLogsReported(voterEndpoints []string, reports map[string]peerReport) error {
	for _, endpoint := range voterEndpoints {
		if report := reports[endpoint]; report.followsLeader() {
			return fmt.Errorf("meta node %s follows a leader that has not confirmed a quorum", report.Name)
		}
	}
	return nil
}
