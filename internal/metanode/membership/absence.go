package membership

import (
	"context"
	"maps"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// absenceDelay is the time without an exchange of sync counters after which a peer counts as absent.
const absenceDelay = time.Second

// listSilentVoters returns the endpoints, by member ID, of the other voters with no contact within absenceDelay.
func (m *Member) listSilentVoters() map[uint64]string {
	server, endpoints := m.GetEtcd().Server, map[uint64]string{}
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() && !member.IsLearner && !m.service.hasRecentContact(uint64(member.ID)) {
			endpoints[uint64(member.ID)] = metastore.GetMemberEndpoint(member.ClientURLs)
		}
	}
	return endpoints
}

// recordAbsentPeers updates memberState.AbsentPeers. It adds a peer only while the others are a working quorum.
func (m *Member) recordAbsentPeers(ctx context.Context) error {
	state, silentVoters := m.state.getState(), m.listSilentVoters()
	if maps.Equal(silentVoters, state.AbsentPeers) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	voterEndpoints := state.listVoterEndpoints()
	hasQuorum := len(voterEndpoints)+1-len(silentVoters) >= getQuorumSize(voterEndpoints) && m.checkCaughtUp(ctx) == nil
	_, err := m.state.updateState(func(state *memberState) {
		if hasQuorum {
			maps.Copy(state.AbsentPeers, silentVoters)
		}
		// A peer may have returned during the read.
		remainingVoters := m.listSilentVoters()
		maps.DeleteFunc(state.AbsentPeers, func(id uint64, endpoint string) bool { return remainingVoters[id] != endpoint })
	})
	return err
}
