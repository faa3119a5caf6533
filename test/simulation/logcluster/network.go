package logcluster

import (
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	maxEndpointCount = 16
	// maxBreakDelay is the time in which the ends of a connection notice that it carries nothing.
	maxBreakDelay = 600 * time.Millisecond
)

// process is one incarnation of a node or a client. It can be paused, and it can crash.
type process struct {
	*cluster
	endpoint   int
	isCrashed  bool
	resumeTime time.Duration
	// deferred holds the handlers that became due during a pause, in order.
	deferred []func()
}

func (c *cluster) addEndpoint() int {
	c.endpointCount++
	return c.endpointCount - 1
}

// scheduleHandler runs handle after delay and after any pause, unless the process has crashed.
func (p *process) scheduleHandler(delay time.Duration, handle func()) {
	p.ScheduleEvent(delay, func() {
		switch {
		case p.isCrashed:
		case p.Now < p.resumeTime || len(p.deferred) > 0:
			p.deferred = append(p.deferred, handle)
		default:
			handle()
		}
	})
}

// pause extends any current pause.
func (p *process) pause(duration time.Duration) {
	p.resumeTime = max(p.resumeTime, p.Now+duration)
	p.ScheduleEvent(duration, func() {
		for len(p.deferred) > 0 && !p.isCrashed && p.Now >= p.resumeTime {
			handle := p.deferred[0]
			p.deferred = p.deferred[1:]
			handle()
		}
	})
}

// repeatHandler runs handle once per interval until the process crashes.
func (p *process) repeatHandler(interval time.Duration, handle func()) {
	var repeat func()
	repeat = func() {
		handle()
		p.scheduleHandler(interval, repeat)
	}
	p.scheduleHandler(p.DrawDuration(interval), repeat)
}

func (c *cluster) isCut(client, server int) bool { return c.Now < c.cutUntil[client][server] }

func (c *cluster) drawLatency() time.Duration {
	if c.DrawFault(c.parameters.slowMessageRate) {
		return c.DrawDuration(maxFaultDuration)
	}
	return c.DrawDuration(c.parameters.maxLatency)
}

// connection delivers messages in order, in each direction, until one is lost. Messages that were sent before
// still arrive, even after the client has opened another connection.
type connection struct {
	client *process
	// server is nil if its machine was down.
	server              *logNode
	requests, responses flow
	// isClosed means that the client handles nothing more, and isBroken that nothing more is sent.
	isClosed, isBroken bool
	// onBreak runs on the client, unless that has closed the connection.
	onBreak func()
}

func (p *process) connect(m *machine, onBreak func()) *connection {
	c := &connection{client: p, server: m.node, onBreak: onBreak}
	if m.node == nil {
		c.breakAfter(p.DrawDuration(maxBreakDelay))
	} else {
		m.node.connections = append(m.node.connections, c)
	}
	if b := p.bandwidth; b != nil {
		c.requests = flow{source: &b.egress[p.endpoint], destination: &b.ingress[m.endpoint], weight: 1 + p.Random.Float64()/2}
		c.responses = flow{source: &b.egress[m.endpoint], destination: &b.ingress[p.endpoint], weight: 1 + p.Random.Float64()/2}
	}
	return c
}

func (c *connection) breakAfter(delay time.Duration) {
	if c.isBroken {
		return
	}
	c.isBroken = true
	c.client.scheduleHandler(delay, func() {
		if !c.isClosed {
			c.close()
			c.onBreak()
		}
	})
}

func (c *connection) close() { c.isClosed, c.isBroken = true, true }

// transmit runs handle on recipient once a message of size bytes has arrived, unless it is lost.
func (c *connection) transmit(f *flow, recipient *process, size int, handle func()) {
	p := c.client
	if !c.isBroken && (p.isCrashed || p.isCut(p.endpoint, c.server.endpoint) || p.DrawFault(p.parameters.lossRate)) {
		c.breakAfter(p.DrawDuration(maxBreakDelay))
	}
	send := func(delay time.Duration) {
		f.arrivalTime = max(f.arrivalTime, p.Now+delay+p.drawLatency())
		recipient.scheduleHandler(f.arrivalTime-p.Now, handle)
	}
	switch {
	case c.isBroken:
	case p.bandwidth == nil:
		send(0)
	default:
		p.bandwidth.queueMessage(f, size, send)
	}
}

// sendRequest runs handle on the server.
func (c *connection) sendRequest(handle func(*logNode)) { c.sendPayloadRequest(0, handle) }

func (c *connection) sendPayloadRequest(size int, handle func(*logNode)) {
	if c.server == nil {
		return
	}
	c.transmit(&c.requests, &c.server.process, size, func() {
		c.server.unprocessedBytes += size
		handle(c.server)
	})
}

// sendResponse runs handle on the client.
func (c *connection) sendResponse(handle func()) { c.sendPayloadResponse(0, handle) }

func (c *connection) sendPayloadResponse(size int, handle func()) {
	c.transmit(&c.responses, c.client, size, func() {
		if !c.isClosed {
			handle()
		}
	})
}

// link implements group.Link as package peer does, with one connection each for appends, other messages and probes.
type link struct {
	node *logNode
	peer *group.Peer
	// Each connection is nil until its next use.
	appends, control, probes *connection
	// outstanding holds the queries of each unanswered probe, in order.
	outstanding     [][]*group.TermQuery
	silentTickCount int
	// minProbeArrivalTime delays the probes on every new connection too, as a lost SYN does.
	minProbeArrivalTime time.Duration
}

// probeTimeoutTicks is the default failure timeout.
const probeTimeoutTicks = 5

var errProbeFailed = errors.New("the probe stream has broken or timed out")

func (l *link) SendMessages(messages []group.Message) {
	l.sendOnConnection(&l.control, slices.DeleteFunc(slices.Clone(messages), group.Message.IsOrderedWithAppends))
	l.sendOnConnection(&l.appends, slices.DeleteFunc(slices.Clone(messages), func(m group.Message) bool { return !m.IsOrderedWithAppends() }))
}

func (l *link) sendOnConnection(c **connection, messages []group.Message) {
	n := l.node
	if len(messages) == 0 || !n.checkDiskWithLatePeer(l.peer.GetName()) {
		return
	}
	if *c == nil {
		*c = n.connect(n.getMachine(l.peer.GetName()), func() { *c = nil })
	}
	counter := diskcheck.GetOwnCounter(n.store)
	revocations, _ := n.counters.ListChangedRevocations(0)
	size := 0
	for _, message := range messages {
		size += group.GetPayloadSize(message.Raft)
		// The recipient's Raft may keep and extend the slice.
		message.Raft.Entries = slices.Clone(message.Raft.Entries)
	}
	(*c).sendPayloadRequest(size, func(recipient *logNode) { recipient.receiveMessages(n.machine.name, counter, revocations, messages) })
}

func (l *link) ResetReplication() {
	for _, c := range []*connection{l.appends, l.control} {
		if c != nil {
			c.close()
		}
	}
	l.appends, l.control = nil, nil
}

func (l *link) SendQuery(query *group.TermQuery) { l.sendProbe([]*group.TermQuery{query}) }

func (l *link) tick() {
	if l.silentTickCount++; l.silentTickCount > probeTimeoutTicks {
		l.failProbes()
	}
	l.sendProbe(nil)
}

func (l *link) sendProbe(queries []*group.TermQuery) {
	n, isFirst := l.node, l.probes == nil
	if isFirst {
		l.probes = n.connect(n.getMachine(l.peer.GetName()), l.failProbes)
	}
	l.outstanding = append(l.outstanding, queries)
	l.probes.requests.arrivalTime = max(l.probes.requests.arrivalTime, l.minProbeArrivalTime)
	probes, request := l.probes, l.peer.BuildProbe(queries)
	probes.sendRequest(func(server *logNode) {
		response, err := server.host.AnswerProbe(request, isFirst)
		harness.CheckNoError(err)
		probes.sendResponse(func() {
			group.CompleteQueries(queries, response.Terms)
			l.outstanding, l.silentTickCount = slices.Delete(l.outstanding, 0, 1), 0
			l.peer.HandleProbeResponse(response)
			n.serveCalls()
		})
	})
}

func (l *link) failProbes() {
	if l.probes != nil {
		l.probes.close()
	}
	for _, queries := range l.outstanding {
		group.CompleteQueries(queries, nil)
	}
	l.probes, l.outstanding, l.silentTickCount = nil, nil, 0
	l.peer.HandleProbeFailure(errProbeFailed)
	l.node.serveCalls()
}
