package lognode

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

const (
	// probesPerTimeout is the number of probe intervals in Config.FailureTimeout.
	probesPerTimeout = 5
	// handshakeIntervals extends the timeout of a reconnection, which takes several round trips.
	handshakeIntervals   = 2 * probesPerTimeout
	maxOutstandingProbes = 64
)

var errOneWayPartition = errors.New("the peer's probes of this node fail")

// probeStream is one Probe call to a peer.
type probeStream struct {
	peer *peer
	call peerpb.Peer_ProbeClient
	// outstanding holds the queries of each unanswered request, in order.
	outstanding chan []*termQuery
	// silentIntervals counts the probe intervals since the last response. Counting intervals instead of
	// elapsed time keeps a node that was itself paused from suspecting its peers.
	silentIntervals atomic.Int32
}

// exchangeProbes returns when the stream breaks, which detects a killed peer at once, or times out.
func (p *peer) exchangeProbes(ctx context.Context, client peerpb.PeerClient) error {
	stream := &probeStream{peer: p, outstanding: make(chan []*termQuery, maxOutstandingProbes)}
	if !p.isAvailable() {
		stream.silentIntervals.Store(-handshakeIntervals)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return stream.scheduleProbes(ctx) })
	tasks.Go(func() (err error) {
		if stream.call, err = client.Probe(ctx); err != nil {
			return err
		}
		tasks.Go(stream.receiveResponses)
		return stream.sendRequests(ctx)
	})
	err := tasks.Wait()
	close(stream.outstanding)
	for queries := range stream.outstanding {
		completeQueries(queries, nil)
	}
	return err
}

func (s *probeStream) scheduleProbes(ctx context.Context) error {
	timeout := s.peer.node.config.FailureTimeout
	ticker := time.NewTicker(timeout / probesPerTimeout)
	defer ticker.Stop()
	for s.silentIntervals.Add(1) <= probesPerTimeout {
		s.peer.probeDue.Notify()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return fmt.Errorf("no probe response within failure-timeout (%s)", timeout)
}

func (s *probeStream) sendRequests(ctx context.Context) error {
	for {
		select {
		case <-s.peer.probeDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		queries := s.peer.takeQueries()
		request := &peerpb.ProbeRequest{Sender: s.peer.node.name}
		for _, query := range queries {
			request.CollectionIds = append(request.CollectionIds, query.collectionIDs...)
			request.Groups = append(request.Groups, query.groups...)
			request.ReplicaIds = append(request.ReplicaIds, query.replicaIDs...)
		}
		select {
		case s.outstanding <- queries:
		case <-ctx.Done():
			completeQueries(queries, nil)
			return ctx.Err()
		}
		if err := s.call.Send(request); err != nil {
			return err
		}
	}
}

func (s *probeStream) receiveResponses() error {
	for {
		response, err := s.call.Recv()
		if err != nil {
			return err
		}
		select {
		case queries := <-s.outstanding:
			completeQueries(queries, response.Terms)
		default:
			return errors.New("probe response without a request")
		}
		s.silentIntervals.Store(0)
		s.peer.handleProbeResponse(response)
	}
}

// completeQueries distributes the terms of one response over the queries of its request.
func completeQueries(queries []*termQuery, terms []uint64) {
	for _, query := range queries {
		if count := len(query.groups); count <= len(terms) {
			query.terms, terms = terms[:count], terms[count:]
		}
		query.done <- query
	}
}

// enqueueQuery sends a query with the next probe. The query completes within the failure timeout.
func (p *peer) enqueueQuery(query *termQuery) {
	p.mutex.Lock()
	p.queries = append(p.queries, query)
	p.mutex.Unlock()
	p.probeDue.Notify()
}

func (p *peer) takeQueries() []*termQuery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queries := p.queries
	p.queries = nil
	return queries
}

func (p *peer) handleProbeResponse(response *peerpb.ProbeResponse) {
	if response.Disk != nil {
		p.disk.Store(response.Disk)
	}
	p.diskHeadroom.Store(response.DiskHeadroomBytes)
	p.stopping.Store(response.Stopping)
	p.leaderLoad.Store(response.LeaderLoad)
	if response.AcceptsLeadership {
		p.fitSince.CompareAndSwap(0, int64(p.node.getUptime()))
	} else {
		p.fitSince.Store(0)
	}
	p.reachable.Store(true)
	if !response.ReachesSender {
		p.markUnavailable(errOneWayPartition)
	} else if !p.available.Swap(true) {
		p.node.logger.Info("log peer is available", "peer", p.name)
		p.node.activateAllGroups()
	}
}

func (p *peer) handleProbeFailure(err error) {
	p.reachable.Store(false)
	p.markUnavailable(err)
	completeQueries(p.takeQueries(), nil)
}

func (p *peer) markUnavailable(cause error) {
	p.fitSince.Store(0)
	if p.available.Swap(false) {
		p.node.logger.Warn("log peer is unavailable", "peer", p.name, "error", cause)
		p.node.metrics.peerFailures.Inc()
		p.resetReplication()
		p.node.activateAllGroups()
		p.node.postToGroups((*group).replaceUnavailableLeader)
	}
}

// Probe implements peerpb.PeerServer. It involves neither the workers nor the disk, so load delays it little.
func (s *peerServer) Probe(call peerpb.Peer_ProbeServer) error {
	if err := s.node.waitUntilStarted(call.Context()); err != nil {
		return err
	}
	unsentDisk := s.node.disk
	return serveStream(s.node, call.Recv, func(request *peerpb.ProbeRequest) error {
		count := len(request.Groups)
		if len(request.CollectionIds) != count || len(request.ReplicaIds) != count {
			return fmt.Errorf("probe has %d groups, %d collection_ids and %d replica_ids", count, len(request.CollectionIds), len(request.ReplicaIds))
		}
		response := &peerpb.ProbeResponse{
			Terms:             make([]uint64, count),
			ReachesSender:     s.node.getPeer(request.Sender).reachable.Load(),
			DiskHeadroomBytes: s.node.admission.getDiskHeadroom(),
			AcceptsLeadership: s.node.acceptsLeadership(),
			Stopping:          s.node.stopping.Load(),
			Disk:              unsentDisk,
			LeaderLoad:        s.node.describeLeaderLoad(),
		}
		unsentDisk = nil
		for index, groupIndex := range request.Groups {
			g := s.node.getCollection(request.CollectionIds[index]).getGroup(groupIndex)
			if g != nil && g.replicaID == request.ReplicaIds[index] {
				response.Terms[index] = g.term.Load()
			}
		}
		return call.Send(response)
	}, nil, nil)
}
