package membership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// electionLimit applies to a member that starts with a shorter log than a peer's. It may have lost committed entries that no sync
// counter covers yet, so it exchanges Raft messages only with the peers that have them, until there is a quorum. It is immutable.
type electionLimit struct {
	lastEntry      *metapb.RaftEntryID
	voterEndpoints []string
	// reports holds the last answer by which each peer has described its log.
	reports map[string]peerReport
	// holderNames are the voters with the longest log.
	holderNames []string
}

// computeElectionLimit returns nil if no voter reports a longer log than the one that ends at lastEntry.
func computeElectionLimit(lastEntry *metapb.RaftEntryID, voterEndpoints []string, reports map[string]peerReport) *electionLimit {
	limit, latestEntry := &electionLimit{lastEntry: lastEntry, voterEndpoints: voterEndpoints, reports: reports}, lastEntry
	for _, endpoint := range voterEndpoints {
		if entry := reports[endpoint].GetLastEntry(); isBehind(latestEntry, entry) {
			latestEntry = entry
		}
	}
	if latestEntry == lastEntry {
		return nil
	}
	for _, endpoint := range voterEndpoints {
		if report := reports[endpoint]; !isBehind(report.GetLastEntry(), latestEntry) {
			limit.holderNames = append(limit.holderNames, report.Name)
		}
	}
	return limit
}

// applyReports keeps the log of a silent peer, and drops that of a peer that has since found its disk unusable or is declared lost.
func (l *electionLimit) applyReports(laterReports map[string]peerReport, isLost func(endpoint string) bool) *electionLimit {
	reports := maps.Clone(l.reports)
	maps.DeleteFunc(reports, func(endpoint string, _ peerReport) bool { return isLost(endpoint) })
	for endpoint, report := range laterReports {
		if !report.followsLeader() {
			reports[endpoint] = report
		}
	}
	return computeElectionLimit(l.lastEntry, l.voterEndpoints, reports)
}

// endElectionLimit fails while there is no quorum. A leader confirms one only once a majority has its log.
func (m *Member) endElectionLimit(ctx context.Context) error {
	limit := m.electionLimit.Load()
	if limit == nil {
		return nil
	}
	if _, err := m.findQuorum(ctx); err != nil {
		m.electionLimit.Store(limit.applyReports(m.collectReports(ctx, m.state.getState()), m.mayStartWithout))
		return fmt.Errorf("the meta nodes %v may hold the only copy of committed changes: start them, or, if they are lost, run `veclog declare-lost`: %w",
			limit.holderNames, err)
	}
	m.electionLimit.Store(nil)
	return nil
}

// excludePeers applies the exclusions of state and of electionLimit to the transport of etcd.
func (m *Member) excludePeers(etcd *etcdserver.Member, state memberState) {
	limit := m.electionLimit.Load()
	etcd.ExcludePeers(func(member *membership.Member) bool {
		return state.isExcluded(uint64(member.ID)) || limit != nil && !slices.Contains(limit.holderNames, member.Name)
	})
}

// isBehind orders the last entries of two logs as a Raft election does.
func isBehind(entry, other *metapb.RaftEntryID) bool {
	return cmp.Or(cmp.Compare(entry.GetTerm(), other.GetTerm()), cmp.Compare(entry.GetIndex(), other.GetIndex())) < 0
}
