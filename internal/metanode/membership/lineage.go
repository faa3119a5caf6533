package membership

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// A recovery replaces the etcd cluster by a new one with a higher generation. Members compare their lineages at each start and every second,
// and then also with the generations that log nodes offer. A rebuild announces its generation before it installs it.
//
// Invariant: a member that has heard of a later generation never uses its data again. It rejoins the later one. Otherwise:
//
//  1. B and C are declared lost, and the metadata is recovered on A.
//  2. B and C return with their disks, and form a quorum of the former etcd cluster.
//  3. Nodes that start reach either quorum, and two flush nodes delete each other's segments.

const lineageCheckInterval = time.Second

var errSuperseded = errors.New("a recovery has replaced the etcd cluster of this disk")

// lineage is the stored form of metapb.Lineage. It is zero until the member has served a bootstrapped cluster.
type lineage struct {
	ClusterID     string `json:"cluster_id"`
	Generation    int64  `json:"generation"`
	EtcdClusterID uint64 `json:"etcd_cluster_id"`
}

func (l lineage) precedes(other *metapb.Lineage) bool {
	return l.ClusterID != "" && l.ClusterID == other.GetClusterId() && l.Generation < other.Generation
}

// recordLineage stores the lineage of the database, given its cluster key, unless the state has one.
func (f *stateFile) recordLineage(clusterPair *mvccpb.KeyValue) error {
	if clusterPair == nil {
		return nil
	}
	clusterID, generation := metastore.FindCluster([]*metapb.MetadataEntry{metastore.ConvertPair(clusterPair)})
	_, err := f.updateState(func(state *memberState) {
		if state.Lineage.ClusterID == "" {
			state.Lineage = lineage{clusterID, generation, state.EtcdClusterID}
		}
	})
	return err
}

// recordStoredLineage completes the state file of an earlier release. It must precede the start of etcd.
func (m *Member) recordStoredLineage() error {
	if state := m.state.getState(); state.MemberID != 0 && state.Lineage.ClusterID == "" {
		// inspectDisk reports a corrupt database.
		if contents, err := etcdserver.ReadStoredContents(m.state.directory, state.Checksum); err == nil {
			return m.state.recordLineage(contents.Pairs[metastore.ClusterKey])
		}
	}
	return nil
}

// recordServedLineage requires a confirmed database.
func (m *Member) recordServedLineage() error {
	if m.state.getState().Lineage.ClusterID != "" {
		return nil
	}
	result, err := m.GetEtcd().Server.KV().Range(context.Background(), []byte(metastore.ClusterKey), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return err
	}
	return m.state.recordLineage(result.KVs[0])
}

// compareLineage marks the data as superseded, and restarts the node, if peer knows a later generation.
func (m *Member) compareLineage(peer *metapb.MemberStatus) error {
	later := peer.GetLineage()
	if !m.state.getLastState().Lineage.precedes(later) {
		return nil
	}
	m.service.isRestarting.Store(true)
	_, err := m.state.updateState(func(state *memberState) {
		state.Lineage, state.IsSuperseded = lineage{later.ClusterId, later.Generation, later.EtcdClusterId}, true
	})
	// The restart also ends a member whose disk has refused the mark.
	m.config.RequestRestart(fmt.Errorf("%w: node %s knows generation %d", errSuperseded, peer.Name, later.Generation))
	return errors.Join(errSuperseded, err)
}

// watchLineages runs in every state of the member, until ctx ends.
func (m *Member) watchLineages(ctx context.Context) {
	for wait.Sleep(ctx, lineageCheckInterval) == nil {
		m.service.offers.removeExpired(time.Now())
		endpoints := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.config.Endpoints, m.state.getLastState().PeerEndpoints))))
		statuses, _ := m.peers.getStatuses(ctx, endpoints)
		for _, peer := range append(statuses, m.service.offers.listLineages()...) {
			if m.compareLineage(peer) != nil {
				return
			}
		}
	}
}

func (m *Member) getRecoveredDirectory() string { return m.config.Etcd.Directory + ".recovered" }

// prepareRecoveredData durably creates the directory that adoptRecoveredData puts in place of the member's own.
func (m *Member) prepareRecoveredData(request *metapb.InstallMetadataRequest) error {
	config := m.config.Etcd
	config.Directory = m.getRecoveredDirectory() + ".tmp"
	if err := os.RemoveAll(config.Directory); err != nil {
		return err
	}
	pairs := make([]*mvccpb.KeyValue, len(request.Entries))
	for index, entry := range request.Entries {
		revision := request.FirstRevision + int64(index)
		pairs[index] = &mvccpb.KeyValue{Key: []byte(entry.Key), Value: entry.Value, CreateRevision: revision, ModRevision: revision, Version: entry.Version}
	}
	etcdClusterID, memberID, err := etcdserver.CreateCluster(config, pairs)
	if err != nil {
		return err
	}
	if err := writeState(config.Directory, memberState{
		FormatVersion: stateFormatVersion, EtcdClusterID: etcdClusterID, MemberID: memberID, PeerIDs: map[string]uint64{},
		Lineage: lineage{request.ClusterId, request.FirstRevision, etcdClusterID},
	}); err != nil {
		return err
	}
	return replaceDirectory(config.Directory, m.getRecoveredDirectory())
}

// adoptRecoveredData completes a recovery at the next start, also after a crash in between.
func (m *Member) adoptRecoveredData() error {
	if !etcdserver.HasData(m.getRecoveredDirectory()) {
		return nil
	}
	m.config.Logger.Warn("starting a new etcd cluster with the recovered metadata")
	if etcdserver.HasData(m.state.directory) {
		if err := replaceDirectory(m.state.directory, m.getQuarantineDirectory()); err != nil {
			return err
		}
	}
	return replaceDirectory(m.getRecoveredDirectory(), m.state.directory)
}
