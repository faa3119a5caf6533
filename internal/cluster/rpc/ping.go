package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// PingNode reports whether the node answers before ctx ends.
func PingNode(ctx context.Context, connection grpc.ClientConnInterface) bool {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	// Internal servers have no health service, but their rejection is an answer.
	return err == nil || status.Code(err) == codes.Unimplemented
}
