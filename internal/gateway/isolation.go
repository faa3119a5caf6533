package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Together these detect an isolation within 500 ms.
const (
	isolationCheckInterval = 100 * time.Millisecond
	singlePingTimeout      = 100 * time.Millisecond
	broadcastPingTimeout   = 300 * time.Millisecond
)

// monitorIsolation reports NOT_SERVING while no log node answers, so that clients move to another gateway.
// Requests are still served. It pings one log node for as long as that one answers.
func (s *service) monitorIsolation(ctx context.Context, healthServer *health.Server) {
	responder, isServing := "", true
	for wait.Sleep(ctx, isolationCheckInterval) == nil {
		if responder != "" && s.findResponder(ctx, singlePingTimeout, responder) != "" {
			continue
		}
		var logNodes []string
		for name, registration := range s.catalog.Snapshot().Nodes {
			if registration.Role == metapb.RoleLog {
				logNodes = append(logNodes, name)
			}
		}
		responder = s.findResponder(ctx, broadcastPingTimeout, logNodes...)
		if isServing == (responder != "") || ctx.Err() != nil {
			continue
		}
		if isServing = !isServing; isServing {
			s.logger.Info("a log node answers again", "log_node", responder)
			healthServer.Resume()
		} else {
			s.logger.Warn("no log node answers; reporting NOT_SERVING")
			healthServer.Shutdown()
		}
	}
}

// findResponder returns the first of nodeNames to answer a ping, or "" if none does within timeout.
func (s *service) findResponder(ctx context.Context, timeout time.Duration, nodeNames ...string) string {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responders := make(chan string, len(nodeNames))
	for _, nodeName := range nodeNames {
		go func() {
			if connection, err := s.connect(nodeName); err != nil || !rpc.PingNode(ctx, connection) {
				nodeName = ""
			}
			responders <- nodeName
		}()
	}
	for range nodeNames {
		if responder := <-responders; responder != "" {
			return responder
		}
	}
	return ""
}
