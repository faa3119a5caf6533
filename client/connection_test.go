package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// silencingListener discards what the server sends on all connections accepted before the last increment of epoch.
type silencingListener struct {
	net.Listener
	epoch atomic.Int64
}

type silencedConnection struct {
	net.Conn
	isSilent func() bool
}

func (l *silencingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	epoch := l.epoch.Load()
	return silencedConnection{connection, func() bool { return l.epoch.Load() != epoch }}, err
}

func (c silencedConnection) Write(data []byte) (int, error) {
	if c.isSilent() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// Behind a load balancer, the only address stays valid although the gateway at the other end has lost power.
func TestSilentConnectionToTheOnlyAddressIsReplaced(t *testing.T) {
	t.Parallel()
	listener := &silencingListener{Listener: listenOnLoopback(t)}
	address := serveGateway(t, listener, func(context.Context, any) (any, error) { return &veclogv1.ListCollectionsResponse{}, nil })
	c := newTestClient(t, Config{Addresses: []string{address}, Timeout: 45 * time.Second})
	for range 2 {
		_, err := c.ListCollections(t.Context())
		require.NoError(t, err)
		listener.epoch.Add(1)
	}
}
