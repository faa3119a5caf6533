package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// absentPeerGracePeriod is how long a starting node waits for a quorum that can replace suspect data.
const absentPeerGracePeriod = 5 * time.Second

// diskCondition decides how a node starts.
type diskCondition int

const (
	// diskIntact data is used.
	diskIntact diskCondition = iota
	// diskSuspect data is replaced if the other members have a quorum, and used otherwise: waitForWitnesses has found it safe to vote with.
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
	if state.IsSuperseded {
		return diskUnusable, errSuperseded
	}
	if state.LaterMemberID != 0 {
		return diskUnusable, newLaterMemberError(state.LaterMemberID)
	}
	lastEntry, err := etcdserver.VerifyData(directory, state.Checksum)
	if err != nil {
		return diskUnusable, err
	}
	removedIDs, err := etcdserver.ReadRemovedMemberIDs(directory)
	if err != nil {
		return diskUnusable, err
	}
	announced, acknowledgedIndex := m.waitForWitnesses(ctx, lastEntry, removedIDs...)
	if announced > state.SyncCounter {
		return diskUnusable, fmt.Errorf("the disk is old: its sync counter is %d, but this member has announced %d", state.SyncCounter, announced)
	}
	if state.MemberID == 0 {
		return diskSuspect, fmt.Errorf("%s gives no member ID, although the etcd log exists", stateFileName)
	}
	// No sync counter covers the last entries yet, but etcd would panic at the leader's first heartbeat.
	if lastEntry.Index < acknowledgedIndex {
		return diskSuspect, fmt.Errorf("the etcd log ends at index %d, but this member has acknowledged %d", lastEntry.Index, acknowledgedIndex)
	}
	// Not a proof: a follower can apply a committed entry just before it has stored it.
	if lastEntry.Index < state.AppliedIndex {
		return diskSuspect, fmt.Errorf("the etcd log ends at index %d, but index %d was applied", lastEntry.Index, state.AppliedIndex)
	}
	peerURLs := maps.Clone(state.PeerURLs)
	maps.DeleteFunc(peerURLs, func(id uint64, _ string) bool { return slices.Contains(removedIDs, id) })
	if err := etcdserver.CheckMembersAndLeases(directory, peerURLs); err != nil {
		return diskSuspect, err
	}
	if state.CrashedStartCount >= maxCrashedStartCount {
		return diskSuspect, fmt.Errorf("etcd has crashed in %d starts in a row", state.CrashedStartCount)
	}
	return diskIntact, nil
}

func newLaterMemberError(memberID uint64) error {
	return fmt.Errorf("the disk is old, because it lacks member %x", memberID)
}
