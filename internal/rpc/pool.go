package rpc

import (
	"errors"
	"sync"

	"google.golang.org/grpc"
)

var errPoolClosed = errors.New("connection pool is closed")

// Pool shares one connection per address.
type Pool struct {
	options []grpc.DialOption

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[string]*grpc.ClientConn
}

// NewPool returns a pool that dials with DialOptions, overridden by extraOptions.
func NewPool(extraOptions ...grpc.DialOption) *Pool {
	return &Pool{options: append(DialOptions(), extraOptions...), connections: map[string]*grpc.ClientConn{}}
}

// Get returns the shared connection to address. It connects lazily and reconnects by itself.
func (p *Pool) Get(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errPoolClosed
	}
	if connection, ok := p.connections[address]; ok {
		return connection, nil
	}
	connection, err := p.Dial(address)
	if err == nil {
		p.connections[address] = connection
	}
	return connection, err
}

// Dial returns an unshared connection, for traffic that must not queue behind bulk data. The caller closes it.
func (p *Pool) Dial(address string) (*grpc.ClientConn, error) {
	// The passthrough resolver looks the host up on every attempt; the DNS resolver caches it for 30 s.
	return grpc.NewClient("passthrough:///"+address, p.options...)
}

// Close closes the shared connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	var group sync.WaitGroup
	for _, connection := range connections {
		group.Go(func() { connection.Close() })
	}
	group.Wait()
}
