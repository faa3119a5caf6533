package lognode

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// roundOutput collects the effects of one round into one storage append, one send per peer and one wake-up per stream.
type roundOutput struct {
	updates   []logstore.Update
	responses []storageResponses
	messages  map[*peer][]groupMessage
	wakeups   []wait.Signal
}

// storageResponses holds the messages that Raft releases once an append is durable.
type storageResponses struct {
	group    *group
	messages []*raftpb.Message
}

func newRoundOutput() *roundOutput { return &roundOutput{messages: map[*peer][]groupMessage{}} }

func (o *roundOutput) flush(n *logNode) {
	for destination, messages := range o.messages {
		if len(messages) > 0 {
			destination.enqueueMessages(messages)
			n.metrics.sentMessages.Add(float64(len(messages)))
			o.messages[destination] = resetSlice(messages)
		}
	}
	for _, wakeup := range o.wakeups {
		wakeup.Notify()
	}
	o.wakeups = resetSlice(o.wakeups)
	if len(o.updates) == 0 {
		return
	}
	var done func(error)
	if responses := o.responses; len(responses) > 0 {
		o.responses = make([]storageResponses, 0, len(responses))
		done = func(err error) {
			// A storage error stops the node, which must acknowledge nothing in the meantime.
			if err == nil {
				n.postStorageResponses(responses)
			}
		}
	}
	n.store.Append(o.updates, done)
	o.updates = resetSlice(o.updates)
}

func (n *logNode) postStorageResponses(responses []storageResponses) {
	for index := range responses {
		response := &responses[index]
		n.scheduler.queueTask(response.group.worker, func() { response.group.handleStorageResponses(response.messages) })
	}
	n.scheduler.wakeHelper(false)
}
