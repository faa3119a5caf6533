package lognode

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const (
	// maxPeerQueueBytes is the queue size at which messages to a peer are discarded. Raft sends them again.
	maxPeerQueueBytes = 256 << 20
	// targetBatchBytes is the size at which a batch takes no further message, and the size of a snapshot chunk.
	targetBatchBytes = 1 << 20
)

var entryDataField = findFieldNumber(&peerpb.MessageBatch{}, "entry_data")

// frameSender sends one MessageBatch.
type frameSender func(*codec.PayloadMessage) error

// groupMessage is an outgoing Raft message.
type groupMessage struct {
	groupID logstore.GroupID
	message *raftpb.Message
}

// receivedMessage is an incoming Raft message.
type receivedMessage struct {
	collection *collection
	groupID    logstore.GroupID
	sender     *peer
	message    *raftpb.Message
}

func getPayloadSize(message *raftpb.Message) int {
	size := len(message.GetSnapshot().GetData())
	for _, entry := range message.Entries {
		size += len(entry.Data)
	}
	return size
}

func (p *peer) enqueueMessages(messages []groupMessage) {
	size := len(messages) * taskOverheadBytes
	for _, queued := range messages {
		size += getPayloadSize(queued.message)
	}
	p.mutex.Lock()
	if p.queuedBytes < maxPeerQueueBytes {
		p.messages = append(p.messages, messages...)
		p.queuedBytes += size
	}
	p.mutex.Unlock()
	p.messagesQueued.Notify()
}

func (p *peer) takeMessages() []groupMessage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	messages := p.messages
	p.messages, p.queuedBytes = make([]groupMessage, 0, len(messages)), 0
	return messages
}

// sendMessages sends queued messages until the stream breaks.
func (p *peer) sendMessages(ctx context.Context, client peerpb.PeerClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.mutex.Lock()
	p.cancelReplication = cancel
	p.mutex.Unlock()
	call, err := client.Replicate(ctx)
	if err != nil {
		return err
	}
	// Without a pending receive, only the next send would notice a broken stream, and lose its messages.
	ended := make(chan error, 1)
	go func() { ended <- call.RecvMsg(&peerpb.ReplicateResponse{}) }()
	send := func(frame *codec.PayloadMessage) error { return call.SendMsg(frame) }
	for {
		select {
		case <-p.messagesQueued:
		case err := <-ended:
			return err
		}
		for messages := p.takeMessages(); len(messages) > 0; {
			if messages, err = p.sendBatch(send, messages); err != nil {
				return err
			}
		}
	}
}

// resetReplication discards the connection and the queued messages of a peer that has become unavailable.
func (p *peer) resetReplication() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelReplication()
}

// sendBatch sends a prefix of messages and returns the rest. A batch holds at most one snapshot.
func (p *peer) sendBatch(send frameSender, messages []groupMessage) ([]groupMessage, error) {
	count := 0
	for size := 0; count < len(messages) && size < targetBatchBytes; count++ {
		message := messages[count].message
		size += getPayloadSize(message) + taskOverheadBytes
		if message.Snapshot != nil {
			if err := sendSnapshotChunks(send, message.Snapshot); err != nil {
				return nil, err
			}
			size = targetBatchBytes
		}
	}
	batch := &peerpb.MessageBatch{Sender: p.node.name, SyncCounter: p.node.getSyncCounter(), Messages: make([]*peerpb.Message, count)}
	encoded := make([]peerpb.Message, count)
	frame := &codec.PayloadMessage{Header: batch, Field: entryDataField, Payloads: make([][]byte, 0, count)}
	for index := range encoded {
		for _, entry := range messages[index].message.Entries {
			frame.Payloads = append(frame.Payloads, entry.Data)
		}
		encodeMessage(&encoded[index], messages[index])
		batch.Messages[index] = &encoded[index]
	}
	return messages[count:], send(frame)
}

func sendSnapshotChunks(send frameSender, snapshot *raftpb.Snapshot) error {
	data, err := proto.Marshal(snapshot)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(data, targetBatchBytes) {
		if err := send(&codec.PayloadMessage{Header: &peerpb.MessageBatch{SnapshotChunk: chunk}}); err != nil {
			return err
		}
	}
	return nil
}

func encodeMessage(target *peerpb.Message, source groupMessage) {
	m := source.message
	target.CollectionId, target.Group = source.groupID.Collection, source.groupID.Index
	target.Type, target.To, target.From, target.Term = int32(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm()
	target.LogTerm, target.Index, target.Commit = m.GetLogTerm(), m.GetIndex(), m.GetCommit()
	target.Reject, target.RejectHint, target.Context = m.GetReject(), m.GetRejectHint(), m.Context
	target.Entries = make([]*peerpb.Entry, len(m.Entries))
	for index, entry := range m.Entries {
		target.Entries[index] = &peerpb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType())}
	}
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

// messageReceiver is the state of one Replicate call.
type messageReceiver struct {
	node     *logNode
	messages *dispatcher[receivedMessage]
	// snapshot holds the chunks received since the last MsgSnap.
	snapshot []byte
}

// Replicate implements peerpb.PeerServer.
func (s *peerServer) Replicate(call peerpb.Peer_ReplicateServer) error {
	if err := s.node.waitUntilStarted(call.Context()); err != nil {
		return err
	}
	receiver := &messageReceiver{node: s.node}
	receiver.messages = newDispatcher(s.node.workers, func(m *receivedMessage) { s.node.getWorker(m.groupID).deliverMessage(m) })
	handle := func(batch *peerpb.MessageBatch) error { return receiver.dispatchBatch(call.Context(), batch) }
	return serveStream(s.node, call.Recv, handle, nil, nil)
}

func (r *messageReceiver) dispatchBatch(ctx context.Context, batch *peerpb.MessageBatch) error {
	if len(batch.SnapshotChunk) > 0 {
		r.snapshot = append(r.snapshot, batch.SnapshotChunk...)
		return nil
	}
	sender := r.node.getPeer(batch.Sender)
	r.node.state.recordSyncCounter(sender.name, batch.SyncCounter)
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
		if c := r.node.getCollection(encoded.CollectionId); c != nil && encoded.Group < c.schema.LogGroupCount {
			id := logstore.GroupID{Collection: encoded.CollectionId, Index: encoded.Group}
			r.messages.add(r.node.getWorker(id), receivedMessage{collection: c, groupID: id, sender: sender, message: message}, getPayloadSize(message))
		}
	}
	return r.messages.flush(ctx)
}
