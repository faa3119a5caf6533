package membership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	stateFileName      = "member.json"
	stateFormatVersion = 1
	crcFieldPrefix     = `,"file_crc":`
	// hungWriteDuration allows each of a write's two syncs more than the 7 s after which etcd fails a request.
	hungWriteDuration = 15 * time.Second
)

// memberState is stored inside etcd's directory, so that an old copy of one is an old copy of both.
type memberState struct {
	FormatVersion int    `json:"format_version"`
	EtcdClusterID uint64 `json:"etcd_cluster_id"`
	MemberID      uint64 `json:"member_id"`
	// SyncCounter increases after each change of Term, AppliedIndex or the absences. It is announced only once durable.
	SyncCounter  uint64 `json:"sync_counter"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// CrashedStartCount counts the starts since the member last served in which etcd panicked or refused its data.
	CrashedStartCount int `json:"crashed_start_count"`
	// PeerEndpoints are the client addresses of the other members.
	PeerEndpoints []string `json:"peer_endpoints"`
	// PeerIDs holds the member ID at each of PeerEndpoints. It is nil if a release that records no AbsentPeers ran last.
	PeerIDs map[string]uint64 `json:"peer_ids"`
	// PeerURLs holds the peer URL of each member, including this one, by member ID.
	PeerURLs map[uint64]string `json:"peer_urls"`
	// PeerCounters holds the highest sync counter that each member has announced, by member ID.
	PeerCounters map[uint64]uint64 `json:"peer_counters"`
	// LearnerEndpoints are those of PeerEndpoints that do not vote.
	LearnerEndpoints []string `json:"learner_endpoints"`
	// AbsentPeers holds, by member ID, the endpoints of the voters without which a quorum has continued. A start does not wait for them.
	AbsentPeers map[uint64]string `json:"absent_peers"`
	// AbsenceLeases holds, by member ID, the absences that are not in AbsentPeers because they expire. Earlier releases ignore them.
	AbsenceLeases map[uint64]absenceLease `json:"absence_leases"`
	// ReturnedPeers holds, by member ID, the peers whose absence has ended, and the SyncCounter that the other voters must store before their readmission.
	ReturnedPeers map[uint64]uint64 `json:"returned_peers"`
	// LaterMemberID is a member that has shown this disk to be old, or zero.
	LaterMemberID uint64 `json:"later_member_id,omitempty"`
	// Lineage is that of the data, or with IsSuperseded that of the later generation which a peer, a log node or a rebuild has reported.
	Lineage      lineage `json:"lineage,omitzero"`
	IsSuperseded bool    `json:"is_superseded,omitempty"`
	// Checksum describes the database, whose values have no checksums of their own.
	Checksum etcdserver.Checksum `json:"checksum"`
}

// getLatestEtcdClusterID returns the ID of the only etcd cluster in which this node may be a member, or zero.
func (s memberState) getLatestEtcdClusterID() uint64 {
	if s.IsSuperseded {
		return s.Lineage.EtcdClusterID
	}
	return s.EtcdClusterID
}

func (s memberState) listVoterEndpoints() []string {
	return slices.DeleteFunc(slices.Clone(s.PeerEndpoints), func(endpoint string) bool { return slices.Contains(s.LearnerEndpoints, endpoint) })
}

func (s memberState) isAbsent(endpoint string) bool {
	return slices.Contains(slices.Collect(maps.Values(s.listAbsentPeers())), endpoint)
}

// isExcluded reports whether this member must send no Raft message to a peer.
func (s memberState) isExcluded(memberID uint64) bool {
	return s.listAbsentPeers()[memberID] != "" || s.ReturnedPeers[memberID] != 0
}

// copyForUpdate returns a state whose maps of counters and absences may be modified.
func (s memberState) copyForUpdate() memberState {
	s.FormatVersion, s.PeerCounters = stateFormatVersion, maps.Collect(maps.All(s.PeerCounters))
	s.AbsentPeers, s.ReturnedPeers = maps.Collect(maps.All(s.AbsentPeers)), maps.Collect(maps.All(s.ReturnedPeers))
	s.AbsenceLeases = maps.Collect(maps.All(s.AbsenceLeases))
	return s
}

// stateFile is the durable memberState. It is safe for concurrent use.
type stateFile struct {
	directory string

	mutex sync.Mutex
	state memberState
	// writeStartTime is nil unless a write is in progress.
	writeStartTime atomic.Pointer[time.Time]
	// lastState is a copy of state that is read without the mutex. It is nil before the first load or write.
	lastState atomic.Pointer[memberState]
}

// isHung does not wait for a write.
func (f *stateFile) isHung() bool {
	startTime := f.writeStartTime.Load()
	return startTime != nil && time.Since(*startTime) > hungWriteDuration
}

// getDurableState is getState, but returns the last durable state without waiting for a hung write.
func (f *stateFile) getDurableState() (state memberState, isHung bool) {
	if f.isHung() {
		return f.getLastState(), true
	}
	return f.getState(), false
}

// getLastState returns the last durable state without waiting for any write.
func (f *stateFile) getLastState() memberState {
	if last := f.lastState.Load(); last != nil {
		return *last
	}
	return memberState{}
}

// setState requires the mutex.
func (f *stateFile) setState(state memberState) {
	f.state = state
	f.lastState.Store(&state)
}

// load reads the file. A missing or corrupt file gives the zero state, whose MemberID is 0.
func (f *stateFile) load() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := disk.RemoveSpare(filepath.Join(f.directory, stateFileName)); err != nil {
		return err
	}
	var stored memberState
	content, err := os.ReadFile(filepath.Join(f.directory, stateFileName))
	if err == nil && json.Unmarshal(content, &stored) == nil && hasValidCRC(content) {
		f.setState(stored)
	}
	if f.state.FormatVersion > stateFormatVersion {
		return fmt.Errorf("%s in %s has format_version %d, expected %d", stateFileName, f.directory, stored.FormatVersion, stateFormatVersion)
	}
	if len(f.state.AbsenceLeases) > 0 {
		resolved := f.state.copyForUpdate()
		resolved.resolveLeasesAtStart(clock.ReadBootTime())
		f.setState(resolved)
		_ = writeState(f.directory, resolved) // After a failure, the next start finds the leases again.
	}
	return nil
}

// quarantine moves the whole directory to target, replacing any earlier one, and resets the state.
func (f *stateFile) quarantine(target string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.setState(memberState{})
	return replaceDirectory(f.directory, target)
}

// replaceDirectory durably renames source to target, which it deletes first.
func replaceDirectory(source, target string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return disk.SyncDirectory(filepath.Dir(target))
}

// getState returns a state that the caller must not modify.
func (f *stateFile) getState() memberState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

// inspectState calls inspect while no update is in progress.
func (f *stateFile) inspectState(inspect func(memberState)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inspect(f.state)
}

// updateState applies modify to a copy of the state, and returns the result once it is durable.
func (f *stateFile) updateState(modify func(*memberState)) (memberState, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := f.state.copyForUpdate()
	modify(&next)
	if reflect.DeepEqual(next, f.state) {
		return next, nil
	}
	f.writeStartTime.Store(new(time.Now()))
	defer f.writeStartTime.Store(nil)
	if err := writeState(f.directory, next); err != nil {
		return memberState{}, fmt.Errorf("write %s: %w", stateFileName, err)
	}
	f.setState(next)
	return next, nil
}

func writeState(directory string, state memberState) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return disk.ReplaceFileThroughSpare(filepath.Join(directory, stateFileName), appendCRC(bytes.TrimSuffix(content, []byte("}"))))
}

// appendCRC closes the JSON object that begins with prefix, with the CRC of prefix as its last field.
func appendCRC(prefix []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d}", prefix, crcFieldPrefix, crc32.ChecksumIEEE(prefix))
}

// hasValidCRC also accepts a file without a CRC, as earlier releases write it.
func hasValidCRC(content []byte) bool {
	prefix, _, hasCRC := bytes.Cut(content, []byte(crcFieldPrefix))
	return !hasCRC || bytes.Equal(content, appendCRC(prefix))
}
