package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// A start does not wait for an absent peer, and that record is on the disk that may be an old copy. So a member commits nothing
// that only absent peers know of: it excludes such a peer from Raft until other voters can show every copy with the record to be old.

// listSilentPeers returns the endpoints, by member ID, of the other members that are silent, or that are in absentPeers and have not answered since.
func (m *Member) listSilentPeers(absentPeers map[uint64]string) map[uint64]string {
	server, endpoints := m.GetEtcd().Server, map[uint64]string{}
	for _, member := range server.Cluster().Members() {
		endpoint, contact := metastore.GetMemberEndpoint(member.ClientURLs), m.service.contacts.getContact(uint64(member.ID))
		if endpoint != "" && (contact.isSilent() || absentPeers[uint64(member.ID)] != "" && !contact.hasAnswered) {
			endpoints[uint64(member.ID)] = endpoint
		}
	}
	return endpoints
}

// recordAbsentPeers updates the records of absences. It adds a peer only while the others are a working quorum.
func (m *Member) recordAbsentPeers(ctx context.Context) error {
	state := m.state.getState()
	absentPeers := state.listAbsentPeers()
	silentPeers := m.listSilentPeers(absentPeers)
	isCurrent := maps.Equal(silentPeers, absentPeers)
	if isCurrent && len(state.AbsenceLeases) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	voterEndpoints := state.listVoterEndpoints()
	answeringEndpoints := slices.DeleteFunc(slices.Clone(voterEndpoints), memberState{AbsentPeers: silentPeers}.isAbsent)
	reachesMajority := len(answeringEndpoints)+1 >= getQuorumSize(voterEndpoints)
	// A trusted disk starts without any record.
	mayAddPeers := !isCurrent && !m.config.TrustsDisk && reachesMajority && m.checkCaughtUp(ctx) == nil
	_, err := m.state.updateState(func(state *memberState) {
		// A peer may have returned during the read.
		remainingPeers, now := m.listSilentPeers(state.listAbsentPeers()), clock.ReadBootTime()
		for id, endpoint := range state.listAbsentPeers() {
			if remainingPeers[id] != endpoint {
				state.endAbsence(id)
			}
		}
		for id, endpoint := range silentPeers {
			if mayAddPeers && remainingPeers[id] == endpoint {
				state.beginAbsence(id, endpoint, now)
			}
			if m.service.contacts.getContact(id).needsRestart {
				state.makeAbsencePermanent(id)
			}
		}
		if reachesMajority {
			state.renewLeases(now)
		}
		m.excludePeers(m.GetEtcd(), *state)
	})
	return err
}

// applyExclusions waits for a write of the state that is in progress.
func (m *Member) applyExclusions(etcd *etcdserver.Member) {
	m.state.inspectState(func(state memberState) { m.excludePeers(etcd, state) })
}

// maintainExclusions keeps the transport of etcd in line with the state, and readmits the peers that have returned, until ctx ends.
func (m *Member) maintainExclusions(ctx context.Context, etcd *etcdserver.Member) {
	errorLog := rate.Sometimes{Interval: waitLogInterval}
	for ctx.Err() == nil {
		m.applyExclusions(etcd)
		if err := m.confirmAbsences(ctx); err != nil {
			errorLog.Do(func() { m.config.Logger.Error("cannot record the absent meta nodes", "error", err) })
		}
		if err := m.readmitPeers(ctx); err != nil && ctx.Err() == nil {
			errorLog.Do(func() {
				m.config.Logger.Warn("a returned meta node stays excluded until the others answer or its absence expires: "+
					"if that lasts, start them, or, if they are lost, run `veclog declare-lost`", "reason", err)
			})
		}
		_ = wait.Sleep(ctx, pollInterval)
	}
}

// confirmAbsences has its own calls, because a peer with a slow disk answers no announcement in time.
func (m *Member) confirmAbsences(ctx context.Context) error {
	state := m.state.getLastState()
	for id, lease := range state.AbsenceLeases {
		if lease.Endpoint == "" || lease.isConfirmed() {
			continue
		}
		endpoints := slices.DeleteFunc(state.listVoterEndpoints(), state.isAbsent)
		answers, _ := m.peers.exchangeCounter(ctx, endpoints, &metapb.SyncCounter{MemberId: state.MemberID, Value: lease.UnconfirmedCounter})
		answers = slices.DeleteFunc(answers, func(stored *metapb.SyncCounter) bool { return stored.GetValue() < lease.UnconfirmedCounter })
		if len(answers)+1 < getQuorumSize(state.listVoterEndpoints()) {
			continue
		}
		if _, err := m.state.updateState(func(state *memberState) { state.confirmAbsence(id, lease.UnconfirmedCounter, clock.ReadBootTime()) }); err != nil {
			return err
		}
	}
	return nil
}

// readmitPeers ends the exclusion of each of memberState.ReturnedPeers for which enough other voters store the required sync counter,
// or whose lease has expired.
func (m *Member) readmitPeers(ctx context.Context) error {
	// Before etcd starts, a higher counter could hide that the disk is old.
	etcd := m.GetEtcd()
	if etcd == nil || len(m.state.getState().ReturnedPeers) == 0 {
		return nil
	}
	announced, err := m.state.updateState(func(state *memberState) {
		for _, requiredCounter := range state.ReturnedPeers {
			state.SyncCounter = max(state.SyncCounter, requiredCounter)
		}
	})
	if err != nil {
		return err
	}
	for id, requiredCounter := range announced.ReturnedPeers {
		var endpoints []string
		if !announced.hasExpiredLease(id, clock.ReadBootTime()) {
			endpoints = m.listWitnessEndpoints(etcd, announced, id)
		}
		answers, _ := m.peers.exchangeCounter(ctx, endpoints, &metapb.SyncCounter{MemberId: announced.MemberID, Value: announced.SyncCounter})
		var missingEndpoints []string
		for index, stored := range answers {
			if stored.GetValue() < requiredCounter {
				missingEndpoints = append(missingEndpoints, endpoints[index])
			}
		}
		// A copy with the record awaits all the peers with which it had a quorum, so one of those suffices.
		if quorumPeerCount := max(1, etcd.CountVoters()/2); len(missingEndpoints) >= quorumPeerCount {
			err = fmt.Errorf("the meta nodes at %v have not stored sync counter %d", missingEndpoints, requiredCounter)
			continue
		}
		if _, err := m.state.updateState(func(state *memberState) {
			// Another absence may have begun and ended meanwhile.
			if state.ReturnedPeers[id] == requiredCounter && state.AbsenceLeases[id] == announced.AbsenceLeases[id] {
				state.readmitPeer(id)
			}
			m.excludePeers(etcd, *state)
		}); err != nil {
			return err
		}
	}
	return err
}

// listWitnessEndpoints returns the voters beside which an old copy of this disk could start without the member returnedID.
func (m *Member) listWitnessEndpoints(etcd *etcdserver.Member, state memberState, returnedID uint64) (endpoints []string) {
	if etcd.Server.IsIDRemoved(returnedID) {
		return nil
	}
	returned := etcd.Server.Cluster().Member(types.ID(returnedID))
	for _, member := range etcd.Server.Cluster().Members() {
		id, endpoint := uint64(member.ID), metastore.GetMemberEndpoint(member.ClientURLs)
		isLost := m.mayStartWithout(endpoint)
		// A learner may replace an absent voter. The copy then cannot start without the remaining one.
		isReplaced := returned != nil && returned.IsLearner && state.listAbsentPeers()[id] != ""
		if !member.IsLearner && member.ID != etcd.Server.MemberID() && id != returnedID && !isLost && !isReplaced {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}
