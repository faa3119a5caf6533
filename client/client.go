// Package client is the Go client of veclog. It retries safely, fails over between gateways, and
// sends position tokens with reads so that a Client reads its own writes.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
)

const (
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = 30 * time.Second
	// DefaultProbeTimeout is the default of Config.ProbeTimeout.
	DefaultProbeTimeout = 250 * time.Millisecond
	// MaxRowCount is the largest number of rows or keys in one call.
	MaxRowCount = limits.MaxRowCount
	// MaxMessageSize is the largest request or response in bytes.
	MaxMessageSize = limits.MaxMessageSize
)

// Config configures a Client. Only Addresses is required.
type Config struct {
	// Addresses holds the gRPC host:port of each gateway. Each call goes to the least loaded one.
	Addresses []string
	// Timeout limits a call, including its retries, whose context has no deadline.
	Timeout time.Duration
	// ProbeTimeout is the timeout of a health probe. Calls leave a gateway that fails one.
	ProbeTimeout time.Duration
	// ConnectionsPerGateway defaults to 1. One goroutine reads each connection, which limits its request rate.
	ConnectionsPerGateway int
	// UnaryWrites sends every write as its own gRPC call, so that a proxy can balance and observe each one.
	// It is off because small writes cost far less CPU on a shared stream (journal/write-stream.md).
	// Turn it on behind a proxy that does not suit long-lived streams.
	UnaryWrites bool
	// TLS enables TLS if it is not nil.
	TLS *tls.Config
	// APIKey is sent as a bearer token. Without TLS, every address must be a loopback address.
	APIKey string
	// MirrorProducerID is set only by `veclog mirror`. It replaces the random ID under which the Client numbers its writes.
	MirrorProducerID [16]byte

	// dialOptions lets a test connect without sockets, and so on a fake clock.
	dialOptions []grpc.DialOption
}

// Client is safe for concurrent use. Create one per process and share it.
type Client struct {
	timeout    time.Duration
	balancer   *balancer
	session    session
	readClocks func() clock.Instant
	// collectionIDs maps the name of each collection that the Client writes to its last resolvedName.
	collectionIDs sync.Map
	vectorTypes   vectorTypeCache
	// insertWindows maps the name of each collection that the Client inserts into to its *insertWindow.
	insertWindows sync.Map
	// readRetryQueues maps the name of each collection that has refused a read to its readRetryQueue.
	readRetryQueues sync.Map
	producer        *fencedProducer
	// filterDeletes holds, as keys, each *filterDelete that is running, or has failed and is not yet closed.
	filterDeletes sync.Map
	// ticket is nil before the first write.
	ticket atomic.Pointer[heldTicket]
	// acceptsProducerWithRequestID is set when a gateway reports that with a ticket, and cleared when one refuses it.
	acceptsProducerWithRequestID atomic.Bool
}

// New returns a Client. It connects on the first call.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("client configuration: Addresses is empty, expected at least one gateway address")
	}
	if config.Timeout < 0 || config.ProbeTimeout < 0 || config.ConnectionsPerGateway < 0 {
		return nil, fmt.Errorf("client configuration: Timeout (%s), ProbeTimeout (%s) and ConnectionsPerGateway (%d) must not be negative",
			config.Timeout, config.ProbeTimeout, config.ConnectionsPerGateway)
	}
	config.ProbeTimeout = cmp.Or(config.ProbeTimeout, DefaultProbeTimeout)
	config.ConnectionsPerGateway = cmp.Or(config.ConnectionsPerGateway, 1)
	balancer, err := newBalancer(config)
	if err != nil {
		return nil, err
	}
	ownProducer := producer.New()
	ownProducer.ID = cmp.Or(config.MirrorProducerID, ownProducer.ID)
	return &Client{
		timeout: cmp.Or(config.Timeout, DefaultTimeout), balancer: balancer, readClocks: clock.Now,
		producer: &fencedProducer{Producer: ownProducer},
	}, nil
}

// Ping returns nil as soon as one gateway responds. It does not retry, so it reports a wrong address
// at once, whereas other calls keep trying until their deadline.
func (c *Client) Ping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	results := make(chan error, len(c.balancer.endpoints))
	for _, e := range c.balancer.endpoints {
		go func() {
			_, err := e.sendProbe(ctx, c.timeout)
			results <- err
		}()
	}
	var errs []error
	for range c.balancer.endpoints {
		err := <-results
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return &Error{Code: codes.Unavailable, Message: errors.Join(errs...).Error(), Retryable: true}
}

// Close frees the Client's entries in the cluster's retry tables, for which it waits at most one second, and
// closes the connections. Calls in progress fail. It also ends the attempts of the writes with an unknown outcome, and
// returns an *Error if the log has not confirmed that. Any process may still resend a write with WithRequestID.
func (c *Client) Close() error {
	return errors.Join(c.closeProducer(), c.balancer.close())
}
