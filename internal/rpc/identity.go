package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const identityHeader = "veclog-node"

// Identity names one node of one cluster. Every internal call states the identity that it is meant for,
// because another node can take over an address before the caller learns of the change.
type Identity struct {
	ClusterID, NodeName string
}

func (i Identity) String() string { return i.ClusterID + "/" + i.NodeName }

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (i Identity) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{identityHeader: i.String()}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials. An identity is not a secret.
func (Identity) RequireTransportSecurity() bool { return false }

// RejectMisdirectedCalls makes a server fail the calls that are meant for another identity.
func RejectMisdirectedCalls(getIdentity func() Identity) grpc.ServerOption {
	return grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
		for _, expected := range info.Header[identityHeader] {
			if actual := getIdentity().String(); expected != actual {
				return nil, status.Errorf(codes.Unavailable, "the node at this address is %q, expected %.200q", actual, expected)
			}
		}
		return ctx, nil
	})
}
