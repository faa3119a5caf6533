package bench

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const responseDelay = 5 * time.Millisecond

type delayedListener struct{ net.Listener }

func (l delayedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return delayedConnection{connection}, err
}

type delayedConnection struct{ net.Conn }

func (c delayedConnection) Write(data []byte) (int, error) {
	time.Sleep(responseDelay)
	return c.Conn.Write(data)
}

func TestFloorSampleHasFiveRoundTripsAndOneSync(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stopServer := context.WithCancel(t.Context())
	serverResult, directory := make(chan error), t.TempDir()
	go func() { serverResult <- ServeFloor(ctx, delayedListener{listener}, directory) }()
	addresses := []string{listener.Addr().String()}
	report, err := MeasureFloor(ctx, FloorConfig{Peers: addresses, SyncPeers: addresses, Duration: 200 * time.Millisecond})
	stopServer()
	require.ErrorIs(t, <-serverResult, context.Canceled)
	require.NoError(t, err)
	require.Equal(t, 4*report.Total.Count, report.RoundTrip.Count)
	require.Equal(t, report.Total.Count, report.SyncRoundTrip.Count)
	require.GreaterOrEqual(t, report.Total.P50, float64(5*responseDelay.Milliseconds()))
}
