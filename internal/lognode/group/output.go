package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// Output collects the effects of one round into one storage append, one send per peer and one wake-up per stream.
// The zero value is ready.
type Output struct {
	updates   []logstore.Update
	responses []storageResponses
	messages  []peerMessages
	wakeups   []wait.Signal
	// acceptedBytes is the part of walSpace.acceptedBytes that updates may hold.
	acceptedBytes int64
}

type peerMessages struct {
	destination *Peer
	messages    []Message
}

// storageResponses holds the messages that Raft releases once an append is durable.
type storageResponses struct {
	group    *Group
	messages []*raftpb.Message
}

func (o *Output) addMessage(destination *Peer, message Message) {
	if missingCount := destination.index + 1 - len(o.messages); missingCount > 0 {
		o.messages = append(o.messages, make([]peerMessages, missingCount)...)
	}
	queue := &o.messages[destination.index]
	queue.destination, queue.messages = destination, append(queue.messages, message)
}

// Flush passes the effects to the links, streams and store of h, and empties o.
func (o *Output) Flush(h *Host) {
	for index := range o.messages {
		if queue := &o.messages[index]; len(queue.messages) > 0 {
			queue.destination.link.SendMessages(queue.messages)
			h.metrics.SentMessages.Add(float64(len(queue.messages)))
			queue.messages = resetSlice(queue.messages)
		}
	}
	for _, wakeup := range o.wakeups {
		wakeup.Notify()
	}
	o.wakeups = resetSlice(o.wakeups)
	acceptedBytes := o.acceptedBytes
	if o.acceptedBytes = 0; len(o.responses) == 0 {
		// Every update with entries has a response.
		h.Usage.walSpace.acceptedBytes.Add(-acceptedBytes)
	}
	if len(o.updates) == 0 && len(o.responses) == 0 {
		return
	}
	var done func(error)
	if responses := o.responses; len(responses) > 0 {
		o.responses = make([]storageResponses, 0, len(responses))
		start := h.GetUptime()
		done = func(err error) {
			// A storage error stops the node, which must acknowledge nothing until it exits.
			if err == nil {
				h.syncLatency.Store(int64(h.GetUptime() - start))
				h.Usage.sampleStore(h.store)
				h.Usage.walSpace.acceptedBytes.Add(-acceptedBytes)
				h.postStorageResponses(responses)
			}
		}
	}
	h.store.Append(o.updates, done)
	o.updates = resetSlice(o.updates)
}

func (h *Host) postStorageResponses(responses []storageResponses) {
	for index := range responses {
		response := &responses[index]
		h.environment.QueueTask(response.group.worker, func() { response.group.handleStorageResponses(response.messages) })
	}
	h.environment.StartRounds()
}
