package peer

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// maxPeerQueueBytes is the queue size at which messages to a peer are discarded. Raft sends them again.
	maxPeerQueueBytes = 256 << 20
	// targetBatchBytes is the size at which a batch takes no further message, and the size of a snapshot chunk.
	targetBatchBytes = 1 << 20
	// messageOverheadBytes is charged per message in addition to its payload.
	messageOverheadBytes = 256
)

var entryDataField = codec.FindFieldNumber(&peerpb.MessageBatch{}, "entry_data")

// frameSender sends one MessageBatch.
type frameSender func(*codec.PayloadMessage) error

// sender is the queue of one Replicate stream.
type sender struct {
	config         Config
	messagesQueued wait.Signal
	// revocationChangeCount identifies the revocations that the current stream has sent.
	revocationChangeCount uint64

	mutex       sync.Mutex
	messages    []group.Message
	queuedBytes int
	// cancelReplication ends the current Replicate call.
	cancelReplication context.CancelFunc
}

func newSender(config Config) *sender {
	return &sender{config: config, messagesQueued: wait.NewSignal(), cancelReplication: func() {}}
}

// SendMessages implements group.Link.
func (l *Link) SendMessages(messages []group.Message) {
	l.control.queueMessages(messages, false)
	l.appends.queueMessages(messages, true)
}

// ResetReplication implements group.Link.
func (l *Link) ResetReplication() {
	l.control.cancelCall()
	l.appends.cancelCall()
}

// queueMessages queues the messages for which IsOrderedWithAppends returns isOrdered.
func (s *sender) queueMessages(messages []group.Message, isOrdered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, message := range messages {
		if message.IsOrderedWithAppends() == isOrdered && s.queuedBytes < maxPeerQueueBytes {
			s.messages = append(s.messages, message)
			s.queuedBytes += group.GetPayloadSize(message.Raft) + messageOverheadBytes
		}
	}
	if len(s.messages) > 0 {
		s.messagesQueued.Notify()
	}
}

func (s *sender) takeMessages() []group.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages := s.messages
	s.messages, s.queuedBytes = make([]group.Message, 0, len(messages)), 0
	return messages
}

// sendQueuedMessages sends queued messages until the stream breaks.
func (s *sender) sendQueuedMessages(ctx context.Context, client peerpb.PeerClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	s.cancelReplication = cancel
	s.mutex.Unlock()
	s.revocationChangeCount = 0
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
		case <-s.messagesQueued:
		case err := <-ended:
			return err
		}
		for messages := s.takeMessages(); len(messages) > 0; {
			if messages, err = s.sendBatch(send, messages); err != nil {
				return err
			}
		}
	}
}

func (s *sender) cancelCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelReplication()
}

// sendBatch sends a prefix of messages and returns the rest. A batch holds at most one snapshot.
func (s *sender) sendBatch(send frameSender, messages []group.Message) ([]group.Message, error) {
	count := 0
	for size := 0; count < len(messages) && size < targetBatchBytes; count++ {
		message := messages[count].Raft
		size += group.GetPayloadSize(message) + messageOverheadBytes
		if message.Snapshot != nil {
			if err := sendSnapshotChunks(send, message.Snapshot); err != nil {
				return nil, err
			}
			size = targetBatchBytes
		}
	}
	batch := &peerpb.MessageBatch{Sender: s.config.Runtime.Name, SyncCounter: s.config.GetSyncCounter(), Messages: make([]*peerpb.Message, count)}
	batch.RevokedExclusions, s.revocationChangeCount = s.config.Counters.ListChangedRevocations(s.revocationChangeCount)
	encoded := make([]peerpb.Message, count)
	frame := &codec.PayloadMessage{Header: batch, Field: entryDataField, Payloads: make([][]byte, 0, count)}
	for index := range encoded {
		for _, entry := range messages[index].Raft.Entries {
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

func encodeMessage(target *peerpb.Message, source group.Message) {
	m := source.Raft
	target.CollectionId, target.Group = source.GroupID.Collection, source.GroupID.Index
	target.Type, target.To, target.From, target.Term = int32(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm()
	target.LogTerm, target.Index, target.Commit = m.GetLogTerm(), m.GetIndex(), m.GetCommit()
	target.Reject, target.RejectHint, target.Context = m.GetReject(), m.GetRejectHint(), m.Context
	target.Entries = make([]*peerpb.Entry, len(m.Entries))
	for index, entry := range m.Entries {
		target.Entries[index] = &peerpb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType())}
	}
}
