package logstore

import (
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// typicalRecordOverhead is added to the size of each body in the space accounting.
const typicalRecordOverhead = 16

// applyPayload is the only path that changes the applied state, both in recovery and afterwards.
func (s *Store) applyPayload(payload []byte, start wal.Location) error {
	return s.visitRecords(payload, start, (*Group).applyRecord)
}

func (s *Store) visitRecords(payload []byte, start wal.Location, visit func(*Group, *walRecord) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The record escapes through visit, so one is reused.
	var record walRecord
	for decoder := (recordDecoder{payload: payload, start: start}); decoder.hasNext(); {
		var err error
		if record, err = decoder.decodeRecord(); err != nil {
			return err
		}
		group := s.groupsByKey[record.key]
		if group == nil {
			// Recovery may first meet a group in any kind of record, if older files were released.
			group = &Group{store: s, key: record.key}
			s.groupsByKey[record.key] = group
			s.lastKey = max(s.lastKey, record.key)
		}
		if err := visit(group, &record); err != nil {
			return err
		}
	}
	return nil
}

// applyRecord requires Store.mutex.
func (g *Group) applyRecord(record *walRecord) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	slot := entrySlot{term: record.term, body: record.body}
	switch record.kind {
	case kindHardState:
		g.hardState = record.hardState
	case kindEntry:
		if next := g.getLastIndexLocked() + 1; !g.store.isRecovering && (record.index <= g.snapshotIndex || record.index > next) {
			return fmt.Errorf("group %v: appended index %d is outside (%d, %d]", g.id, record.index, g.snapshotIndex, next)
		}
		g.accountEntries(-1, g.entries.removeFrom(record.index)...)
		g.replaceEntry(record.index, slot)
	case kindCopiedEntry:
		g.replaceEntry(record.index, slot)
	case kindTruncate, kindReset:
		if record.kind == kindReset {
			g.accountEntries(-1, g.entries.removeFrom(0)...)
		} else if record.index < g.snapshotIndex {
			return nil // A later snapshot was queued first.
		}
		if g.store.isRecovering {
			g.id, g.replicaID = record.groupID, record.replicaID
		}
		g.replaceSnapshot(record.index, slot)
	case kindDelete:
		// Concurrent readers find every entry compacted.
		lastIndex := g.getLastIndexLocked()
		g.accountEntries(-1, g.entries.removeFrom(0)...)
		g.replaceSnapshot(lastIndex, entrySlot{})
		delete(g.store.groupsByKey, g.key)
	}
	return nil
}

func (g *Group) replaceEntry(index uint64, slot entrySlot) {
	g.accountEntries(-1, g.entries.getSlot(index))
	g.accountEntries(+1, slot)
	g.entries.setSlot(index, slot)
}

func (g *Group) replaceSnapshot(index uint64, slot entrySlot) {
	g.accountEntries(-1, g.entries.removeBelow(index+1)...)
	g.accountBytes(-1, g.snapshot)
	g.accountBytes(+1, slot)
	g.snapshotIndex, g.snapshot, g.initialSnapshot = index, slot, nil
}

func (g *Group) accountEntries(sign int64, slots ...entrySlot) {
	if count := g.accountBytes(sign, slots...); count > 0 {
		g.store.entryCount.Add(sign * count)
	}
}

// accountBytes adds (sign +1) or subtracts (sign -1) the nonzero slots, and returns their count.
func (g *Group) accountBytes(sign int64, slots ...entrySlot) (count int64) {
	var total int64
	for _, slot := range slots {
		if slot.body.File != 0 {
			size := sign * (int64(slot.body.Size) + typicalRecordOverhead)
			g.store.liveBytesByFile[slot.body.File] += size
			total += size
			count++
		}
	}
	if count > 0 {
		g.store.liveBytes.Add(total)
	}
	return count
}

// finishRecovery checks that the replayed records form complete groups.
func (s *Store) finishRecovery() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRecovering = false
	for key, group := range s.groupsByKey {
		if key == metadataKey {
			continue
		}
		// A live group's snapshot is never released, so these are the last records of a deleted group.
		if group.snapshot.body.File == 0 {
			group.accountEntries(-1, group.entries.slots...)
			delete(s.groupsByKey, key)
			continue
		}
		if !group.entries.isContiguousFrom(group.snapshotIndex+1) || group.hardState.Commit > group.getLastIndexLocked() {
			return fmt.Errorf("%w: group %v lacks entries after its snapshot at index %d", ErrCorrupt, group.id, group.snapshotIndex)
		}
		if s.groupsByID[group.id] != nil {
			return fmt.Errorf("%w: group %v has two replicas", ErrCorrupt, group.id)
		}
		group.latestState, group.queuedState = group.hardState, group.hardState
		s.groupsByID[group.id] = group
	}
	return nil
}
