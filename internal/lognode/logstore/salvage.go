package logstore

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// SalvagedGroup is the readable part of one replica in a WAL that may be corrupted. Its log can have holes, but every
// entry at or below GetCommitIndex is the committed one. It is immutable.
type SalvagedGroup struct {
	group *Group
	log   *wal.Salvaged
}

// salvageReplay applies the intact frames of a WAL.
type salvageReplay struct {
	store *Store
	// unconfirmed holds the groups whose uncommitted entries a lost frame may have replaced.
	unconfirmed map[uint64]*Group
	// namedKeys holds the groups that have had a kindGroupID record.
	namedKeys map[uint64]bool
}

// Salvage reads the groups of the WAL in directory without modifying it. It omits a group that no intact record names.
func Salvage(directory string) (map[shard.GroupID]SalvagedGroup, error) {
	replay := salvageReplay{store: &Store{groupsByKey: map[uint64]*Group{}, liveBytesByFile: map[uint32]int64{}, isRecovering: true}, namedKeys: map[uint64]bool{}}
	log, err := wal.Salvage(directory, replay.applyPayload, func() { replay.unconfirmed = maps.Clone(replay.store.groupsByKey) })
	if err != nil {
		return nil, err
	}
	groups := map[shard.GroupID]SalvagedGroup{}
	// If a deletion is lost, the later of a group's two replicas has the higher key.
	for _, key := range slices.Sorted(maps.Keys(replay.store.groupsByKey)) {
		if group := replay.store.groupsByKey[key]; key != metadataKey && (group.snapshot.body.File != 0 || replay.namedKeys[key]) {
			groups[group.id] = SalvagedGroup{group, log}
		}
	}
	return groups, nil
}

func (r *salvageReplay) applyPayload(payload []byte, start wal.Location) error {
	return r.store.visitRecords(payload, start, func(group *Group, record *walRecord) error {
		if record.kind == kindGroupID {
			group.id, r.namedKeys[group.key] = record.groupID, true
		}
		if r.unconfirmed[group.key] != nil && (record.kind == kindEntry || record.kind == kindHardState) {
			delete(r.unconfirmed, group.key)
			// Only the leader of a later term than the last entry's can have replaced entries.
			if max(record.term, record.hardState.Term) != group.getLastEntryTerm() {
				group.entries.removeFrom(group.hardState.Commit + 1)
			}
		}
		return group.applyRecord(record)
	})
}

func (g *Group) getLastEntryTerm() uint64 {
	if count := len(g.entries.slots); count > 0 {
		return g.entries.slots[count-1].term
	}
	return 0
}

// GetCommitIndex returns the last index that the replica knew to be committed.
func (s SalvagedGroup) GetCommitIndex() uint64 { return s.group.hardState.Commit }

// ReadSnapshot returns the snapshot that precedes the entries. It is empty if it is lost.
func (s SalvagedGroup) ReadSnapshot() (*pb.Snapshot, error) {
	if s.group.snapshot.body.File == 0 {
		return &pb.Snapshot{}, nil
	}
	body, err := s.log.Read(s.group.snapshot.body)
	if err != nil {
		return nil, err
	}
	snapshot := &pb.Snapshot{}
	return snapshot, proto.Unmarshal(body, snapshot)
}

// VisitEntries visits the readable entries in index order, until visit fails.
func (s SalvagedGroup) VisitEntries(visit func(*pb.Entry) error) error {
	for offset, slot := range s.group.entries.slots {
		if slot == (entrySlot{}) {
			continue
		}
		body, err := s.log.Read(slot.body)
		if err != nil {
			return err
		}
		entry := &pb.Entry{Index: new(s.group.entries.first + uint64(offset)), Term: new(slot.term), Type: new(pb.EntryType(body[0])), Data: body[1:]}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
