package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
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
	responder := ""
	pingNode := func(ctx context.Context, nodeName string) bool {
		connection, err := cluster.Connect(nodeName)
		return err == nil && rpc.PingNode(ctx, connection)
	}
	state := probe.State{ReportChange: func(isUp bool) {
		if isUp {
			cluster.Logger.Info("a log node answers again", "log_node", responder)
			healthServer.Resume()
		} else {
			cluster.Logger.Warn("no log node answers; reporting NOT_SERVING")
			healthServer.Shutdown()
		}
	}}
	state.MonitorTarget(ctx, isolationCheckInterval, nil, func() bool {
		if responder == "" || !probe.Send(ctx, singlePingTimeout, responder, pingNode) {
			responder = probe.FindFirst(ctx, broadcastPingTimeout, cluster.Catalog.GetState().ListNodeNames(metapb.RoleLog), pingNode)
		}
		return responder != ""
	})
}
