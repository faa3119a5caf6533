package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

const (
	// absentPeerGracePeriod is how long a starting node waits for every peer to confirm its sync counter,
	// and for a quorum that can replace suspect data.
	absentPeerGracePeriod = 5 * time.Second
	// maxUnfinishedStartCount ends a crash loop on corruption that VerifyData does not find.
	maxUnfinishedStartCount = 2
)

// diskCondition decides how a node starts.
type diskCondition int

const (
	// diskIntact data is used.
	diskIntact diskCondition = iota
	// diskSuspect data is replaced if the other members have a quorum, and used otherwise.
	diskSuspect
	// diskUnusable data is never used. The node waits until the other members have a quorum.
	diskUnusable
	// diskEmpty is like diskUnusable, but bootstrap may also create a cluster on it.
	diskEmpty
)

// inspectDisk classifies the local data before etcd can vote with it. The reason is nil for diskIntact.
func (m *Member) inspectDisk(ctx context.Context) (condition diskCondition, reason error) {
	directory, state := m.config.Etcd.Directory, m.state.getState()
	if !etcdserver.HasData(directory) {
		if _, err := os.Stat(m.getQuarantineDirectory()); err == nil || state.MemberID != 0 {
			return diskUnusable, errors.New("the etcd log is missing")
		}
		return diskEmpty, errors.New("the data directory is empty")
	}
	lastIndex, err := etcdserver.VerifyData(directory)
	if err != nil {
		return diskUnusable, err
	}
	if state.MemberID == 0 {
		return diskSuspect, fmt.Errorf("%s gives no member ID, although the etcd log exists", stateFileName)
	}
	if announced := m.readAnnouncedCounter(ctx, state); announced > state.SyncCounter {
		return diskUnusable, fmt.Errorf("the disk is old: its sync counter is %d, but this member has announced %d", state.SyncCounter, announced)
	}
	// Not a proof: a follower can apply a committed entry just before it has stored it.
	if lastIndex < state.AppliedIndex {
		return diskSuspect, fmt.Errorf("the etcd log ends at index %d, but index %d was applied", lastIndex, state.AppliedIndex)
	}
	if state.UnfinishedStartCount >= maxUnfinishedStartCount {
		return diskSuspect, fmt.Errorf("%d starts in a row did not finish", state.UnfinishedStartCount)
	}
	return diskIntact, nil
}

// readAnnouncedCounter returns the highest sync counter of this member that its peers have recorded. It
// waits until all have answered, one proves the disk old, or the grace period ends. It leaves absent peers to checkDiskWithLatePeers.
func (m *Member) readAnnouncedCounter(ctx context.Context, state memberState) (highest uint64) {
	ctx, cancel := context.WithTimeout(ctx, absentPeerGracePeriod)
	defer cancel()
	absentEndpoints := state.PeerEndpoints
	err := pollUntilSuccess(ctx, func() error {
		endpoints := absentEndpoints
		recorded, err := m.peers.exchangeCounter(ctx, endpoints, &metapb.SyncCounter{MemberId: state.MemberID})
		absentEndpoints = nil
		for index, counter := range recorded {
			if highest = max(highest, counter.GetValue()); counter == nil {
				absentEndpoints = append(absentEndpoints, endpoints[index])
			}
		}
		if highest > state.SyncCounter {
			return nil
		}
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		_, storeErr := m.state.updateState(func(state *memberState) {
			for _, endpoint := range absentEndpoints {
				if _, exists := state.UnconfirmedCounters[endpoint]; !exists {
					state.UnconfirmedCounters[endpoint] = state.SyncCounter
				}
			}
		})
		m.config.Logger.Warn("starting although a meta node has not confirmed that this disk is current", "error", errors.Join(err, storeErr))
	}
	return highest
}

// checkDiskWithLatePeers reports a disk that was old at a start for which a peer was absent. It does not discard
// the disk, which may since have become one of only two with the latest changes.
func (m *Member) checkDiskWithLatePeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	state := m.state.getState()
	endpoints := slices.Collect(maps.Keys(state.UnconfirmedCounters))
	recorded, _ := m.peers.exchangeCounter(ctx, endpoints, &metapb.SyncCounter{MemberId: state.MemberID})
	for index, endpoint := range endpoints {
		if recorded[index] == nil {
			continue
		}
		if startCounter := state.UnconfirmedCounters[endpoint]; recorded[index].Value > startCounter {
			m.config.Logger.Error("this node started from an old disk while this peer was down; metadata changes may be lost",
				"peer", endpoint, "sync_counter", startCounter, "recorded_sync_counter", recorded[index].Value)
		}
		if _, err := m.state.updateState(func(state *memberState) { delete(state.UnconfirmedCounters, endpoint) }); err != nil {
			return err
		}
		m.confirmedCounter = nil
	}
	return nil
}
