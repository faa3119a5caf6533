package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// absenceDelay is the time without an exchange of sync counters after which a peer counts as absent.
const absenceDelay = time.Second

// listSilentPeers returns the endpoints, by member ID, of the other members with no contact within absenceDelay.
func (m *Member) listSilentPeers() map[uint64]string {
	server, endpoints := m.GetEtcd().Server, map[uint64]string{}
	for _, member := range server.Cluster().Members() {
		if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); member.ID != server.MemberID() && endpoint != "" && !m.service.hasRecentContact(uint64(member.ID)) {
			endpoints[uint64(member.ID)] = endpoint
		}
	}
	return endpoints
}

// recordAbsentPeers updates memberState.AbsentPeers. It adds a peer only while the others are a working quorum.
func (m *Member) recordAbsentPeers(ctx context.Context) error {
	state, silentPeers := m.state.getState(), m.listSilentPeers()
	if maps.Equal(silentPeers, state.AbsentPeers) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	voterEndpoints := state.listVoterEndpoints()
	answeringEndpoints := slices.DeleteFunc(slices.Clone(voterEndpoints), memberState{AbsentPeers: silentPeers}.isAbsent)
	hasQuorum := len(answeringEndpoints)+1 >= getQuorumSize(voterEndpoints) && m.checkCaughtUp(ctx) == nil
	_, err := m.state.updateState(func(state *memberState) {
		if hasQuorum {
			maps.Copy(state.AbsentPeers, silentPeers)
		}
		// A peer may have returned during the read.
		remainingPeers := m.listSilentPeers()
		maps.DeleteFunc(state.AbsentPeers, func(id uint64, endpoint string) bool { return remainingPeers[id] != endpoint })
	})
	return err
}
