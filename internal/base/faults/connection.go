package faults

import (
	"context"
	"net"

	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

// The fault points of dialed connections. Their subject is the peer's address.
const (
	NetworkSend    = "network.send"
	NetworkReceive = "network.receive"
)

// Dial opens a TCP connection whose reads and writes pass through the injector.
func (i *Injector) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := tcp.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &connection{Conn: inner, injector: i, address: address, lifetime: lifetime, cancel: cancel}, nil
}

type connection struct {
	net.Conn
	injector *Injector
	address  string
	// lifetime ends on Close, which releases a hung Read or Write.
	lifetime context.Context
	cancel   context.CancelFunc
}

func (c *connection) Write(data []byte) (int, error) {
	if err := c.injector.Inject(c.lifetime, NetworkSend, c.address); err != nil {
		c.Close()
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *connection) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	if err != nil {
		return size, err
	}
	if err := c.injector.Inject(c.lifetime, NetworkReceive, c.address); err != nil {
		c.Close()
		return 0, err
	}
	return size, nil
}

func (c *connection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
