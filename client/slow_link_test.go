package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// slowListener's connections receive 1 MB a second.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size) * time.Microsecond)
	return size, err
}

func TestCallWhoseMessageDelaysTheProbesCompletes(t *testing.T) {
	var addresses []string
	for range 2 {
		addresses = append(addresses, serveGateway(t, slowListener{listenOnLoopback(t)}, func(context.Context, any) (any, error) {
			return &veclogv1.WriteResponse{}, nil
		}))
	}
	c := newTestClient(t, Config{Addresses: addresses, ProbeTimeout: 50 * time.Millisecond})
	_, err := c.Delete(t.Context(), "photos", slices.Repeat([]string{strings.Repeat("a", 500)}, 6000))
	require.NoError(t, err)
}
