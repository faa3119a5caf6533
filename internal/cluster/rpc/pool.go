package rpc

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc"
)

// The passthrough resolver looks the host up on every attempt; the DNS resolver caches it for 30 s.
const targetPrefix = "passthrough:///"

var errPoolClosed = errors.New("connection pool is closed")

// Pool shares one connection per node.
type Pool struct {
	options []grpc.DialOption

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[Identity]sharedConnection
}

type sharedConnection struct {
	*grpc.ClientConn
	// directoryID is empty until a caller has stated it.
	directoryID string
}

// NewPool returns a pool that dials with DialOptions, overridden by extraOptions.
func NewPool(extraOptions ...grpc.DialOption) *Pool {
	return &Pool{options: append(DialOptions(), extraOptions...), connections: map[Identity]sharedConnection{}}
}

// Get returns the shared connection to a node. It connects lazily and reconnects by itself. A change of
// address closes the previous connection, which ends its streams.
func (p *Pool) Get(identity Identity, address string) (*grpc.ClientConn, error) {
	return p.GetForDirectory(identity, address, "")
}

// GetForDirectory is Get, but a change of a non-empty directoryID also closes the previous connection. That may lead to a replaced
// process, because only a new connection resolves a DNS name again.
func (p *Pool) GetForDirectory(identity Identity, address, directoryID string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errPoolClosed
	}
	if connection, ok := p.connections[identity]; ok {
		connection.directoryID = cmp.Or(connection.directoryID, directoryID)
		if GetAddress(connection.ClientConn) == address && (directoryID == "" || directoryID == connection.directoryID) {
			p.connections[identity] = connection
			return connection.ClientConn, nil
		}
		delete(p.connections, identity)
		go connection.Close()
	}
	connection, err := p.Dial(identity, address)
	if err == nil {
		p.connections[identity] = sharedConnection{connection, directoryID}
	}
	return connection, err
}

// GetAddress returns the address of a connection from Get or Dial.
func GetAddress(connection *grpc.ClientConn) string { return connection.Target()[len(targetPrefix):] }

// Dial returns an unshared connection, for traffic that must not queue behind bulk data. The caller closes it.
func (p *Pool) Dial(identity Identity, address string, extraOptions ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(targetPrefix+address, slices.Concat([]grpc.DialOption{grpc.WithPerRPCCredentials(identity)}, p.options, extraOptions)...)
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
