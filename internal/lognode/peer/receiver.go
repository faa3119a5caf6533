package peer

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// Receiver is the state of one incoming Replicate call.
type Receiver struct {
	Host     *group.Host
	Counters *diskcheck.Counters
	// snapshot holds the chunks received since the last MsgSnap.
	snapshot []byte
}

// HandleBatch records the sender's sync counter and revocations, and passes each message of a known group to addTask.
func (r *Receiver) HandleBatch(batch *peerpb.MessageBatch, addTask func(task group.ReceivedMessage, size int)) error {
	if len(batch.SnapshotChunk) > 0 {
		r.snapshot = append(r.snapshot, batch.SnapshotChunk...)
		return nil
	}
	sender := r.Host.Peers.Get(batch.Sender)
	r.Counters.Record(sender.GetName(), batch.SyncCounter)
	r.Counters.RecordRevocations(batch.RevokedExclusions)
	for _, encoded := range batch.Messages {
		if len(batch.EntryData) < len(encoded.Entries) {
			return fmt.Errorf("message has %d entries, but entry_data has %d left", len(encoded.Entries), len(batch.EntryData))
		}
		message := decodeMessage(encoded, batch.EntryData)
		batch.EntryData = batch.EntryData[len(encoded.Entries):]
		if message.GetType() == raftpb.MsgSnap {
			message.Snapshot = &raftpb.Snapshot{}
			if err := proto.Unmarshal(r.snapshot, message.Snapshot); err != nil {
				return fmt.Errorf("decode snapshot of %d bytes: %w", len(r.snapshot), err)
			}
			r.snapshot = nil
		}
		id := shard.GroupID{Collection: encoded.CollectionId, Index: encoded.Group}
		if task, isKnown := r.Host.RouteMessage(sender, group.Message{GroupID: id, Raft: message}); isKnown {
			addTask(task, group.GetPayloadSize(message))
		}
	}
	return nil
}

// decodeMessage returns a message whose optional fields point into m.
func decodeMessage(m *peerpb.Message, entryData [][]byte) *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), To: &m.To, From: &m.From, Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
		Entries: make([]*raftpb.Entry, len(m.Entries)),
	}
	for index, entry := range m.Entries {
		message.Entries[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entryData[index]}
	}
	return message
}
