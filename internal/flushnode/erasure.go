package flushnode

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/erasureclock"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
)

const (
	peerClockTimeout = time.Second
	// maxErasureDelay is the time that the status allows for the rewrite of a shard, and for the deletion of its replaced segments.
	maxErasureDelay = time.Hour
	// minErasureTime is the time that it allows a new owner in any case, because a restored shard can be overdue from its start.
	minErasureTime = 10 * time.Second
)

// startErasureClock must precede the node's first request and its first shard.
func (n *flushNode) startErasureClock(ctx context.Context) (err error) {
	n.clock, err = erasureclock.Start(ctx, erasureclock.Config{Metadata: n.runtime.Meta, ReadPeer: n.readPeerClock, ReadLocalClocks: clock.Now})
	return err
}

// readPeerClock returns the erasure clock of the first live flush node that answers, or the zero time.
func (n *flushNode) readPeerClock(ctx context.Context) time.Time {
	state := n.runtime.Catalog.GetState()
	peers := slices.DeleteFunc(state.ListNodeNames(metapb.RoleFlush), func(name string) bool { return name == n.runtime.Name || !state.LiveNodes[name] })
	var reading atomic.Pointer[time.Time]
	if probe.FindFirst(ctx, peerClockTimeout, peers, func(ctx context.Context, name string) bool {
		connection, err := n.runtime.Connect(name)
		if err != nil {
			return false
		}
		response, err := flushpb.NewFlushClient(connection).ReadErasureClock(ctx, &flushpb.ReadErasureClockRequest{})
		return err == nil && reading.CompareAndSwap(nil, new(time.Unix(0, response.TimeUnixNs)))
	}) == "" {
		return time.Time{}
	}
	return *reading.Load()
}

// ReadErasureClock implements flushpb.FlushServer.
func (s *flushService) ReadErasureClock(context.Context, *flushpb.ReadErasureClockRequest) (*flushpb.ReadErasureClockResponse, error) {
	return &flushpb.ReadErasureClockResponse{TimeUnixNs: s.node.clock.Now().UnixNano()}, nil
}

func (n *flushNode) syncErasureClock(ctx context.Context) {
	for {
		hasJumped, err := n.clock.Sync(ctx)
		if err != nil {
			n.reportFailure(ctx, "sync_erasure_clock", "", err)
		}
		if hasJumped {
			for _, worker := range n.listWorkers() {
				worker.pollNeeded.Notify()
			}
		}
		if wait.Sleep(ctx, erasureclock.SyncInterval) != nil {
			return
		}
	}
}

// getErasureDelay returns the time since the earliest erasure of the node's shards and snapshots became due, or 0 unless that exceeds maxErasureDelay.
func (n *flushNode) getErasureDelay() (delay time.Duration) {
	for _, worker := range n.listWorkers() {
		if time.Since(worker.startTime) <= minErasureTime {
			continue
		}
		worker.inspectMachine(func(machine *shardowner.Machine) { delay = max(delay, machine.GetErasureDelay(n.clock.Now())) })
	}
	for _, purge := range n.snapshots.ListRunningPurges() {
		if time.Since(purge.StartTime) > minErasureTime {
			delay = max(delay, n.clock.Now().Sub(purge.DueTime))
		}
	}
	if delay <= maxErasureDelay {
		return 0
	}
	return delay
}
