package peer

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// probeDialer opens the connections of a link's probe streams. It keeps one whose handshake has timed out, so that a slow
// handshake completes, and still dials anew each time, so that the end of a partition is noticed at once.
type probeDialer struct {
	link *Link
	// slow is nil, or a connection to slowAddress that was not ready in time.
	slow        *grpc.ClientConn
	slowAddress string
}

// dial returns a connection that is ready or has failed. For an available peer it does not wait, because the probes' timeout must run.
func (d *probeDialer) dial(address string) (*grpc.ClientConn, error) {
	l := d.link
	if d.slowAddress != address {
		d.closeSlowConnection()
	}
	if ready := d.slow; ready != nil && ready.GetState() == connectivity.Ready {
		d.slow = nil
		return ready, nil
	}
	connection, err := l.dialPeer(address)
	if err != nil || l.peer.IsAvailable() {
		return connection, err
	}
	timeout := l.config.FailureTimeout + handshakeIntervals*l.config.FailureTimeout/time.Duration(l.config.ProbesPerTimeout)
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	connection.Connect()
	if connection.WaitForStateChange(ctx, connectivity.Idle) && connection.WaitForStateChange(ctx, connectivity.Connecting) {
		d.closeSlowConnection()
		return connection, nil
	}
	if d.slow != nil && d.slow.GetState() == connectivity.Idle {
		d.closeSlowConnection()
	}
	if d.slow == nil {
		d.slow, d.slowAddress = connection, address
	} else {
		go connection.Close()
	}
	return nil, fmt.Errorf("no connection within %s", timeout)
}

func (d *probeDialer) closeSlowConnection() {
	if d.slow != nil {
		go d.slow.Close()
		d.slow = nil
	}
}
