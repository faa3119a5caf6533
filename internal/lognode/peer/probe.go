package peer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// handshakeIntervals extends the timeout of a reconnection, which takes several round trips.
	handshakeIntervals   = 10
	maxOutstandingProbes = 64
)

// probeStream is one Probe call to a peer.
type probeStream struct {
	link *Link
	call peerpb.Peer_ProbeClient
	// outstanding holds the queries of each unanswered request, in order.
	outstanding chan []*group.TermQuery
	// silentIntervals counts the probe intervals since the last response. Counting intervals instead of
	// elapsed time keeps a node that was itself paused from suspecting its peers.
	silentIntervals atomic.Int32
	responseCount   atomic.Int64
}

// exchangeProbes returns when the stream breaks, which detects a killed peer at once, or times out.
func (l *Link) exchangeProbes(ctx context.Context, connection *grpc.ClientConn) error {
	stream := &probeStream{link: l, outstanding: make(chan []*group.TermQuery, maxOutstandingProbes)}
	if !l.peer.IsAvailable() {
		stream.silentIntervals.Store(-handshakeIntervals)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return stream.scheduleProbes(ctx) })
	tasks.Go(func() (err error) {
		if stream.call, err = peerpb.NewPeerClient(connection).Probe(ctx); err != nil {
			return err
		}
		tasks.Go(stream.receiveResponses)
		return stream.sendRequests(ctx)
	})
	err := tasks.Wait()
	close(stream.outstanding)
	for queries := range stream.outstanding {
		group.CompleteQueries(queries, nil)
	}
	return err
}

func (s *probeStream) scheduleProbes(ctx context.Context) error {
	timeout, probesPerTimeout := s.link.config.FailureTimeout, s.link.config.ProbesPerTimeout
	ticker := time.NewTicker(timeout / time.Duration(probesPerTimeout))
	defer ticker.Stop()
	for backoff := &s.link.backoff; ; {
		silentCount := int(s.silentIntervals.Add(1))
		backoff.recordInterval(silentCount > probesPerTimeout)
		if factor := max(backoff.getFactor(), getMinTimeoutFactor(s.link.config.GetReplicaCount())); silentCount > factor*probesPerTimeout {
			backoff.recordTimeout(s.responseCount.Load())
			return fmt.Errorf("no probe response within failure-timeout (%s)", time.Duration(factor)*timeout)
		}
		s.link.probeDue.Notify()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *probeStream) sendRequests(ctx context.Context) error {
	for {
		select {
		case <-s.link.probeDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		queries := s.link.takeQueries()
		select {
		case s.outstanding <- queries:
		case <-ctx.Done():
			group.CompleteQueries(queries, nil)
			return ctx.Err()
		}
		request := s.link.peer.BuildProbe(queries)
		request.SenderAddress, request.SenderDirectoryId = s.link.config.Runtime.AdvertiseAddress, s.link.config.Runtime.DirectoryID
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
			group.CompleteQueries(queries, response.Terms)
		default:
			return errors.New("probe response without a request")
		}
		s.silentIntervals.Store(0)
		s.responseCount.Add(1)
		s.link.peer.HandleProbeResponse(response)
	}
}

// SendQuery implements group.Link.
func (l *Link) SendQuery(query *group.TermQuery) {
	l.mutex.Lock()
	l.queries = append(l.queries, query)
	l.mutex.Unlock()
	l.probeDue.Notify()
}

func (l *Link) takeQueries() []*group.TermQuery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queries := l.queries
	l.queries = nil
	return queries
}
