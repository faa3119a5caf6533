package logstore

import (
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// entryOverhead bounds what protobuf adds to an entry's body, so Entries never exceeds its maxSize.
const entryOverhead = 32

// HardState is pb.HardState as a comparable value.
type HardState struct {
	Term, Vote, Commit uint64
}

// Group is the durable state of one replica of a Raft group. Its methods may be called
// concurrently, and none holds a lock while it reads the disk.
type Group struct {
	store     *Store
	key       uint64
	id        shard.GroupID
	replicaID uint64

	// Only the encode functions of wal.Log.Append, which are serialized, access these fields.
	// latestState is the last HardState passed to Append, and queuedState the last one encoded.
	latestState, queuedState HardState
	// isDeletionQueued suppresses all later records, from which recovery would recreate the group.
	isDeletionQueued bool

	// mutex guards the applied state below. It is acquired after Store.mutex.
	mutex     sync.RWMutex
	hardState HardState
	// snapshot holds the term and the encoding of the snapshot at snapshotIndex.
	snapshotIndex uint64
	snapshot      entrySlot
	// initialSnapshot is the encoded snapshot of CreateGroup until its record is durable.
	initialSnapshot []byte
	// entries is empty or starts at snapshotIndex+1.
	entries entryIndex
}

var _ raft.Storage = (*Group)(nil)

// ID returns the name of the Raft group.
func (g *Group) ID() shard.GroupID { return g.id }

// ReplicaID returns this replica's Raft node ID.
func (g *Group) ReplicaID() uint64 { return g.replicaID }

// InitialState implements raft.Storage. The ConfState is that of the snapshot. The commit index is
// at least the snapshot's index, but may be lower than it was before a restart.
func (g *Group) InitialState() (*pb.HardState, *pb.ConfState, error) {
	snapshot, err := g.Snapshot()
	if err != nil {
		return nil, nil, err
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return &pb.HardState{
		Term:   new(max(g.hardState.Term, g.snapshot.term)),
		Vote:   new(g.hardState.Vote),
		Commit: new(max(g.hardState.Commit, g.snapshotIndex)),
	}, snapshot.GetMetadata().GetConfState(), nil
}

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.snapshotIndex + 1, nil
}

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.getLastIndexLocked(), nil
}

func (g *Group) getLastIndexLocked() uint64 { return g.snapshotIndex + uint64(len(g.entries.slots)) }

// Term implements raft.Storage.
func (g *Group) Term(index uint64) (uint64, error) {
	slot, err := g.getSlot(index)
	return slot.term, err
}

// getSlot returns the slot of the snapshot or the entry at index.
func (g *Group) getSlot(index uint64) (entrySlot, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	switch {
	case index < g.snapshotIndex:
		return entrySlot{}, raft.ErrCompacted
	case index == g.snapshotIndex:
		return g.snapshot, nil
	case index > g.getLastIndexLocked():
		return entrySlot{}, raft.ErrUnavailable
	}
	return g.entries.getSlot(index), nil
}

// isCurrent reports whether slot is still the snapshot or the entry at index.
func (g *Group) isCurrent(index uint64, slot entrySlot) bool {
	current, err := g.getSlot(index)
	return err == nil && current == slot
}

// readBody returns isStale if the read failed because slot was moved or removed meanwhile.
// Any other failure fails the store.
func (g *Group) readBody(index uint64, slot entrySlot) (body []byte, isStale bool, err error) {
	if body, err = g.store.log.Read(slot.body); err == nil {
		return body, false, nil
	}
	if !g.isCurrent(index, slot) {
		return nil, true, nil
	}
	err = fmt.Errorf("read index %d of group %v: %w", index, g.id, err)
	g.store.log.Fail(err)
	return nil, false, err
}

// Entries implements raft.Storage. The Data of a recent entry aliases a write buffer of 2 MiB or
// more, so a caller that retains it for long must clone it.
func (g *Group) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	for {
		slots, err := g.copySlots(low, high, maxSize)
		if err != nil {
			return nil, err
		}
		if entries, isStale, err := g.readEntries(low, slots); !isStale {
			return entries, err
		}
	}
}

func (g *Group) copySlots(low, high, maxSize uint64) ([]entrySlot, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if low <= g.snapshotIndex {
		return nil, raft.ErrCompacted
	}
	if low > high || high > g.getLastIndexLocked()+1 {
		return nil, raft.ErrUnavailable
	}
	slots := g.entries.slots[low-g.snapshotIndex-1 : high-g.snapshotIndex-1]
	var size uint64
	for count, slot := range slots {
		if size += uint64(slot.body.Size) + entryOverhead; size > maxSize && count > 0 {
			return slices.Clone(slots[:count]), nil
		}
	}
	return slices.Clone(slots), nil
}

func (g *Group) readEntries(low uint64, slots []entrySlot) (entries []*pb.Entry, isStale bool, err error) {
	g.store.log.Prefetch(len(slots), func(index int) wal.Span { return slots[index].body })
	// One allocation holds all entries and the values that their pointer fields refer to.
	values := make([]struct {
		entry       pb.Entry
		index, term uint64
		entryType   pb.EntryType
	}, len(slots))
	entries = make([]*pb.Entry, len(slots))
	for offset, slot := range slots {
		value := &values[offset]
		value.index, value.term = low+uint64(offset), slot.term
		body, isStale, err := g.readBody(value.index, slot)
		if isStale || err != nil {
			return nil, isStale, err
		}
		value.entryType = pb.EntryType(body[0])
		value.entry.Index, value.entry.Term, value.entry.Type = &value.index, &value.term, &value.entryType
		if len(body) > 1 {
			value.entry.Data = body[1:]
		}
		entries[offset] = &value.entry
	}
	return entries, false, nil
}

// Snapshot implements raft.Storage. It reads the snapshot from the WAL, and the caller owns the result.
func (g *Group) Snapshot() (*pb.Snapshot, error) {
	body, err := g.readSnapshotBody()
	if err != nil {
		return nil, err
	}
	snapshot := &pb.Snapshot{}
	if err := proto.Unmarshal(body, snapshot); err != nil {
		return nil, fmt.Errorf("%w: snapshot of group %v: %w", ErrCorrupt, g.id, err)
	}
	return pb.EnsureSnapshot(snapshot), nil
}

func (g *Group) readSnapshotBody() ([]byte, error) {
	for {
		g.mutex.RLock()
		index, slot, initialSnapshot := g.snapshotIndex, g.snapshot, g.initialSnapshot
		g.mutex.RUnlock()
		if initialSnapshot != nil {
			return initialSnapshot, nil
		}
		if slot.body.File == 0 {
			return nil, raft.ErrSnapshotTemporarilyUnavailable // The group is deleted.
		}
		if body, isStale, err := g.readBody(index, slot); !isStale {
			return body, err
		}
	}
}
