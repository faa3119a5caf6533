package logstore

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Update is the storage work of one MsgStorageAppend.
type Update struct {
	Group *Group
	// Snapshot, unless it is nil or empty, replaces the whole log before Entries are appended.
	Snapshot *pb.Snapshot
	// Entries are consecutive, and replace the stored entries at or above the first one's index.
	Entries []*pb.Entry
	// HardState is zero if it has not changed.
	HardState HardState
	// SyncsCommit writes the group's latest commit index even if nothing else has changed.
	SyncsCommit bool
}

// NewUpdate converts a MsgStorageAppend.
func NewUpdate(group *Group, message *pb.Message) Update {
	return Update{
		Group:     group,
		Snapshot:  message.GetSnapshot(),
		Entries:   message.GetEntries(),
		HardState: HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()},
	}
}

// Append queues updates as one atomic write, and retains none of its arguments' memory. A change of
// only the commit index performs no I/O: it is written with the group's next record.
//
// done, which may be nil, runs in call order once the updates are durable and readable. It runs on
// the writer goroutine, so it must not block or call a method that writes to the store.
func (s *Store) Append(updates []Update, done func(error)) {
	metadata := s.metadata.Load()
	maxSize := getMaxSnapshotRecordsSize(metadata.data)
	var snapshotBodies map[int][]byte // by index in updates
	for index := range updates {
		update := &updates[index]
		maxSize += 2 * maxRecordOverhead
		for _, entry := range update.Entries {
			maxSize += maxRecordOverhead + len(entry.GetData())
		}
		if !raft.IsEmptySnap(update.Snapshot) {
			if snapshotBodies == nil {
				snapshotBodies = map[int][]byte{}
			}
			snapshotBodies[index] = encodeSnapshot(update.Snapshot)
			maxSize += getMaxSnapshotRecordsSize(snapshotBodies[index])
		}
	}
	s.log.Append(maxSize, func(buffer []byte) []byte {
		for index := range updates {
			buffer = updates[index].appendRecords(buffer, snapshotBodies[index])
		}
		if len(buffer) > 0 {
			buffer = s.appendMetadata(buffer, metadata)
		}
		return buffer
	}, done)
}

func (u *Update) appendRecords(buffer, snapshotBody []byte) []byte {
	g := u.Group
	if g.isDeletionQueued {
		return buffer
	}
	if u.HardState != (HardState{}) {
		g.latestState = u.HardState
	}
	if snapshotBody != nil {
		buffer = g.appendQueuedSnapshot(buffer, kindReset, u.Snapshot.GetMetadata(), snapshotBody)
	}
	if len(u.Entries) > 0 {
		buffer = appendGroupIDRecord(buffer, g)
	}
	for _, entry := range u.Entries {
		buffer = appendEntryRecord(buffer, g.key, entry)
	}
	mustSync := u.SyncsCommit || len(u.Entries) > 0 || g.latestState.Term != g.queuedState.Term || g.latestState.Vote != g.queuedState.Vote
	if mustSync && g.latestState != g.queuedState {
		g.queuedState = g.latestState
		buffer = appendHardStateRecord(buffer, g.key, g.queuedState)
	}
	return buffer
}

// Truncate queues a snapshot at index, which must be applied, with the state machine's data as of
// that index. Once it is durable, the entries at or below index are deleted. Truncate does nothing if
// index is not above the current snapshot's index.
func (g *Group) Truncate(index uint64, confState *pb.ConfState, data []byte) error {
	term, err := g.Term(index)
	if firstIndex, _ := g.FirstIndex(); index < firstIndex {
		return nil
	}
	if err != nil {
		return fmt.Errorf("truncate group %v at index %d: %w", g.id, index, err)
	}
	snapshot := &pb.Snapshot{Data: data, Metadata: &pb.SnapshotMetadata{ConfState: confState, Index: &index, Term: &term}}
	body := encodeSnapshot(snapshot)
	g.store.log.Append(getMaxSnapshotRecordsSize(body), func(buffer []byte) []byte {
		if g.isDeletionQueued {
			return buffer
		}
		return g.appendQueuedSnapshot(buffer, kindTruncate, snapshot.GetMetadata(), body)
	}, nil)
	return g.store.Err()
}

func (g *Group) appendDeletion(buffer []byte) []byte {
	g.isDeletionQueued = true
	return appendRecordHeader(buffer, kindDelete, g.key)
}

func (g *Group) appendQueuedSnapshot(buffer []byte, kind recordKind, metadata *pb.SnapshotMetadata, body []byte) []byte {
	g.queuedState = g.latestState
	return appendSnapshotRecords(buffer, kind, g, metadata.GetIndex(), metadata.GetTerm(), body, g.queuedState)
}

func getMaxSnapshotRecordsSize(body []byte) int { return 2*maxRecordOverhead + len(body) }

// encodeSnapshot returns a non-nil slice, also for a nil snapshot.
func encodeSnapshot(snapshot *pb.Snapshot) []byte {
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, snapshot)
	if err != nil {
		panic(fmt.Sprintf("logstore: marshal a snapshot, which has no required or string field: %v", err))
	}
	return body
}
