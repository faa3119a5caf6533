package group

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage is a group's storage as Raft sees it. Raft has no error path for a failed read and would end the process
// with a panic, so raftStorage raises a readFailure instead, which the worker turns into an orderly stop.
type raftStorage struct {
	raft.Storage
	group *Group
}

type readFailure struct {
	group *Group
	err   error
}

// Entries implements raft.Storage.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Storage.Entries(low, high, maxSize)
	s.raiseFailure(err)
	return entries, err
}

// Snapshot implements raft.Storage.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	snapshot, err := s.Storage.Snapshot()
	s.raiseFailure(err)
	return snapshot, err
}

func (s raftStorage) raiseFailure(err error) {
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) && !errors.Is(err, raft.ErrSnapshotTemporarilyUnavailable) {
		panic(readFailure{s.group, err})
	}
}

// abortOnReadFailure must be deferred by RunRound. It discards the rest of the round's tasks, because the node stops.
func abortOnReadFailure() {
	switch recovered := recover().(type) {
	case nil:
	case readFailure:
		recovered.group.abort(recovered.err)
	default:
		panic(recovered)
	}
}
