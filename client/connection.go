package client

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
)

// flowControlWindowSize lets large requests and responses proceed without waiting for window updates.
// Setting it also turns off gRPC's bandwidth probing, which costs a ping per burst of frames.
const flowControlWindowSize = 16 << 20

// writeBufferSize lets one system call send several requests. gRPC takes the buffer from a pool while it writes.
const writeBufferSize = 256 << 10

// keepaliveParameters replace a connection on which calls get no byte in return. TCP alone takes about 15 minutes.
var keepaliveParameters = keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}

func dialGateway(address string, config Config) (*grpc.ClientConn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("gateway address %q is invalid, expected host:port", address)
	}
	transportCredentials := insecure.NewCredentials()
	if config.TLS != nil {
		transportCredentials = credentials.NewTLS(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallSendMsgSize(MaxMessageSize), grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(flowControlWindowSize),
		grpc.WithStaticConnWindowSize(flowControlWindowSize),
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithDisableServiceConfig(),
		grpc.WithKeepaliveParams(keepaliveParameters),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	if config.APIKey != "" {
		if config.TLS == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return nil, fmt.Errorf("an API key requires TLS for the non-loopback gateway address %q", address)
		}
		options = append(options, grpc.WithPerRPCCredentials(bearerCredentials{"authorization": "Bearer " + config.APIKey}))
	}
	return grpc.NewClient("dns:///"+address, append(options, config.dialOptions...)...)
}

// bearerCredentials is the metadata of every request.
type bearerCredentials map[string]string

func (c bearerCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return c, nil
}

// RequireTransportSecurity returns false because dialGateway makes that check, with an exception for loopback.
func (bearerCredentials) RequireTransportSecurity() bool { return false }
