package logcluster

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/delivery"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	zoneCount = 3
	// rowBytes is the size of a write. Each request has one for every group.
	rowBytes = 4 * limits.MaxDimension
	// clientInterval is the period of the writer's frames, and of each client's choice of log nodes.
	clientInterval = 4 * time.Millisecond
	// sendBufferBytes is what a subscription stream can send without blocking.
	sendBufferBytes = 1 << 20
)

var (
	loadFormat = record.Format{Dimension: limits.MaxDimension}
	loadRows   = []record.Row{{Key: []byte("a"), Vector: make([]byte, rowBytes)}}
)

// announcement is a group's leadership with the highest term.
type announcement struct {
	*logpb.Leadership
	leader *machine
}

// loadWriter stands for the clients and gateways. It starts requests on a schedule, as far as its window and
// the gateway's real queue limit allow. A refused request is retried with the next frame.
type loadWriter struct {
	process
	requestInterval time.Duration
	maxRequestCount int
	gate            admission.InsertGate
	refusalCount    int
	// callTimeout is 0 unless the requests are plain gRPC calls, which end with a refusal or after that time.
	callTimeout  time.Duration
	successCount int
	// requests holds the started requests that are not findable, oldest first.
	requests     []*loadRequest
	startedCount int
	// nextRequestTime is the scheduled time of the first request that has not been started.
	nextRequestTime     time.Duration
	unacknowledgedCount int
	calls               map[*machine]*appendCall
	announcements       []announcement
	queryNodes          []*loadConsumer
	// requiredReplicaCount is the number of query replicas on which a findable row is.
	requiredReplicaCount int
}

type loadRequest struct {
	scheduledTime       time.Duration
	permit              admission.Permit
	writes              []loadWrite
	unacknowledgedCount int
}

type loadWrite struct {
	request    *loadRequest
	header     record.WriteHeader
	shardIndex uint32
	position   uint64
	// call is nil unless an attempt is unanswered.
	call            *appendCall
	nextAttemptTime time.Duration
}

type appendCall struct {
	*connection
	// stream is nil until the first request arrives.
	stream *group.AppendStream
	// writes is indexed by write ID.
	writes     []*loadWrite
	logClock   logclient.RemoteClock
	frameSizer logclient.FrameSizer
}

// getFindableLag returns the age of the oldest request that is not findable, whether or not it has been sent.
func (w *loadWriter) getFindableLag() time.Duration {
	if len(w.requests) > 0 {
		return w.Now - w.requests[0].scheduledTime
	}
	return max(w.Now-w.nextRequestTime, 0)
}

func (w *loadWriter) isFindable(request *loadRequest) bool {
	for index, write := range request.writes {
		replicaCount := 0
		for _, q := range w.queryNodes {
			if q.subscriptions[index].position >= write.position {
				replicaCount++
			}
		}
		if write.position == 0 || replicaCount < w.requiredReplicaCount {
			return false
		}
	}
	return true
}

func (w *loadWriter) advance() {
	for _, m := range w.machines {
		for _, leadership := range group.ListLeaderships(&m.node.host.Catalog) {
			if known := &w.announcements[leadership.Group]; leadership.Term >= known.GetTerm() {
				*known = announcement{leadership, m}
			}
		}
	}
	for len(w.requests) > 0 && w.isFindable(w.requests[0]) {
		w.requests = w.requests[1:]
	}
	for _, request := range w.requests {
		if w.callTimeout > 0 && w.Now-request.scheduledTime >= w.callTimeout {
			w.endCall(request, false)
		}
	}
	for ; w.unacknowledgedCount < w.maxRequestCount && w.nextRequestTime <= w.Now; w.nextRequestTime += w.requestInterval {
		if permit, err := w.gate.Admit(w.GetTime(), len(w.announcements)*rowBytes, nil, nil); err == nil {
			w.startRequest(permit)
		} else if w.refusalCount++; w.callTimeout == 0 {
			break
		}
	}
	for _, m := range w.machines {
		w.sendDueWrites(m)
	}
}

func (w *loadWriter) startRequest(permit admission.Permit) {
	request := &loadRequest{scheduledTime: w.nextRequestTime, permit: permit, unacknowledgedCount: len(w.announcements)}
	w.startedCount++
	w.unacknowledgedCount++
	write := loadWrite{request: request}
	binary.LittleEndian.PutUint64(write.header.Producer[:], uint64(w.startedCount))
	for write.shardIndex = range uint32(len(w.announcements)) {
		request.writes = append(request.writes, write)
	}
	w.requests = append(w.requests, request)
}

// endCall does nothing after a timeout. The log still commits the writes of such a request.
func (w *loadWriter) endCall(request *loadRequest, succeeded bool) {
	if succeeded && request.permit != (admission.Permit{}) {
		w.successCount++
	}
	w.gate.Release(request.permit, w.GetTime(), succeeded)
	request.permit = admission.Permit{}
}

func (w *loadWriter) getCall(m *machine) *appendCall {
	if w.calls[m] == nil {
		w.calls[m] = &appendCall{connection: w.connect(m, func() { delete(w.calls, m) })}
	}
	return w.calls[m]
}

// sendDueWrites sends the writes for the groups of leader, oldest first and in frames, as logclient does.
func (w *loadWriter) sendDueWrites(leader *machine) {
	var dueWrites []*loadWrite
	for _, r := range w.requests {
		for index := range r.writes {
			if write := &r.writes[index]; write.position == 0 && w.announcements[index].leader == leader && write.nextAttemptTime <= w.Now && write.call != w.getCall(leader) {
				dueWrites = append(dueWrites, write)
			}
		}
	}
	for len(dueWrites) > 0 {
		call := w.getCall(leader)
		writeCount := min(call.frameSizer.GetSize(w.Now)/rowBytes, len(dueWrites))
		call.frameSizer.RecordFrame(writeCount * rowBytes)
		w.sendFrame(call, dueWrites[:writeCount])
		dueWrites = dueWrites[writeCount:]
	}
}

func (w *loadWriter) sendFrame(call *appendCall, writes []*loadWrite) {
	request := &logpb.AppendRequest{CollectionId: collectionID, FirstWriteId: uint64(len(call.writes)), SendUptimeNs: call.logClock.EstimateUptimeNs(w.Now)}
	for _, write := range writes {
		write.call, call.writes = call, append(call.writes, write)
		request.Shards = append(request.Shards, write.shardIndex)
		request.Records = append(request.Records, loadFormat.Append(nil, []record.Write{{WriteHeader: write.header, Rows: loadRows}}))
	}
	call.sendPayloadRequest(len(request.Records)*rowBytes, func(n *logNode) {
		if call.stream == nil {
			wakeup := wait.NewSignal()
			call.stream = group.NewAppendStream(n.host, wakeup)
			n.addCall(call.connection, func() {
				if !takeWakeup(wakeup) {
					return
				}
				if response := call.stream.TakeResponse(); response != nil {
					call.sendResponse(func() { w.handleResponse(call, response) })
				}
			})
		}
		harness.CheckNoError(call.stream.RouteRequest(request, func(task group.AppendTask) { task.GetWorker().Post(task.Run) }))
	})
}

func (w *loadWriter) handleResponse(call *appendCall, response *logpb.AppendResponse) {
	call.logClock.RecordResponse(w.Now, response)
	for index, writeID := range response.WriteIds {
		if write := call.writes[writeID]; write.position == 0 {
			write.position = response.Positions[index]
			if write.request.unacknowledgedCount--; write.request.unacknowledgedCount == 0 {
				w.unacknowledgedCount--
				w.endCall(write.request, true)
			}
		}
	}
	for _, failure := range response.Failures {
		for _, writeID := range failure.WriteIds {
			if write := call.writes[writeID]; write.call == call {
				write.call, write.nextAttemptTime = nil, w.Now+max(time.Duration(failure.RetryDelayMs)*time.Millisecond, clientInterval)
			}
		}
	}
}

// loadConsumer stands for the query nodes, or the flush node, of one zone. It chooses its sources as logclient does.
type loadConsumer struct {
	process
	writer      *loadWriter
	zone        int
	isQueryNode bool
	// subscriptions is indexed by group. Only those of the consumer's groups are opened.
	subscriptions []loadSubscription
	calls         map[*machine]*subscribeCall
	lastID        uint64
}

type loadSubscription struct {
	id, position uint64
	call         *subscribeCall
}

type subscribeCall struct {
	*connection
	stream *delivery.Stream
}

// holdsGroup gives each group one flush node, and query replicas in the two other zones.
func (c *loadConsumer) holdsGroup(groupIndex int) bool {
	return (groupIndex/len(c.machines)%zoneCount == c.zone) != c.isQueryNode
}

func (c *loadConsumer) chooseSource(current announcement) *machine {
	for _, name := range current.GetInSyncFollowers() {
		if m := c.getMachine(name); m.getZone() == c.zone && (!c.isQueryNode || !slices.Contains(current.GetLateFollowers(), name)) {
			return m
		}
	}
	return current.leader
}

func (m *machine) getZone() int { return m.endpoint % zoneCount }

func (c *loadConsumer) reconcile() {
	for groupIndex, current := range c.writer.announcements {
		if !c.holdsGroup(groupIndex) || current.leader == nil {
			continue
		}
		source, s := c.chooseSource(current), &c.subscriptions[groupIndex]
		if c.calls[source] == nil {
			c.calls[source] = &subscribeCall{connection: c.connect(source, func() { delete(c.calls, source) })}
		}
		if s.call == c.calls[source] {
			continue
		}
		if s.call != nil {
			c.sendRequest(s.call, &logpb.SubscribeRequest{CanceledSubscriptionIds: []uint64{s.id}})
		}
		c.lastID++
		s.id, s.call = c.lastID*uint64(len(c.subscriptions))+uint64(groupIndex), c.calls[source]
		start := &logpb.SubscriptionStart{SubscriptionId: s.id, CollectionId: collectionID, Shard: uint32(groupIndex), AfterPosition: s.position}
		c.sendRequest(s.call, &logpb.SubscribeRequest{Starts: []*logpb.SubscriptionStart{start}})
	}
}

func (c *loadConsumer) sendRequest(call *subscribeCall, request *logpb.SubscribeRequest) {
	request.ConfirmsApplies = c.isQueryNode
	call.sendRequest(func(n *logNode) {
		if call.stream == nil {
			c.serveCall(n, call)
		}
		harness.CheckNoError(call.stream.HandleRequest(request, func(sub *group.Subscription) { sub.GetGroup().GetWorker().Post(sub.Attach) }))
	})
}

func (c *loadConsumer) serveCall(n *logNode, call *subscribeCall) {
	wakeup := wait.NewSignal()
	call.stream = delivery.NewStream(n.host, wakeup, func(delay time.Duration) { n.scheduleHandler(delay, wakeup.Notify) })
	n.addCall(call.connection, func() {
		if call.responses.unsentBytes > sendBufferBytes || !takeWakeup(wakeup) {
			return
		}
		harness.CheckNoError(call.stream.AdvanceLagging())
		if response := call.stream.TakeResponse(); response != nil {
			size := len(response.Records) * rowBytes
			response.Records = nil
			call.sendPayloadResponse(size, func() { c.handleResponse(call, response) })
		}
	})
}

func (c *loadConsumer) handleResponse(call *subscribeCall, response *logpb.SubscribeResponse) {
	if response.CommitTimeNs != 0 {
		c.sendRequest(call, &logpb.SubscribeRequest{AppliedCommitTimesNs: []int64{response.CommitTimeNs}})
	}
	groupCount := uint64(len(c.subscriptions))
	for index, id := range response.SubscriptionIds {
		if s := &c.subscriptions[id%groupCount]; response.FirstPositions[index] == s.position+1 {
			s.position++
		}
	}
	for _, end := range response.Ends {
		if s := &c.subscriptions[end.SubscriptionId%groupCount]; s.id == end.SubscriptionId {
			// A truncated consumer loads the segments instead.
			s.call, s.position = nil, max(s.position, c.shards[end.SubscriptionId%groupCount].manifest.Checkpoint)
		}
	}
}

// reportPositions passes a query node's positions to the leaders' admission control.
func (c *loadConsumer) reportPositions() {
	for groupIndex, current := range c.writer.announcements {
		if c.holdsGroup(groupIndex) && current.leader != nil && !c.isCut(c.endpoint, current.leader.endpoint) {
			request := &logpb.ReadHeadsRequest{CollectionId: collectionID, ServingShards: []uint32{uint32(groupIndex)}, AppliedPositions: []uint64{c.subscriptions[groupIndex].position}}
			n := current.leader.node
			n.scheduleHandler(c.drawLatency(), func() { n.host.StartHeadsCall(request) })
		}
	}
}

// seal makes a flush node's positions the checkpoints.
func (c *loadConsumer) seal() {
	for groupIndex, s := range c.subscriptions {
		if sealed := (manifest.Manifest{Checkpoint: s.position}); c.holdsGroup(groupIndex) {
			c.shards[groupIndex].manifest = sealed
			c.notifyNodes(func(n *logNode) {
				n.host.Catalog.ObserveManifest(shard.ID{Collection: collectionID, Index: uint32(groupIndex)}, sealed)
			})
		}
	}
}
