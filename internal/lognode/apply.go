package lognode

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// holdsRecords distinguishes data entries from configuration changes and a new leader's empty entry.
func holdsRecords(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0
}

// applyEntry applies one committed entry.
func (g *group) applyEntry(entry *raftpb.Entry) error {
	g.appliedIndex = entry.GetIndex()
	if holdsRecords(entry) {
		if err := g.applyRecords(entry.Data); err != nil {
			return err
		}
		g.acknowledgeBatch()
	} else if entry.GetType() == raftpb.EntryConfChange {
		if err := g.applyMembershipChange(entry.Data); err != nil {
			return err
		}
	}
	if g.role == raft.StateLeader && !g.isServing() && entry.GetTerm() == g.term.Load() && !g.collection.frozen.Load() {
		g.beginLeadership()
	}
	if g.appliedBytes-g.getLastMark().appliedBytes >= g.getMarkBytes() {
		g.addMark()
	}
	return nil
}

func (g *group) applyRecords(data []byte) error {
	logTime, records, err := decodeEntry(data, g.worker.decodedRecords)
	if err != nil {
		return err
	}
	if !g.isServing() {
		g.clock = logClock{logTime: logTime, observedAt: g.worker.now}
	}
	previousBytes, retryEntryChange := g.appliedBytes, int64(0)
	for index := range records {
		if err := g.applyRecord(&records[index], logTime); err != nil {
			return err
		}
		retryEntryChange += g.getShard(records[index].shardIndex).takeRetryEntryChange()
	}
	g.addRetryEntries(retryEntryChange)
	g.addBacklogBytes(g.appliedBytes - previousBytes)
	g.worker.decodedRecords = resetSlice(records)
	return nil
}

func (g *group) applyRecord(r *positionedRecord, logTime time.Duration) error {
	slot := g.getShardSlot(r.shardIndex)
	if slot >= len(g.shards) || g.shards[slot].id.Index != r.shardIndex {
		return fmt.Errorf("shard %d does not belong to the group", r.shardIndex)
	}
	s := g.shards[slot]
	if r.firstPosition != s.head+1 {
		return fmt.Errorf("record of shard %d starts at position %d, expected %d", r.shardIndex, r.firstPosition, s.head+1)
	}
	// A leader inserted its writes when it proposed them, but must still commit their claims.
	if position := s.head; position >= s.retries.GetLastPosition() || r.HasClaims() && g.isServing() {
		for index := range r.WriteCount() {
			header, rowCount := r.GetWrite(index)
			if position += uint64(rowCount); rowCount == 0 {
				g.applyClaim(s, &header, logTime)
			} else {
				s.retries.Insert(&header, position, logTime)
			}
		}
	}
	s.head = r.getLastPosition()
	size := int64(len(r.Bytes()))
	s.appliedBytes += size
	s.backlogBytes += size
	g.appliedBytes += size
	g.publishRecord(s, r)
	return nil
}
