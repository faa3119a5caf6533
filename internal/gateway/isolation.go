package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// Together these detect an isolation within 500 ms.
const (
	isolationCheckInterval = 100 * time.Millisecond
	singlePingTimeout      = 100 * time.Millisecond
	broadcastPingTimeout   = 300 * time.Millisecond
)

// monitorIsolation reports NOT_SERVING while no log node answers, so that clients move to another gateway.
// Requests are still served. It pings one log node for as long as that one answers.
func monitorIsolation(ctx context.Context, cluster *backend.Cluster, healthServer *health.Server) {
	responder, isServing := "", true
	for wait.Sleep(ctx, isolationCheckInterval) == nil {
		if responder != "" && findResponder(ctx, cluster, singlePingTimeout, responder) != "" {
			continue
		}
		var logNodes []string
		for name, registration := range cluster.Catalog.GetState().Nodes {
			if registration.Role == metapb.RoleLog {
				logNodes = append(logNodes, name)
			}
		}
		responder = findResponder(ctx, cluster, broadcastPingTimeout, logNodes...)
		if isServing == (responder != "") || ctx.Err() != nil {
			continue
		}
		if isServing = !isServing; isServing {
			cluster.Logger.Info("a log node answers again", "log_node", responder)
			healthServer.Resume()
		} else {
			cluster.Logger.Warn("no log node answers; reporting NOT_SERVING")
			healthServer.Shutdown()
		}
	}
}

// findResponder returns the first of nodeNames to answer a ping, or "" if none does within timeout.
func findResponder(ctx context.Context, cluster *backend.Cluster, timeout time.Duration, nodeNames ...string) string {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return parallel.FindFirst(nodeNames, func(nodeName string) bool {
		connection, err := cluster.Connect(nodeName)
		return err == nil && rpc.PingNode(ctx, connection)
	})
}
